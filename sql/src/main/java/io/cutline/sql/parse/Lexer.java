package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.parse.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits text into statements of tokens. */
public final class Lexer {
    private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";
    private static final int MAX_OPERATOR_LENGTH = 63;
    private static final String CUT_KEY = "cutline.cut_key";

    /** Its group is the key, if that is well formed. */
    private static final Pattern KEY_IN_COMMENT = Pattern.compile("cutline\\.cut_key\\s*+=\\s*+(?:'([^']*+)')?");

    private static final int MAX_TOKENS = 2_000_000;
    private static final int TOKENS_PER_CHARGE = 64;

    /** So that a session can still end its transaction or free a statement on a node that has no memory left. */
    private static final int MOST_FREE_CHARACTERS = 1024;

    private final String text;
    private final boolean readsKeys;
    private int at;

    /** That of the statement which is being read. */
    private Optional<String> cutKey = Optional.empty();

    private Lexer(String text, boolean readsKeys) {
        this.text = text;
        this.readsKeys = readsKeys;
    }

    /** The statements that are not empty, each closed by an END token. Their comments mean nothing. */
    public static List<List<Token>> statements(String text) {
        return statements(text, _ -> {});
    }

    /** @param memory is charged for all but a very short text, for its tokens as they are read, and for all that will be made of them */
    public static List<List<Token>> statements(String text, MemoryAccount memory) {
        return Lists.map(new Lexer(text, false).all(memory), StatementText::tokens);
    }

    /** As {@link #statements}, for what a client has sent. What follows the last statement counts as a part of it. */
    public static List<StatementText> read(String text, MemoryAccount memory) {
        return new Lexer(text, text.contains(CUT_KEY)).all(memory);
    }

    private List<StatementText> all(MemoryAccount memory) {
        if (text.length() > MOST_FREE_CHARACTERS) {
            memory.add(StatementText.BYTES_PER_CHARACTER * text.length());
        }
        List<StatementText> statements = new ArrayList<>();
        List<Token> current = new ArrayList<>();
        int start = 0;
        for (int count = 0; count < MAX_TOKENS; count++) {
            if ((count + 1) % TOKENS_PER_CHARGE == 0) {
                memory.add(TOKENS_PER_CHARGE * StatementText.BYTES_PER_TOKEN);
            }
            Effort.step();
            Token token = next();
            if (token.kind() != Kind.END && !token.is(";")) {
                current.add(token);
            } else if (!current.isEmpty()) {
                current.add(new Token(Kind.END, token.text(), token.at()));
                statements.add(new StatementText(current, at - start, cutKey));
                current = new ArrayList<>();
                cutKey = Optional.empty();
                start = at;
            }
            if (token.kind() == Kind.END) {
                if (start < at && !statements.isEmpty()) {
                    StatementText last = statements.removeLast().orKey(cutKey);
                    statements.add(new StatementText(last.tokens(), last.length() + at - start, last.cutKey()));
                }
                return statements;
            }
        }
        throw ErrorCode.TOO_COMPLEX.error("the query has more than ", MAX_TOKENS, " tokens");
    }

    private Token next() {
        skipBlanks();
        int start = at;
        if (at == text.length()) {
            return new Token(Kind.END, "", start);
        }
        char first = text.charAt(at);
        if (first == '\'') {
            return new Token(Kind.STRING, string(false), start);
        } else if ((first == 'e' || first == 'E') && charAt(at + 1) == '\'') {
            at++;
            return new Token(Kind.STRING, Escapes.decode(string(true), start), start);
        } else if (text.regionMatches(true, at, "u&'", 0, 3)) {
            throw SqlException.unsupported("a U& string", start);
        } else if (text.regionMatches(true, at, "u&\"", 0, 3)) {
            throw SqlException.unsupported("a U& name", start);
        } else if (first == '"') {
            return quotedName();
        } else if (first == '$') {
            return isDigit(charAt(at + 1)) ? parameter() : dollarQuoted();
        } else if (isDigit(first) || (first == '.' && isDigit(charAt(at + 1)))) {
            return number();
        }
        return isLetter(first) ? word() : symbol();
    }

    private void skipBlanks() {
        while (at < text.length()) {
            if (" \t\n\r\f".indexOf(text.charAt(at)) >= 0) {
                at++;
            } else if (text.startsWith("--", at)) {
                int start = at;
                while (at < text.length() && charAt(at) != '\n' && charAt(at) != '\r') {
                    at++;
                }
                readKeyInComment(start);
            } else if (text.startsWith("/*", at)) {
                skipComment();
            } else {
                return;
            }
        }
    }

