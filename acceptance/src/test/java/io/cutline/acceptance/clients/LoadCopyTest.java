package io.cutline.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** What {@code COPY} writes of an index loads into one with the same mapping, and is equal. */
@ExtendWith(SharedCluster.class)
class LoadCopyTest {
    private static final long SEED = 1;

    private static final List<String> WORDS = List.of(
            "red",
            "Müller",
            "a,b",
            "a;b",
            "7\" pipe",
            "two\nlines",
            "a\tb",
            "C:\\new",
            " padded ",
            "{x",
            "NULL",
            "",
            "\\N",
            "\\.",
            "a\rb",
            "\u000b\b\f",
            "\ufeffa",
            "Total",
            "😀");

    private final LocalCluster cluster;

    @TempDir
    Path dir;

    LoadCopyTest(LocalCluster cluster) {
        this.cluster = cluster;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    csv  | UTC              | FORMAT csv, HEADER
                    semi | Europe/Amsterdam | FORMAT csv, HEADER, DELIMITER ';'
                    text | America/St_Johns | HEADER
                    """)
    void whatCopyWritesLoadsBackEqual(String name, String zone, String how) throws IOException, SQLException {
        String definition = """
                {"settings": {"number_of_shards": 1}, "mappings": {"properties": {
                  "id": {"type": "long"}, "word": {"type": "keyword"}, "whole": {"type": "long"}, "real": {"type": "double"},
                  "price": {"type": "scaled_float", "scaling_factor": 1000}, "flag": {"type": "boolean"}, "host": {"type": "ip"},
                  "at": {"type": "date"}, "fine": {"type": "date_nanos"}, "seconds": {"type": "date", "format": "epoch_second"},
                  "day": {"type": "date", "format": "dd/MM/yyyy"},
                  "note": {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 4}}},
                  "to": {"properties": {"town": {"type": "keyword"}}},
                  "words": {"type": "keyword", "meta": {"array": "true"}}, "reals": {"type": "double", "meta": {"array": "true"}},
                  "times": {"type": "date", "meta": {"array": "true"}}, "flags": {"type": "boolean", "meta": {"array": "true"}}}}}""";
        String index = "copied_" + name;
        Stream.of(index, index + "_back")
                .forEach(each -> cluster.rest(0).put("/" + each, definition).require());
        Random random = new Random(SEED);
        var bulk = new StringBuilder();
        for (int id = 0; id < 200; id++) {
            bulk.append("{\"index\": {}}\n")
                    .append(Json.write(document(id, random)))
                    .append('\n');
        }
        if (!how.contains("csv")) {
            // Only the text format can carry it.
            bulk.append("{\"index\": {}}\n{\"id\": -1, \"word\": \"a\\u00001\"}\n");
        }
        assertThat(cluster.rest(0)
                        .post("/" + index + "/_bulk?refresh=true", bulk.toString())
                        .require()
                        .findValues("error"))
                .isEmpty();
        Path file = dir.resolve(index);
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement();
                Writer out = Files.newBufferedWriter(file)) {
            statement.execute("SET cutline.freshness = latest; SET TimeZone = '" + zone + "'");
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY %s TO STDOUT (%s)".formatted(index, how), out);
        }

        // Between semicolons, a price such as 1.250 may as well have thousands.
        String mark = how.contains(";") ? " --decimal point" : "";
        String command = "\"$0\" load %s_back \"$1\" --http %s%s"
                .formatted(index, cluster.node(0).http(), mark);
        Program.run(
                        Map.of(),
                        "sh",
                        "-c",
                        command,
                        Program.HOME.resolve("bin/cutline").toString(),
                        file.toString())
                .require();
        assertThat(rows("SELECT * FROM " + index + "_back ORDER BY id"))
                .containsExactlyElementsOf(rows("SELECT * FROM " + index + " ORDER BY id"));
    }

    private static Map<String, Object> document(int id, Random random) {
        Supplier<String> time = () -> random.nextInt(10) == 0
                ? pick(random, List.of("0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999Z"))
                : Instant.ofEpochMilli(random.nextLong(-3L << 40, 3L << 40)).toString();
        Supplier<Double> real = () -> pick(random, List.of(1.125, -0.0, 1e20, 1e-7, random.nextGaussian()));
        Map<String, Object> source = new LinkedHashMap<>();
        source.put("word", pick(random, WORDS));
        source.put("whole", random.nextLong() >> random.nextInt(Long.SIZE));
        source.put("real", real.get());
        source.put("price", BigDecimal.valueOf(random.nextInt(1_000, 900_000), 3));
        source.put("flag", random.nextBoolean());
        source.put("host", pick(random, List.of("192.168.100.200", "::1")));
        source.put("at", time.get());
        source.put(
                "fine",
                Instant.EPOCH.plus(random.nextLong(1L << 51), ChronoUnit.MICROS).toString());
        source.put("seconds", random.nextInt());
        source.put("day", "%02d/%02d/2024".formatted(random.nextInt(1, 13), random.nextInt(1, 13)));
        source.put("note", pick(random, WORDS));
        source.put("to", Map.of("town", pick(random, WORDS)));
        source.put("words", words(random));
        source.put("reals", Stream.generate(real).limit(random.nextInt(3)).toList());
        source.put("times", Stream.generate(time).limit(random.nextInt(3)).toList());
        source.put("flags", Collections.nCopies(random.nextInt(3), random.nextBoolean()));
        source.values().removeIf(_ -> random.nextInt(6) == 0);
        source.put("id", id);
        return source;
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<String> words(Random random) {
        return Stream.generate(() -> pick(random, WORDS))
                .limit(random.nextInt(4))
                .toList();
    }

    private JsonNode rows(String query) {
        return cluster.rest(0)
                .post("/_sql", Json.write(Map.of("query", query, "freshness", "latest")))
                .requireExactly()
                .get("rows");
    }
}
