package io.cutline.sql.catalog;

import io.cutline.core.cpu.Effort;
import io.cutline.sql.Resource;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Parser;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.Term;
import io.cutline.sql.parse.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The views and functions of {@code views.sql} and {@code functions.sql}. */
public final class Definitions {
    /** An expression in which the parameters are columns. */
    public record Macro(List<String> parameters, Term body) {}

    private static final Map<String, Query> VIEWS = new HashMap<>();
    private static final Map<String, List<Macro>> FUNCTIONS = new HashMap<>();

    static {
        String text = Resource.text(Definitions.class, "views.sql") + Resource.text(Definitions.class, "functions.sql");
        Effort.unstoppable(() -> Lexer.statements(text).forEach(Definitions::define));
    }

    private Definitions() {}

    public static Optional<Query> view(String schema, String name) {
        return Optional.ofNullable(VIEWS.get(schema + "." + name));
    }

    public static Optional<Macro> function(String name, int arguments) {
        return FUNCTIONS.getOrDefault(name, List.of()).stream()
                .filter(macro -> macro.parameters().size() == arguments)
                .findFirst();
    }

    /** Reads {@code VIEW schema.name AS query} or {@code FUNCTION name(parameters) AS SELECT expression}. */
    private static void define(List<Token> tokens) {
        List<Token> head = tokens.stream().takeWhile(token -> !token.is("as")).toList();
        String name =
                words(head.stream().skip(1).takeWhile(token -> !token.is("("))).collect(Collectors.joining("."));
        Query query = ((Statement.Read) Parser.parse(tokens.subList(head.size() + 1, tokens.size()))).query();
        if (head.getFirst().is("view")) {
            VIEWS.put(name, query);
        } else {
            Term body = ((Query.Select) query.body()).items().getFirst().term();
            List<String> parameters =
                    words(head.stream().dropWhile(token -> !token.is("("))).toList();
            FUNCTIONS.computeIfAbsent(name, _ -> new ArrayList<>()).add(new Macro(parameters, body));
        }
    }

    private static Stream<String> words(Stream<Token> tokens) {
        return tokens.filter(token -> token.kind() == Token.Kind.WORD).map(Token::text);
    }
}
