package io.cutline.harness.train;

import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.util.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Works a throwaway cluster until its hot code is compiled, and keeps what one node's JVM recorded. */
@Command(name = "train", hidden = true, description = "Records a run for the ahead-of-time cache. `build` does this.")
public final class TrainCommand implements Callable<Integer> {
    /** With two replicas of a shard on three nodes, each node leads, follows, scans and has others scan. */
    private static final int NODES = 3;

    /** The JVM writes the recording as it exits, which on busy cores takes longer than any stop is waited for. */
    private static final int MOST_WRITING_MINUTES = 3;

    private static final int CLIENTS = 6;
    private static final int STATEMENTS = 120;
    private static final int LOAD_BULK = 2_000;
    private static final Duration QUERIED_FOR = Duration.ofSeconds(25);
    private static final Duration BULK_PAUSE = Duration.ofMillis(25);

    /**
     * A node queues every method that the training compiled, and the JVM searches the whole queue for each one that it takes. So the
     * thresholds are ten times the usual, which leaves out the many methods that are hardly used.
     */
    private static final String ONLY_HOT_METHODS =
            " -XX:Tier3InvocationThreshold=2000 -XX:Tier3MinInvocationThreshold=1000 -XX:Tier3CompileThreshold=20000";

    @Parameters(paramLabel = "DIR", description = "An empty folder, for the cluster and for `recording`.")
    Path folder;

    @Override
    public Integer call() throws IOException {
        String record = "-XX:AOTMode=record -XX:AOTConfiguration=" + folder.resolve("%p") + ONLY_HOT_METHODS;
        try (LocalCluster cluster = LocalCluster.ofNodes(NODES)
                .dir(folder.resolve("cluster"))
                .heap("640m")
                .environment(Map.of("CUTLINE_JAVA_OPTS", record))
                .start()) {
            IntStream.range(0, Tables.COUNT).forEach(table -> load(cluster, table));
            var random = new SplittableRandom(1);
            List<RandomQuery> queries = Stream.generate(() -> new RandomQuery(random))
                    .limit(STATEMENTS)
                    .toList();
            long endNanos = System.nanoTime() + QUERIED_FOR.toNanos();
            Threads.runAll(IntStream.range(0, NODES + CLIENTS)
                    .<Runnable>mapToObj(client -> client < NODES
                            ? () -> write(cluster, client, endNanos)
                            : () -> query(cluster, client, queries, endNanos))
                    .toList());
            int recorded = cluster.holderOf("cut_assembler").orElse(0);
            cluster.stop(recorded);
            ProcessHandle.of(cluster.node(recorded).pid())
                    .ifPresent(node -> node.onExit()
                            .orTimeout(MOST_WRITING_MINUTES, TimeUnit.MINUTES)
                            .join());
            Files.move(folder.resolve("pid" + cluster.node(recorded).pid()), folder.resolve("recording"));
        }
        return 0;
    }

    private static void load(LocalCluster cluster, int table) {
        Tables.create(cluster.rest(0), table);
        cluster.awaitGreen();
        Threads.runAll(IntStream.range(0, NODES)
                .<Runnable>mapToObj(node -> () -> {
                    for (int from = node * LOAD_BULK; from < Tables.rows(table); from += NODES * LOAD_BULK) {
                        var bulk = new StringBuilder();
                        for (int row = from; row < Math.min(from + LOAD_BULK, Tables.rows(table)); row++) {
                            Tables.put(bulk, table, row, ThreadLocalRandom.current());
                        }
                        cluster.rest(node).bulk(bulk.toString());
                    }
                })
                .toList());
    }

    private static void write(LocalCluster cluster, int node, long endNanos) {
        RandomGenerator random = ThreadLocalRandom.current();
        while (System.nanoTime() - endNanos < 0) {
            var bulk = new StringBuilder();
            IntStream.rangeClosed(0, random.nextInt(200)).forEach(_ -> Tables.change(bulk, random));
            cluster.rest(node).bulk(bulk.toString());
            LockSupport.parkNanos(BULK_PAUSE.toNanos());
        }
    }

    private static void query(LocalCluster cluster, int client, List<RandomQuery> queries, long endNanos) {
        RandomGenerator random = ThreadLocalRandom.current();
        try (Connection connection = cluster.connect(client % NODES);
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.cache = " + (client % 2 == 0 ? "on" : "off"));
            while (System.nanoTime() - endNanos < 0) {
                try {
                    queries.get(random.nextInt(queries.size())).run(connection, random);
                } catch (SQLException e) {
                    // A cold node on a busy machine may refuse a query.
                    if (!e.getSQLState().startsWith("53")) {
                        throw e;
                    }
                }
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
