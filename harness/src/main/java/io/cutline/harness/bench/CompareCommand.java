package io.cutline.harness.bench;

import io.cutline.harness.compare.Comparison;
import io.cutline.harness.compare.Copies;
import io.cutline.harness.compare.Suite;
import io.cutline.harness.compare.Tpch;
import io.cutline.harness.load.Indices;
import io.cutline.harness.local.LocalPostgres;
import io.cutline.harness.local.Processes;
import io.cutline.harness.workload.Profile;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TimeZone;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Loads a suite into each engine that lacks it, and compares them. */
@Command(
        name = "compare",
        description = "Times queries one at a time on Cutline, PostgreSQL and DuckDB, and compares the answers.")
final class CompareCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "tpch|FILE",
            description = "TPC-H, or a file of queries such as harness/scripts/workloads/forum.sql.")
    String name;

    @Option(names = "--scale", paramLabel = "N", description = "TPC-H's scale factor.")
    double scale = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "Copies of each shard, beyond the first.")
    int replicas = 2;

    @Option(names = "--only", paramLabel = "REGEX", description = "Runs the queries whose whole name matches.")
    Pattern only = Pattern.compile(".*");

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of each query, after the first.")
    int repeats = 5;

    @Option(names = "--warmup", paramLabel = "N", description = "Untimed passes over all the queries on Cutline.")
    int warmUps = 2;

    /**
     * Saves the time of the slowest engine, which was not measured apart. It is off because the run then lacks
     * PostgreSQL's times and rows. Use it to repeat a comparison. See journal/other-workloads.md.
     */
    @Option(names = "--skip-postgres", description = "Runs no query on PostgreSQL, which takes the longest.")
    boolean skipPostgres;

    /**
     * Gives the queries to another program, which is nothing to measure. It is off because it runs nothing. Use it to
     * feed shuffle.py. See journal/join-order.md.
     */
    @Option(names = "--show-sql", description = "Only prints the queries.")
    boolean showSql;

    @Mixin
    PostgresOptions postgres;

    @Mixin
    TargetOptions cluster;

    @Override
    public Integer call() throws IOException, SQLException {
        // The other engines hold times in UTC with no zone, and pgjdbc gives a session its JVM's.
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        Suite suite = name.equals("tpch") ? new Tpch(scale) : new Suite.Scripts(Path.of(name));
        Map<String, String> queries = suite.queries();
        queries.keySet().removeIf(only.asMatchPredicate().negate());
        if (showSql) {
            queries.forEach((query, sql) -> System.out.println("-- " + query + "\n" + sql.strip() + ";"));
            return 0;
        }
        // DuckDB runs in this process.
        cluster.nodeCores.ifPresent(Processes::pinSelf);
        try (LocalPostgres server = postgres.start(cluster.nodeCores, "max_parallel_workers_per_gather=4");
                Connection pg = server.connect();
                Connection duck = DriverManager.getConnection("jdbc:duckdb:"
                        + postgres.dir
                                .map(dir -> dir.resolve("duckdb").toString())
                                .orElse(""));
                Target target = cluster.open(Profile.SMALL, false);
                var router = new Router(target.nodes());
                Connection cutline = router.node(0).connect()) {
            execute(duck, "SET threads = " + Runtime.getRuntime().availableProcessors());
            execute(duck, "SET default_null_order = 'nulls_last_on_asc_first_on_desc'; SET integer_division = true");
            execute(cutline, "SET cutline.cache = off");
            router.node(0).rest().awaitGreen(Duration.ofMinutes(5));
            load(suite, pg, duck, new Indices(router));
            var comparison = new Comparison(cutline, skipPostgres ? Optional.empty() : Optional.of(pg), duck, repeats);
            for (int pass = 0; pass < warmUps; pass++) {
                comparison.warmUp(queries);
            }
            return comparison.run(queries) ? 0 : 1;
        }
    }

    private void load(Suite suite, Connection pg, Connection duck, Indices indices) throws IOException, SQLException {
        var copies = new Copies(pg);
        if (copies.tables().isEmpty()) {
            System.out.println("Loading PostgreSQL");
            suite.create(pg);
            execute(pg, "VACUUM ANALYZE");
        }
        for (var table : copies.tables().entrySet()) {
            if (!duck.getMetaData().getTables(null, null, table.getKey(), null).next()) {
                copies.toDuckDb(table.getKey(), duck);
            }
            if (!indices.exists(table.getKey())) {
                System.out.println("Copying " + table.getKey() + " to Cutline");
                copies.toCutline(table.getKey(), Integer.parseInt(table.getValue()), replicas, indices);
            }
        }
        execute(duck, "CHECKPOINT");
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
