package io.cutline.server.cli;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.core.settings.NodeSettings;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.NodeTraits;
import io.cutline.raft.GroupRoom;
import io.cutline.server.Node;
import io.cutline.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a node until it is told to stop. */
@Command(
        name = "node",
        description = "Runs one node in the foreground. A new cluster then needs `cutline admin init`, once.",
        sortOptions = false)
final class NodeCommand implements Callable<Integer> {
    @Option(
            names = "--name",
            paramLabel = "NAME",
            required = true,
            description = "The node's name, unique in the cluster.")
    String name;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Its data folder.")
    Path data;

    @Option(
            names = "--seeds",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Transport addresses. The nodes that found a cluster get the same list, and are in it.")
    List<String> seeds;

    /**
     * Lets a node that is its own only seed admit a second one, which saves a restart. That was not timed. It is off
     * because such a node cannot tell later that its disk is old, and would lose writes. It is only for {@code cutline
     * cluster}, which gives each node all the others as seeds at every start. See journal/bugs/04-sole-seed.md.
     */
    @Option(names = "--seeds-kept-up", hidden = true)
    boolean seedsKeptUp;

    @Option(
            names = "--bind",
            paramLabel = "ADDR",
            description = "Where to listen. Default: the advertised host, or else 127.0.0.1.")
    Optional<String> bind = Optional.empty();

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description =
                    "How others reach this node. Default: the seed that is this machine, or else the bound address.")
    Optional<String> advertise = Optional.empty();

    @Option(names = "--transport-port", paramLabel = "PORT", description = "For other nodes. Default: as in the seeds.")
    Optional<Integer> transportPort = Optional.empty();

    @Option(names = "--http-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
    int httpPort = Layout.DEFAULT_HTTP_PORT;

    @Option(names = "--sql-port", paramLabel = "PORT", description = "Default: ${DEFAULT-VALUE}.")
    int sqlPort = Layout.DEFAULT_SQL_PORT;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "What it may fail together with. A shard's replicas go to different zones.")
    String zone = "";

    /**
     * Leaves the node's cores and memory to coordinating queries. The gain was not measured. It is off because a small
     * cluster needs every node for its replicas. Turn it on for the coordinators of a large one. No entry measures it:
     * journal/replica-sets.md tells of the collapse that such roles are meant to prevent.
     */
    @Option(names = "--no-data", description = "Gives the node no replica of an index, and moves away any that it has.")
    boolean noData;

    /**
     * Gathers the queries on fewer coordinators, so that each sees enough of them to warm up. The gain was not
     * measured. It is off so that a client can ask any node. Turn it on for all but a few dozen of hundreds of small
     * nodes. See journal/replica-sets.md.
     */
    @Option(
            names = "--no-queries",
            description = "Makes the node refuse SQL from clients. It still scans for other nodes.")
    boolean noQueries;

    @Option(
            names = "--rebuild-after",
            paramLabel = "TIME",
            description = "How long a node may stay away before its replicas are rebuilt elsewhere. Default: 60s.")
    Duration rebuildAfter = NodeConfig.DEFAULT_REBUILD_AFTER;

    /**
     * Gains TLS and passwords on every port. It is off because it needs certificates, and a first start on loopback
     * should need nothing. It cost 5% more CPU on one machine, and 23% on a slower one that was nearly full. Turn it on
     * wherever others can reach the node. See journal/security.md.
     */
    @Option(
            names = "--security",
            paramLabel = "DIR",
            description = "This host's folder from `cutline security`: TLS and passwords. Default: CUTLINE_SECURITY.")
    Optional<Path> security = Login.folder();

    /**
     * Saves the certificates, and the 5 to 23% of CPU that TLS cost, off loopback. It is off because anyone who reaches
     * a port can then do anything. Turn it on only for a test on a closed network. See journal/security.md.
     */
    @Option(
            names = "--insecure",
            description = "Allows a node off loopback with no --security. Anyone who reaches it can then do anything.")
    boolean insecure;

    @Override
    public Integer call() throws IOException {
        LogQueue log = LogQueue.beforeStandardError();
        NodeSettings.inForce().rejectUnknown();
        CpuScheduler.reserveCarriers(NodeSetting.CORES.count());
        InetAddress address = InetAddress.getByName(bind.or(() -> advertise).orElse("127.0.0.1"));
        Optional<Credentials> credentials = credentials(address);
        String host = advertise.isPresent() ? advertise.get() : ownHost(address);
        int port = transportPort.orElseGet(() -> portInSeeds(host));
        NodeConfig config = new NodeConfig(
                name,
                data.toAbsolutePath(),
                new InetSocketAddress(address, port),
                host + ":" + port,
                host + ":" + httpPort,
                host + ":" + sqlPort,
                zone,
                new NodeTraits(
                        NodeSetting.CORES.count(),
                        !noData,
                        !noQueries,
                        GroupRoom.ofThisProcess().mostGroups()),
                seeds,
                seedsKeptUp,
                rebuildAfter,
                NodeConfig.WRITE_LEASE,
                credentials.isPresent() ? Optional.of(credentials.get().forPeers()) : Optional.empty());
        ClassPreloader.run();
        CodeCache.collectWhenNearlyFull();
        WireLevel.startProcessAt(WireLevel.OLDEST);
        Node node = Node.start(
                config, new InetSocketAddress(address, httpPort), new InetSocketAddress(address, sqlPort), credentials);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeInTime(node, log), "shutdown"));
        throw new IOException(node.refused().join());
    }

    private Optional<Credentials> credentials(InetAddress bound) throws IOException {
        if (security.isPresent()) {
            return Optional.of(Credentials.read(security.get()));
        }
        if (!bound.isLoopbackAddress() && !insecure) {
            throw new IllegalArgumentException(
                    "anyone who can reach " + bound.getHostAddress()
                            + " could read and write everything. Run `cutline security` and give --security DIR, or accept that with --insecure");
        }
        return Optional.empty();
    }

    /** A founder must call itself what the seeds call it. */
    private String ownHost(InetAddress bound) throws IOException {
        for (String seed : seeds) {
            String host = Address.parse(seed).host();
            if (reaches(host, bound)) {
                return host;
            }
        }
        return bound.isAnyLocalAddress() ? InetAddress.getLocalHost().getHostName() : bind.orElse("127.0.0.1");
    }

    private static boolean reaches(String host, InetAddress bound) throws IOException {
        try {
            InetAddress address = InetAddress.getByName(host);
            return bound.isAnyLocalAddress()
                    ? NetworkInterface.getByInetAddress(address) != null
                    : address.equals(bound);
        } catch (UnknownHostException _) {
            return false;
        }
    }

    private int portInSeeds(String host) {
        List<Address> all = seeds.stream().map(Address::parse).toList();
        return all.stream()
                .filter(seed -> seed.host().equals(host))
                .findFirst()
                .orElse(all.getFirst())
                .port();
    }

    /** Acknowledged writes are on disk already, so a shutdown that hangs can be cut short. */
    private static void closeInTime(Node node, LogQueue log) {
        Runnable close = () -> {
            try {
                node.close();
            } finally {
                log.drain();
            }
        };
        CompletableFuture.runAsync(close, Thread.ofPlatform().name("close").daemon()::start)
                .completeOnTimeout(null, Node.TIME_TO_CLOSE.toSeconds(), TimeUnit.SECONDS)
                .join();
    }
}
