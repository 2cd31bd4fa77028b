package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;

/** A parser's place in one statement. */
final class Tokens {
    /** Every later step recurses over the tree, so its depth is bounded here. */
    private static final int MAX_DEPTH = 250;

    /** The words that PostgreSQL refuses as the name of a table or column. */
    private static final Set<String> RESERVED = words("""
            all analyse analyze and any array as asc asymmetric authorization binary both case cast check collate
            collation column concurrently constraint create cross current_catalog current_date current_role
            current_schema current_time current_timestamp current_user default deferrable desc distinct do else end
            except false fetch for foreign freeze from full grant group having ilike in initially inner intersect into
            is isnull join lateral leading left like limit localtime localtimestamp natural not notnull null offset on
            only or order outer overlaps placing primary references returning right select session_user similar some
            symmetric table tablesample then to trailing true union unique user using variadic verbose when where
            window with""");

    private static final Set<String> STARTS_QUERY = words("select with table");
    private static final Set<String> CONTINUES_QUERY = words("union intersect except order limit offset fetch");

    private final List<Token> tokens;
    private int next;
    private int depth;

    Tokens(List<Token> tokens) {
        this.tokens = tokens;
    }

    static Set<String> words(String blankSeparated) {
        return Set.of(blankSeparated.split("\\s+"));
    }

    Token peek() {
        return peek(0);
    }

    Token peek(int ahead) {
        Effort.spend(1);
        return tokens.get(Math.min(next + ahead, tokens.size() - 1));
    }

    int at() {
        return peek().at();
    }

    boolean atEnd() {
        return peek().kind() == Kind.END;
    }

    Token take() {
        Token token = peek();
        next++;
        return token;
    }

    Token take(Kind kind, String expected) {
        if (peek().kind() != kind) {
            throw unexpected(expected);
        }
        return take();
    }

    /** Whether these keywords or symbols come next. */
    boolean sees(String... keywords) {
        for (int i = 0; i < keywords.length; i++) {
            if (!peek(i).is(keywords[i])) {
                return false;
            }
        }
        return true;
    }

    /** Takes all of these, or none. */
    boolean accept(String... keywords) {
        boolean seen = sees(keywords);
        next += seen ? keywords.length : 0;
        return seen;
    }

    boolean acceptAny(String... keywords) {
        return Arrays.stream(keywords).anyMatch(this::accept);
    }

    void expect(String keyword) {
        if (!accept(keyword)) {
            throw unexpected('"' + keyword.toUpperCase(Locale.ROOT) + '"');
        }
    }

    /** Fails with 0A000 if these keywords come next. */
    void refuse(String feature, String... keywords) {
        if (sees(keywords)) {
            throw SqlException.unsupported(feature, at());
        }
    }

    int mark() {
        return next;
    }

    List<Token> takenSince(int mark) {
        return tokens.subList(mark, next);
    }

    boolean seesName() {
        return peek().isWord() && !peek().isIn(RESERVED);
    }

    String name() {
        if (!seesName()) {
            throw unexpected("a name");
        }
        return take().text();
    }

    /** A name where even a reserved word will do: after AS, or after a dot. */
    String label() {
        if (!peek().isWord()) {
            throw unexpected("a name");
        }
        return take().text();
    }

    /** One or more, with commas between. */
    <T> List<T> list(Supplier<T> element) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(element.get());
        } while (accept(","));
        return elements;
    }

    <T> T inParentheses(Supplier<T> content) {
        expect("(");
        T inside = content.get();
        expect(")");
        return inside;
    }

    /** Parses a term in parentheses. If something in it is unsupported, it passes over all of it and says so. */
    Term orUnsupported(Supplier<Term> parenthesized) {
        int start = next;
        int level = depth;
        try {
            return parenthesized.get();
        } catch (SqlException e) {
            if (e.code() != ErrorCode.UNSUPPORTED) {
                throw e;
            }
            next = start + 1;
            depth = level;
            for (int open = 1; open > 0 && !atEnd(); next++) {
                open += sees("(") ? 1 : sees(")") ? -1 : 0;
            }
            return new Term.Unsupported(e.getMessage(), List.of(), e.offset());
        }
    }

    /** Whether the parenthesis that comes next holds a query, and not an expression or a join that begins with one. */
    boolean seesSubquery() {
        int open = 0;
        while (open <= MAX_DEPTH && peek(open).is("(")) {
            open++;
        }
        if (open == 0
                || !(peek(open).isIn(STARTS_QUERY)
                        || (peek(open).is("values") && peek(open + 1).is("(")))) {
            return false;
        }
        int outermostQuery = open;
        for (int ahead = open; outermostQuery > 1 && peek(ahead).kind() != Kind.END; ahead++) {
            open += peek(ahead).is("(") ? 1 : peek(ahead).is(")") ? -1 : 0;
            if (open < outermostQuery) {
                if (!peek(ahead + 1).is(")") && !peek(ahead + 1).isIn(CONTINUES_QUERY)) {
                    return false;
                }
                outermostQuery = open;
            }
        }
        return true;
    }

    /** Goes one level down the tree, and returns the level to {@link #ascendTo} afterwards. */
    int descend() {
        if (depth == MAX_DEPTH) {
            throw new SqlException(
                    ErrorCode.TOO_COMPLEX, "the statement nests more than " + MAX_DEPTH + " levels deep", at());
        }
        return depth++;
    }

    void ascendTo(int level) {
        depth = level;
    }

    SqlException unexpected(String expected) {
        Token token = peek();
        String where = token.kind() == Kind.END && token.text().isEmpty()
                ? "at end of input"
                : "at or near \""
                        + token.text().substring(0, Math.min(token.text().length(), 80)) + '"';
        String hint = "Expected " + expected + "."
                + (token.isIn(RESERVED) ? " To use a reserved word as a name, put it in double quotes." : "");
        return new SqlException(ErrorCode.SYNTAX_ERROR, "syntax error " + where, token.at(), hint);
    }
}
