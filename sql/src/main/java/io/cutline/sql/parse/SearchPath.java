package io.cutline.sql.parse;

import java.util.List;
import java.util.Optional;

/**
 * The subquery with which pgjdbc, up to 42.7.13, numbers the schemas of the search path before it reads an interval. It
 * needs arrays and a table function, so it is known token for token, and read as the one row that it gives.
 */
final class SearchPath {
    private static final String[] NUMBERED = tokens("""
            (SELECT s.r, (current_schemas(false))[s.r] AS nspname
             FROM generate_series(1, array_upper(current_schemas(false), 1)) AS s(r))""").stream()
            .filter(token -> token.kind() != Token.Kind.END)
            .map(Token::text)
            .toArray(String[]::new);

    private static final List<Token> ROW = tokens("SELECT 1 AS r, current_schema() AS nspname");

    private SearchPath() {}

    /** Takes the subquery with its parentheses, if it comes next. */
    static Optional<Query> accept(Tokens tokens) {
        for (int i = 0; i < NUMBERED.length; i++) {
            Token token = tokens.peek(i);
            if (!token.is(NUMBERED[i])
                    && !(token.kind() == Token.Kind.NUMBER && token.text().equals(NUMBERED[i]))) {
                return Optional.empty();
            }
        }
        for (int i = 0; i < NUMBERED.length; i++) {
            tokens.take();
        }
        return Optional.of(new QueryParser(new Tokens(ROW)).query());
    }

    private static List<Token> tokens(String text) {
        return Lexer.statements(text).getFirst();
    }
}
