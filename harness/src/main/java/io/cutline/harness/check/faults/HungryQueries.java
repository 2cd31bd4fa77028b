package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.local.LocalCluster;
import io.cutline.harness.local.Rig;
import io.cutline.tools.client.RestClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Short statements over little data that would take gigabytes if run naively. Each may fail, but may end no node. */
record HungryQueries(Rig rig, Notebook notebook, Duration length) {
    private static final String INDEX = "check_hungry";
    private static final int ROWS = 20_000;
    private static final Duration TIME_TO_EXIT = Duration.ofSeconds(1);
    private static final String WIDE_JOIN =
            " FROM %1$s a JOIN %1$s b ON a.side = b.side AND a.about IS NULL AND b.about IS NOT NULL";
    private static final List<String> STATEMENTS = List.of(
            "SELECT max(length(repeat('x', 1000000) || k)) FROM %s",
            "SELECT max(length(b.about || a.k))" + WIDE_JOIN,
            "SELECT a.k, b.about" + WIDE_JOIN + " ORDER BY a.k DESC LIMIT 1",
            "SELECT count(DISTINCT repeat(k, 50000)) FROM %s",
            "SELECT count(*) FROM (SELECT repeat(k, 50000) FROM %s GROUP BY 1) g",
            "SELECT max(length(lpad(k, 900000000, k))) FROM %s",
            "SELECT max(length(replace(about, ' ', about))) FROM %s",
            "SELECT length(string_agg(repeat(k, 50000), '')) FROM %s");

    void sendTo(int node) {
        LocalCluster cluster = rig.cluster();
        load(cluster.rest(node));
        Recovery.await(cluster.nodes(), List.of(INDEX));
        for (String template : STATEMENTS) {
            String sql = template.formatted(INDEX);
            System.out.printf("%10s  %s: %s%n", "", sql, run(node, sql));
            notebook.sleep(TIME_TO_EXIT);
            List<String> ended = IntStream.range(0, cluster.nodes().size())
                    .filter(other -> !rig.isRunning(other))
                    .mapToObj(other -> "node %d ended after %s".formatted(other, sql))
                    .toList();
            notebook.add(new Event.Trial(Promise.INDEPENDENT_SHARDS, "hungry statements", 1, ended));
            if (!ended.isEmpty()) {
                return;
            }
        }
        Recovery.awaitAndDelete(cluster.nodes(), node, INDEX);
    }

    /** Many tiny documents, and one with a text of a megabyte. */
    private static void load(RestClient rest) {
        rest.put("/" + INDEX, """
                {"mappings": {"properties": {"k": {"type": "keyword"}, "side": {"type": "long"}, "about": {"type": "text"}}}}
                """).require();
        rest.bulk(IntStream.range(0, ROWS)
                        .mapToObj(row -> "{\"index\": {\"_index\": \"%s\"}}\n{\"k\": \"k%d\", \"side\": 1}\n"
                                .formatted(INDEX, row))
                        .collect(Collectors.joining()))
                .require();
        rest.put(
                        "/" + INDEX + "/_doc/wide",
                        "{\"side\": 1, \"about\": \"%s\"}".formatted("steel pipes ".repeat(85_000)))
                .require();
    }

    private String run(int node, String sql) {
        try (Connection connection = rig.cluster().connect(node);
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = " + length.toMillis());
            statement.execute(sql);
            return "answered";
        } catch (SQLException e) {
            return e.getSQLState() + " " + e.getMessage();
        }
    }
}
