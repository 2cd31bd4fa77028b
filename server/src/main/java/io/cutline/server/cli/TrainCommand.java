package io.cutline.server.cli;

import io.cutline.cluster.NodeConfig;
import io.cutline.server.Node;
import io.cutline.server.drill.Drill;
import io.cutline.server.drill.Library;
import io.cutline.server.http.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import org.apache.lucene.util.IOUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Does a little of everything that a node does, in two nodes that it throws away. The launcher has the JVM record this run
 * in an ahead-of-time cache, from which real nodes start with their classes linked and their hot methods known.
 */
@Command(name = "train", hidden = true)
final class TrainCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int BULK_ROWS = 200;
    private static final int DRILL_QUERIES = 2_000;

    @Parameters(paramLabel = "DIR", description = "A folder for the nodes' data. It is deleted afterwards.")
    Path folder;

    @Override
    public Integer call() throws IOException {
        List<Integer> ports = freePorts(6);
        List<String> seeds = List.of(loopback(ports.get(0)), loopback(ports.get(3)));
        try (Node _ = start("a", ports.subList(0, 3), seeds);
                Node _ = start("b", ports.subList(3, 6), seeds)) {
            use(new RestClient(loopback(ports.get(1))));
            Drill.run(folder.resolve("drill"), DRILL_QUERIES, () -> false);
        } finally {
            IOUtils.rm(folder);
        }
        return 0;
    }

    private static void use(RestClient node) throws IOException {
        node.call("GET", "/_cluster/health?wait_for_status=green&timeout=20s", PATIENCE);
        RandomGenerator random = new SplittableRandom(1);
        for (Library table : Library.values()) {
            node.send("PUT", "/" + table.table(), table.definition(), PATIENCE);
            for (int row = 0; row < table.rows(); row += BULK_ROWS) {
                node.send("POST", "/" + table.table() + "/_bulk", table.bulk(row, BULK_ROWS, random), PATIENCE);
            }
        }
        Map<String, String> query =
                Map.of("query", "SELECT count(*) FROM loans JOIN books USING (isbn)", "freshness", "latest");
        node.send("POST", "/_sql", Json.MAPPER.writeValueAsString(query), PATIENCE);
    }

    /** The ports are for the transport, HTTP and SQL. */
    private Node start(String name, List<Integer> ports, List<String> seeds) throws IOException {
        List<InetSocketAddress> sockets = ports.stream()
                .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .toList();
        NodeConfig config = new NodeConfig(
                name,
                folder.resolve(name).toAbsolutePath(),
                sockets.get(0),
                loopback(ports.get(0)),
                loopback(ports.get(1)),
                loopback(ports.get(2)),
                seeds,
                NodeConfig.DEFAULT_REBUILD_AFTER);
        return Node.start(config, sockets.get(1), sockets.get(2));
    }

    private static String loopback(int port) {
        return "127.0.0.1:" + port;
    }

    private static List<Integer> freePorts(int count) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < count) {
                sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            }
            return sockets.stream().map(ServerSocket::getLocalPort).toList();
        } finally {
            IOUtils.close(sockets);
        }
    }
}
