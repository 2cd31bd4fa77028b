package io.cutline.cluster.admin;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's {@link WireLevel}. Every member first bars older builds from its folder. When none can go back, each stamps its
 * folder, so that it would start at the new level. Only then does this node put the level in force, and the transport carries it to the
 * others ahead of anything that needs it.
 */
public final class Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Upgrade.class);
    private static final Duration STAMP_TIMEOUT = Duration.ofSeconds(30);
    private static final Rpc<Integer, Rpc.Empty> STAMP =
            Rpc.of("upgrade.stamp", Rpc.Lane.CONTROL, Integer.class, Rpc.Empty.class);

    /**
     * Added to the level in a {@link #STAMP}, since a new call could not be sent until the level has risen. A build that does not know it
     * takes the sum for a level that it lacks, and refuses.
     */
    private static final int ONLY_BAR = 1 << 16;

    private final Transport transport;
    private final WireLevel level;
    private final DataFolder folder;
    private final Supplier<CompletableFuture<ClusterState>> currentState;
    private final StatusCollector statusCollector;

    public Upgrade(
            Transport transport,
            WireLevel level,
            DataFolder folder,
            Supplier<CompletableFuture<ClusterState>> currentState,
            StatusCollector statusCollector) {
        this.transport = transport;
        this.level = level;
        this.folder = folder;
        this.currentState = currentState;
        this.statusCollector = statusCollector;
        transport.serve(
                STAMP, (_, target) -> CompletableFuture.supplyAsync(() -> stamp(target), Thread::startVirtualThread));
    }

    /**
     * Goes to the level of the members' build. Unless all answer, and have the same, it fails and changes nothing. If it fails later, some
     * folders refuse older builds, and it can be run again.
     */
    public CompletableFuture<Void> finish() {
        return currentState.get().thenAcceptAsync(this::finish, Thread::startVirtualThread);
    }

    private void finish(ClusterState state) {
        // A founder may not be listed yet.
        List<String> members = Stream.concat(state.nodes().keySet().stream(), state.metadata().hosts().stream())
                .distinct()
                .toList();
        int target = commonLevel(members, statusCollector.ask(members).join());
        stampAll(members, target | ONLY_BAR);
        stampAll(members, target);
        level.raiseTo(target);
        LOG.info("The cluster is at wire level {}", target);
        // Any call tells them.
        statusCollector.ask(members).join();
    }

    private void stampAll(List<String> members, int request) {
        CompletableFuture.allOf(members.stream()
                        .map(node -> transport.call(node, STAMP, request, STAMP_TIMEOUT))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private static int commonLevel(List<String> members, Map<String, NodeReport> reports) {
        List<String> away =
                members.stream().filter(node -> !reports.containsKey(node)).toList();
        if (!away.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.error(
                    "nodes ", away, " do not answer, and may have an older build. Start them, or forget them");
        }
        int newest = reports.values().stream()
                .mapToInt(NodeReport::newestLevel)
                .max()
                .orElseThrow();
        List<String> older = members.stream()
                .filter(node -> reports.get(node).newestLevel() < newest)
                .toList();
        if (!older.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "nodes ", older, " run a build that lacks wire level ", newest, ". Upgrade them first");
        }
        return newest;
    }

    private Rpc.Empty stamp(int request) {
        int target = request & ~ONLY_BAR;
        if (target > level.newest()) {
            throw ErrorCode.BAD_REQUEST.error("node ", transport.self(), " has gone back to an older build");
        }
        try {
            if (request == target) {
                folder.stamp(target);
            } else {
                folder.barBuildsBefore(target);
            }
            return Rpc.Empty.INSTANCE;
        } catch (IOException e) {
            throw ErrorCode.UNAVAILABLE.error(
                    "node ", transport.self(), " cannot write to its data folder: ", e.toString());
        }
    }
}
