package io.cutline.harness.peers;

import io.cutline.harness.load.Loader;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.QueryMix;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.Router;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.duckdb.DuckDBConnection;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One contender's run. It adds to the results of the others, and compares their answers. */
@Command(name = "race", description = "Times a node, ClickHouse or DuckDB on the same rows, queries and writes.")
public final class RaceCommand implements Callable<Integer> {
    static final class Engine {
        @Option(
                names = "--cluster",
                paramLabel = "FILE",
                description = "The cluster.json of one node, which has just been loaded with this profile and seed.")
        Optional<Path> cluster = Optional.empty();

        @Option(names = "--layout", paramLabel = "FILE", description = "A peer's tables and queries.")
        Optional<Path> layout = Optional.empty();
    }

    @ArgGroup(multiplicity = "1")
    Engine engine;

    @Option(
            names = "--chdb",
            paramLabel = "FILE",
            description = "ClickHouse's libchdb.so. Without it, the peer is DuckDB.")
    Optional<Path> chdb = Optional.empty();

    @Option(names = "--name", required = true, description = "Of its column in the results.")
    String name;

    @Option(names = "--work", required = true, paramLabel = "DIR", description = "For the results and the peers' data.")
    Path work;

    @Option(names = "--profile", description = "Default: slice.")
    String profile = "slice";

    @Option(names = "--seed", required = true, description = "Of the rows, the queries and the writes.")
    long seed;

    /**
     * Compares the shapes that BI tools send. It is off because the targets are of the usual mix. Turn it on after a
     * change to the planner or to scans. See journal/wide-mix.md.
     */
    @Option(names = "--wide", description = "Runs the wide mix, and not the usual one.")
    boolean wide;

    @Option(names = "--cores", required = true, paramLabel = "N", description = "How many the contender has.")
    int cores;

    @Option(names = "--queries", paramLabel = "N", description = "How many of each kind are timed. Default: 200.")
    int queries = 200;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Default: 30.")
    int warmUpSeconds = 30;

    @Option(
            names = "--write-seconds",
            paramLabel = "N",
            description = "So many seconds' writes come before the answers are compared. Default: 10.")
    int writeSeconds = 10;

    /**
     * Shows what the writes cost each contender. It is off because it times every query twice, and live data is never
     * still. Turn it on to tell a slow scan from slow upkeep. See journal/wide-mix.md.
     */
    @Option(names = "--still", description = "Also times and compares before any write.")
    boolean alsoStill;

    /**
     * Lets the next run time a peer without loading it. The time saved was not measured. It is off so that one command
     * does a whole run. Use it to load on more cores than are timed. See journal/wide-mix.md.
     */
    @Option(names = "--load-only", description = "Loads a peer, whose folder the next run then takes as it is.")
    boolean loadOnly;

    @Override
    public Integer call() throws IOException, SQLException {
        var data = new Dataset(Profile.parse(profile), seed);
        QueryMix mix = wide ? QueryMix.wide(data) : new QueryMix(data);
        Files.createDirectories(work);
        Queue<String> lines = new ConcurrentLinkedQueue<>();
        BiConsumer<String, String> notes = (what, value) -> lines.add(name + "\t" + what + "\t" + value);
        try (Contender contender = engine.cluster.isPresent() ? node(data, mix) : peer(data, notes)) {
            if (!loadOnly) {
                var settings =
                        new Race.Settings(cores, queries, Duration.ofSeconds(warmUpSeconds), writeSeconds, alsoStill);
                new Race(contender, settings, data, mix, notes).run();
            }
        }
        Path file =
                Files.write(work.resolve("results.tsv"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        var results = new Results(Files.readAllLines(file));
        List<String> differences = results.differences();
        System.out.print(results.table());
        differences.forEach(System.out::println);
        System.out.printf("%d answers were compared, and %d differed%n", results.compared(), differences.size());
        return differences.isEmpty() ? 0 : 1;
    }

    private Contender node(Dataset data, QueryMix mix) {
        List<Node> nodes = Node.readAll(engine.cluster.orElseThrow());
        if (nodes.size() != 1) {
            throw new IllegalArgumentException("a race takes one node, as each peer is, and not " + nodes.size());
        }
        try (var router = new Router(nodes)) {
            new Loader(router, data).nameCutFor(mix);
        }
        return new CutlineNode(nodes.getFirst());
    }

    private Contender peer(Dataset data, BiConsumer<String, String> notes) throws IOException, SQLException {
        Path home = work.resolve(name).toAbsolutePath();
        boolean isLoaded = Files.exists(home);
        Files.createDirectories(home);
        Supplier<Session> sessions = chdb.isPresent() ? new ClickHouseLibrary(chdb.get(), home)::connect : duckDb(home);
        var peer = new Peer(Layout.read(engine.layout.orElseThrow()), sessions, data, home, cores);
        if (!isLoaded) {
            Path rows = RowFiles.parquet(data, work.toAbsolutePath());
            long start = System.nanoTime();
            Race.onOwnThread(() -> peer.load(rows));
            notes.accept("load.seconds", Results.spell((System.nanoTime() - start) / 1e9));
        }
        return peer;
    }

    private static Supplier<Session> duckDb(Path home) throws SQLException {
        var first = (DuckDBConnection) DriverManager.getConnection("jdbc:duckdb:" + home.resolve("duck.db"));
        return () -> {
            try {
                return new JdbcSession(first.duplicate());
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        };
    }
}
