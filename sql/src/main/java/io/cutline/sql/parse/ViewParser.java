package io.cutline.sql.parse;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Parses CREATE VIEW and DROP VIEW. */
final class ViewParser {
    private static final int LONGEST_NAME = 255;

    private final Tokens tokens;
    private final Map<String, List<Statement.SeenColumn>> limits = new HashMap<>();
    private Optional<String> zone = Optional.empty();

    ViewParser(Tokens tokens) {
        this.tokens = tokens;
    }

    static boolean comesNext(Tokens tokens) {
        int kind = tokens.sees("create", "or", "replace") ? 3 : 1;
        return (tokens.sees("create") || tokens.sees("drop"))
                && (tokens.peek(kind).is("view") || tokens.peek(kind + 1).is("view"));
    }

    /** @param text gives what the client sent between two offsets */
    Statement statement(BiFunction<Integer, Integer, String> text) {
        boolean drops = tokens.take().is("drop");
        boolean orReplace = !drops && tokens.accept("or", "replace");
        if (!tokens.accept("view")) {
            throw SqlException.unsupported("a " + tokens.peek().text().toUpperCase(Locale.ROOT) + " VIEW", tokens.at());
        }
        return drops ? drop() : create(orReplace, text);
    }

    private Statement drop() {
        boolean ifExists = tokens.accept("if", "exists");
        List<String> names = tokens.list(this::name).stream().distinct().toList();
        return new Statement.DropView(names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }

    private Statement create(boolean orReplace, BiFunction<Integer, Integer, String> text) {
        int at = tokens.at();
        String name = name();
        if (name.startsWith("pg_")) {
            throw new SqlException(ErrorCode.BAD_INDEX_NAME, "a view's name must not begin with pg_", at);
        }
        Query.Alias alias = new Query.Alias(
                name, tokens.sees("(") ? tokens.inParentheses(() -> tokens.list(tokens::name)) : List.of(), at);
        if (tokens.accept("with", "(")) {
            do {
                option();
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        tokens.expect("as");
        int first = tokens.mark();
        int from = tokens.at();
        Query query = new QueryParser(tokens).query();
        tokens.refuse("WITH CHECK OPTION", "with");
        for (Token token : tokens.takenSince(first)) {
            if (token.kind() == Token.Kind.PARAMETER) {
                throw new SqlException(ErrorCode.UNDEFINED_PARAMETER, "a view can have no parameter", token.at());
            }
        }
        return new Statement.CreateView(
                alias, orReplace, query, text.apply(from, tokens.at()).trim(), zone, limits);
    }

    private void option() {
        int at = tokens.at();
        if (tokens.accept("table")) {
            limits.put(
                    tokens.name(),
                    tokens.inParentheses(() -> tokens.sees(")") ? List.of() : tokens.list(this::seenColumn)));
        } else if (tokens.accept("time_zone", "=")) {
            zone = Optional.of(tokens.take(Token.Kind.STRING, "a string").text());
        } else {
            String option = tokens.label();
            String value = tokens.accept("=") ? tokens.take().text() : "true";
            if (!option.equals("security_invoker")
                    || !Set.of("true", "on", "yes", "1").contains(value)) {
                throw SqlException.unsupported("the view option " + option + " = " + value, at);
            }
        }
    }

    private Statement.SeenColumn seenColumn() {
        String name = tokens.name();
        if (!tokens.accept("as")) {
            return new Statement.SeenColumn(name, Optional.empty());
        }
        Token given = tokens.take(Token.Kind.STRING, "a type's name as a string");
        Type type = Stream.of(Type.values())
                .filter(each -> each.sqlName().equals(given.text()))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported("the type " + given.text(), given.at()));
        return new Statement.SeenColumn(name, Optional.of(type));
    }

    private String name() {
        int at = tokens.at();
        List<String> parts = new ArrayList<>(List.of(tokens.name()));
        while (tokens.accept(".")) {
            parts.add(tokens.label());
        }
        String name = parts.removeLast();
        if (!Set.of("", "public", "cutline.public").contains(String.join(".", parts))) {
            throw SqlException.unsupported("a view outside the schema public", at);
        } else if (name.length() > LONGEST_NAME || name.chars().anyMatch(Character::isISOControl)) {
            throw new SqlException(
                    ErrorCode.BAD_INDEX_NAME, "a view's name may have " + LONGEST_NAME + " printable characters", at);
        }
        return name;
    }
}
