package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.tools.client.RestClient;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An index with a random history of fields, rules, documents and views. The names are few, so that fields come after documents that do not
 * fit them. Whatever the node refuses is no part of the history.
 */
final class RandomIndex {
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "E");
    private static final List<String> OBJECTS = List.of("", "", "o.", "o.p.", "n.", "n.", "n.o.", "n.m.");
    private static final List<String> RULES = List.of("true", "false", "false", "'strict'");
    private static final List<String> SPACES = List.of("", "", "", " ", "\n", "\r\n", "\t");
    private static final List<String> VALUES = List.of(
            "1",
            "2",
            "3",
            "4",
            "'7'",
            "null",
            "null",
            "1.10",
            "1e2",
            "true",
            "'two words'",
            "'2024-02-29'",
            "[1, 2]",
            "[]",
            "{}",
            "'é\\n😀'");
    private static final List<String> FIELDS = List.of(
            "'type': 'long'",
            "'type': 'long', 'null_value': 5",
            "'type': 'long', 'meta': {'array': 'true'}",
            "'type': 'integer', 'coerce': false",
            "'type': 'short', 'coerce': true",
            "'type': 'double', 'ignore_malformed': true",
            "'type': 'scaled_float', 'scaling_factor': 100",
            "'type': 'date', 'format': 'yyyy-MM-dd||epoch_second'",
            "'type': 'keyword'",
            "'type': 'keyword', 'fields': {'words': {'type': 'text'}}",
            "'type': 'keyword', 'null_value': 1.10",
            "'type': 'keyword', 'ignore_above': 3",
            "'type': 'text', 'fields': {'raw': {'type': 'keyword'}}");

    private final RestClient rest;
    private final String name;
    private final Random random;

    RandomIndex(RestClient rest, String name, long seed) {
        this.rest = rest;
        this.name = name;
        random = new Random(seed);
    }

    void make() {
        offer("PUT", "", "{'aliases': {'%s_alias': {}}, 'mappings': {'_meta': {'rate': 0.10}}}".formatted(name));
        for (int step = 0; step < 80; step++) {
            String document = "/_doc/" + random.nextInt(25);
            switch (random.nextInt(16)) {
                case 0, 1, 2, 3 -> map(pick(OBJECTS) + pick(NAMES), pick(FIELDS));
                case 4 -> offer("PUT", "/_mapping", "{'dynamic': " + pick(RULES) + "}");
                case 5 -> map(pick(List.of("o", "o.p")), "'dynamic': " + pick(RULES));
                case 6 -> offer("DELETE", document, "");
                case 7 -> offer("POST", document.replace("_doc", "_update"), "{'doc': " + object("") + "}");
                case 8 ->
                    rest.sql("CREATE VIEW %s_%d AS %s".formatted(name, step, query()))
                            .refusal();
                default -> offer("PUT", document, pick(SPACES) + object("") + pick(SPACES));
            }
        }
    }

    private String query() {
        return pick(List.of(
                        "SELECT * FROM @",
                        "SELECT count(*) FROM @_alias",
                        "SELECT * FROM \"@.n\"",
                        "SELECT 1.10 AS rate"))
                .replace("@", name);
    }

    /** The objects {@code n} and {@code n.m} become nested with their first field. */
    private void map(String path, String definition) {
        String nested = Stream.of("n", "n.m")
                .filter(outer -> path.startsWith(outer + "."))
                .map(outer -> "'%s': {'type': 'nested', 'dynamic': %s}, ".formatted(outer, pick(RULES)))
                .collect(Collectors.joining());
        offer("PUT", "/_mapping", "{'properties': {%s'%s': {%s}}}".formatted(nested, path, definition));
    }

    private String object(String path) {
        List<String> inner =
                OBJECTS.stream().filter(each -> each.startsWith(path)).toList();
        return Stream.generate(() -> pick(inner).substring(path.length()))
                .limit(random.nextInt(5))
                .map(below -> below.isEmpty() || random.nextInt(5) == 0 ? below + pick(NAMES) : below.substring(0, 1))
                .distinct()
                .map(key -> "'" + key + "':" + pick(SPACES) + valueAt(path + key))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private String valueAt(String path) {
        if (!OBJECTS.contains(path + ".") || random.nextInt(20) == 0) {
            return pick(VALUES);
        }
        String first = object(path + ".");
        return path.matches("n(\\.m)?") && random.nextBoolean() ? "[" + first + "," + object(path + ".") + "]" : first;
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void offer(String method, String path, String body) {
        RestClient.Response response = rest.send(method, "/" + name + path, body.replace('\'', '"'));
        assertThat(response.status()).as(response.body()).isIn(200, 201, 400, 404);
    }
}
