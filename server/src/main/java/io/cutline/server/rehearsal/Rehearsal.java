package io.cutline.server.rehearsal;

import io.cutline.core.access.Caller;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Write;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;

/**
 * Runs joins that cross kinds, keys, filters and outputs, in a {@link Sandbox}. The ahead-of-time cache cannot stand in for that: the JVM
 * links a call site, and compiles the methods that have it, only once it has run. See {@code journal/first-joins.md}.
 */
public final class Rehearsal {
    private static final Map<String, Integer> ROWS = Map.of("a", 40_000, "b", 8_000);
    private static final int VALUES = 20;
    private static final int WRITES_PER_QUERY = 8;

    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("k", FieldType.KEYWORD),
            new Mapping.Field("n", FieldType.LONG),
            new Mapping.Field("g", FieldType.KEYWORD),
            new Mapping.Field("x", FieldType.DOUBLE),
            new Mapping.Field("f", FieldType.BOOLEAN),
            new Mapping.Field("t", FieldType.DATE),
            new Mapping.Field("w", FieldType.TEXT)));

    /** In each of these # is the selective table, @ the other, and ? a number. */
    private static final List<String> NARROW =
            List.of("#.g = 'g?'", "#.g IN ('g?', 'g0')", "#.n = ?", "match(#.w, 'w?')");

    private static final List<String> WIDE =
            List.of("#.x >= ?", "#.f", "@.t >= '1970-01-10'", "@.g <> 'g?'", "@.g = 'g?'");
    private static final List<String> KEYS = List.of("a.k = b.k", "a.k = b.k", "a.n = b.n");
    private static final List<String> JOINS = List.of(
            "JOIN @ ON KEY", "JOIN @ ON KEY", "LEFT JOIN @ ON KEY", "JOIN @ ON KEY JOIN b c ON c.n = a.n AND c.f");

    private static final List<String> FORMS = List.of(
            "SELECT count(*), sum(a.n) FROM # JOINED",
            "SELECT b.g, count(*), sum(a.n) FROM # JOINED GROUP BY 1",
            "SELECT a.g, avg(a.x), max(a.t), count(DISTINCT b.n) FROM # JOINED GROUP BY 1",
            "SELECT b.k, sum(a.n) FROM # JOINED GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
            "SELECT a._id, a.t, a.n, b.w FROM # JOINED ORDER BY 2 DESC, 1 LIMIT 40",
            "SELECT a._id, a.g, b.w, b.x FROM # JOINED",
            "SELECT count(*) FROM # WHERE NOT EXISTS (SELECT 1 FROM @ WHERE KEY AND @.x >= ?) AND NARROW");

    private final SplittableRandom random = new SplittableRandom(1);
    private final Sandbox sandbox;

    private Rehearsal(Sandbox sandbox) {
        this.sandbox = sandbox;
    }

    /**
     * Says how many of so many queries it ran.
     *
     * @param folder is deleted, before and after
     */
    public static int run(Path folder, int queries, BooleanSupplier goOn) throws IOException {
        IOUtils.rm(folder);
        try (Sandbox sandbox = new Sandbox(folder)) {
            return new Rehearsal(sandbox).run(queries, goOn);
        } finally {
            IOUtils.rm(folder);
        }
    }

    private int run(int queries, BooleanSupplier goOn) throws IOException {
        for (String table : List.of("a", "b")) {
            sandbox.create(table, MAPPING);
            write(table, IntStream.range(0, ROWS.get(table)));
        }
        sandbox.flush();
        int done = 0;
        try (Session session = sandbox.sql.open(Map.of(), Caller.UNRESTRICTED)) {
            for (; done < queries && goOn.getAsBoolean(); done++) {
                String table = done % 4 == 0 ? "b" : "a";
                write(table, random.ints(WRITES_PER_QUERY, 0, ROWS.get(table)));
                try (Result result = session.execute(session.prepare(query(), List.of()), List.of())) {
                    while (result.next().isPresent()) {
                        // The rows are not wanted.
                    }
                }
            }
        }
        return done;
    }

    private void write(String table, IntStream rows) {
        sandbox.write(table, rows.mapToObj(row -> document(table, row)).toList());
    }

    private Write document(String table, int row) {
        int key = table.equals("b") ? row : (int) (ROWS.get("b") * Math.pow(random.nextDouble(), 2));
        String source = "{\"k\":" + (row % 50 == 0 ? null : "\"k" + key + '"') + ",\"n\":" + key
                + ",\"g\":\"g" + random.nextInt(VALUES) + "\",\"x\":" + random.nextInt(4 * VALUES) / 2.0
                + ",\"f\":" + random.nextBoolean() + ",\"t\":" + 60_000L * random.nextInt(100_000)
                + ",\"w\":\"w" + random.nextInt(500) + " w" + random.nextInt(500) + "\"}";
        return new Write.Index("r" + row, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    private String query() {
        boolean fromSmall = random.nextInt(4) > 0;
        return any(FORMS)
                .replace("JOINED", any(JOINS) + " WHERE NARROW AND " + any(WIDE))
                .replace("NARROW", any(NARROW))
                .replace("KEY", any(KEYS))
                .replace("#", fromSmall ? "b" : "a")
                .replace("@", fromSmall ? "a" : "b")
                .replace("?", String.valueOf(random.nextInt(VALUES)));
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