    private void skipComment() {
        int start = at;
        int depth = 0;
        do {
            if (at >= text.length()) {
                throw error("unterminated /* comment", start);
            }
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
        readKeyInComment(start);
    }

    /** A line comment must begin with its key, since it may be a statement that was commented out. Any other mention may be a remark. */
    private void readKeyInComment(int start) {
        if (!readsKeys) {
            return;
        }
        int first = start + 2;
        while (first < at && Character.isWhitespace(text.charAt(first))) {
            first++;
        }
        for (Matcher key = KEY_IN_COMMENT.matcher(text).region(start, at); cutKey.isEmpty() && key.find(); ) {
            if (key.start() == first && key.group(1) == null) {
                throw error("a cut key in a comment must be written as cutline.cut_key='key'", key.start());
            } else if (key.start() == first || text.startsWith("/*", start)) {
                cutKey = Optional.ofNullable(key.group(1));
            }
        }
    }

    /** Strings with only blanks between them, a line break among those, are one string. */
    private String string(boolean backslashes) {
        StringBuilder value = new StringBuilder();
        int end;
        do {
            quoted('\'', backslashes, value);
            end = at;
            skipBlanks();
        } while (charAt(at) == '\'' && text.substring(end, at).contains("\n"));
        return value.toString();
    }

    private Token quotedName() {
        int start = at;
        StringBuilder name = new StringBuilder();
        quoted('"', false, name);
        if (name.isEmpty()) {
            throw error("zero-length delimited identifier", start);
        }
        return new Token(Kind.QUOTED, name.toString(), start);
    }

    private void quoted(char quote, boolean backslashes, StringBuilder into) {
        int start = at++;
        while (at < text.length()) {
            char next = text.charAt(at++);
            if (next == quote && charAt(at) != quote) {
                return;
            }
            into.append(next);
            if (next == quote) {
                at++;
            } else if (next == '\\' && backslashes) {
                into.append(charAt(at++));
            }
        }
        throw error("unterminated quoted " + (quote == '"' ? "identifier" : "string"), start);
    }

    private Token dollarQuoted() {
        int start = at++;
        while (isLetter(charAt(at)) || isDigit(charAt(at))) {
            at++;
        }
        if (charAt(at) != '$' || at - start > MAX_OPERATOR_LENGTH) {
            throw error("syntax error at or near \"$\"", start);
        }
        String tag = text.substring(start, ++at);
        int end = text.indexOf(tag, at);
        if (end < 0) {
            throw error("unterminated dollar-quoted string", start);
        }
        String value = text.substring(at, end);
        at = end + tag.length();
        return new Token(Kind.STRING, value, start);
    }

    private Token parameter() {
        int start = at++;
        skipDigits();
        return new Token(Kind.PARAMETER, text.substring(start + 1, at), start);
    }

    private Token number() {
        int start = at;
        skipDigits();
        if (charAt(at) == '.') {
            at++;
            skipDigits();
        }
        int exponent = at + (charAt(at + 1) == '+' || charAt(at + 1) == '-' ? 2 : 1);
        if ((charAt(at) == 'e' || charAt(at) == 'E') && isDigit(charAt(exponent))) {
            at = exponent;
            skipDigits();
        }
        if (isLetter(charAt(at))) {
            throw error("trailing junk after numeric literal", start);
        }
        return new Token(Kind.NUMBER, text.substring(start, at), start);
    }

    /** Only ASCII letters are folded, as in PostgreSQL. */
    private Token word() {
        int start = at;
        StringBuilder word = new StringBuilder();
        for (char next = charAt(at); isLetter(next) || isDigit(next) || next == '$'; next = charAt(++at)) {
            word.append(next < 128 ? Character.toLowerCase(next) : next);
        }
        return new Token(Kind.WORD, word.toString(), start);
    }

    private Token symbol() {
        int start = at;
        at = text.startsWith("::", at) ? at + 2 : Math.max(at + 1, operatorEnd());
        String symbol = text.substring(start, at);
        return new Token(Kind.SYMBOL, symbol.equals("!=") ? "<>" : symbol, start);
    }

    /** An operator made of the standard's characters never ends in a sign, so that {@code a<-1} compares. */
    private int operatorEnd() {
        int end = at;
        boolean standard = true;
        while (end - at < MAX_OPERATOR_LENGTH
                && isOperatorChar(charAt(end))
                && !text.startsWith("--", end)
                && !text.startsWith("/*", end)) {
            standard &= "+-*/<>=".indexOf(text.charAt(end++)) >= 0;
        }
        while (standard && end > at && (charAt(end - 1) == '+' || charAt(end - 1) == '-')) {
            end--;
        }
        return end;
    }

    private void skipDigits() {
        while (isDigit(charAt(at))) {
            at++;
        }
    }

    private char charAt(int offset) {
        return offset < text.length() ? text.charAt(offset) : '\0';
    }

    static boolean isOperatorChar(char c) {
        return OPERATOR_CHARS.indexOf(c) >= 0;
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    private static boolean isLetter(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 128;
    }

    private static SqlException error(String message, int at) {
        return new SqlException(ErrorCode.SYNTAX_ERROR, message, at);
    }
}
