package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Digests;
import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.Doubt;
import io.cutline.raft.RaftReplica;
import java.time.Duration;
import java.time.zone.ZoneRulesProvider;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** Asks other nodes about their replicas. */
public final class ReplicaCalls {
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FORCE_TIMEOUT = Duration.ofSeconds(30);

    /**
     * @param stateVersion that of the newest state that the node has seen
     * @param newestLevel the highest {@link WireLevel} that its build knows
     * @param forgotten the folders in which it keeps replicas that no group has
     * @param zoneRules the edition of its JDK's time zone rules
     */
    public record NodeReport(
            long stateVersion,
            Map<UUID, ReplicaReport> replicas,
            @Added(tag = 6, skippable = true) List<Doubt> doubts,
            @Added(tag = 20, skippable = true) int newestLevel,
            @Since(8) @Added(tag = 21, skippable = true) List<String> forgotten,
            @Since(8) @Added(tag = 29, skippable = true) Optional<String> zoneRules,
            @Since(8) @Added(tag = 30, skippable = true) Optional<DiskRoom> room,

            @Since(value = 10, early = true) @Added(tag = 31, skippable = true)
            Optional<Divergences> divergences) {
        public NodeReport {
            newestLevel = Math.max(newestLevel, WireLevel.OLDEST);
        }

        /** With the zone rules of this process. */
        public NodeReport(
                long stateVersion,
                Map<UUID, ReplicaReport> replicas,
                List<Doubt> doubts,
                int newestLevel,
                List<String> forgotten,
                Optional<DiskRoom> room) {
            this(
                    stateVersion,
                    replicas,
                    doubts,
                    newestLevel,
                    forgotten,
                    Optional.of(ZoneRulesProvider.getVersions("UTC").lastKey()),
                    room,
                    Optional.empty());
        }

        public NodeReport with(Divergences found) {
            return new NodeReport(
                    stateVersion, replicas, doubts, newestLevel, forgotten, zoneRules, room, Optional.of(found));
        }

        public NodeReport(long stateVersion, Map<UUID, ReplicaReport> replicas) {
            this(stateVersion, replicas, List.of(), WireLevel.NEWEST, List.of(), Optional.empty());
        }
    }

    /**
     * @param kept those of a node's forgotten folders that differed from most of their groups
     * @param disputed the groups whose replicas there differ from another, where no majority says which is right
     */
    @Since(value = 10, early = true)
    public record Divergences(List<String> kept, List<UUID> disputed) {
        public static final Divergences NONE = new Divergences(List.of(), List.of());
    }

    @Since(value = 10, early = true)
    record DigestsOf(UUID group) {}

    record Force(
            UUID group,
            List<String> survivors,
            @Added(tag = 1) Optional<RaftReplica.Sighting> seen,
            @Added(tag = 6) Optional<LossPlan> plan) {}

    static final Rpc<Rpc.Empty, NodeReport> NODE =
            Rpc.of("replicas.node", Rpc.Lane.CONTROL, Rpc.Empty.class, NodeReport.class);
    static final Rpc<UUID, ReplicaReport> REPLICA =
            Rpc.of("replicas.replica", Rpc.Lane.CONTROL, UUID.class, ReplicaReport.class);
    static final Rpc<DigestsOf, Digests> DIGESTS =
            Rpc.of("replicas.digests", Rpc.Lane.CONTROL, DigestsOf.class, Digests.class);
    static final Rpc<Force, Rpc.Empty> FORCE = Rpc.of("replicas.force", Rpc.Lane.CONTROL, Force.class, Rpc.Empty.class);

    private final Transport transport;

    public ReplicaCalls(Transport transport) {
        this.transport = transport;
    }

    /** Every replica on those of the nodes that answer. */
    public CompletableFuture<Map<String, NodeReport>> ask(Collection<String> nodes) {
        return gather(nodes, NODE, Rpc.Empty.INSTANCE);
    }

    /** One group's replicas on those of the other nodes that answer. */
    CompletableFuture<Map<String, ReplicaReport>> askPeers(Collection<String> nodes, UUID group) {
        return gather(othersAmong(nodes), REPLICA, group);
    }

    /** Likewise. An earlier build refuses it. */
    CompletableFuture<Map<String, Digests>> askDigests(Collection<String> nodes, UUID group) {
        return gather(othersAmong(nodes), DIGESTS, new DigestsOf(group));
    }

    private List<String> othersAmong(Collection<String> nodes) {
        return nodes.stream().filter(node -> !node.equals(transport.self())).toList();
    }

    /** Makes the survivors the group's only voters, although writes may be lost. Only the metadata's group has a plan. */
    public CompletableFuture<Void> force(
            UUID group,
            List<String> survivors,
            Optional<LossPlan> plan,
            Function<String, RaftReplica.Sighting> seenOn) {
        Function<Boolean, CompletableFuture<Void>> forceWhereSelfIs = self -> CompletableFuture.allOf(survivors.stream()
                .filter(node -> node.equals(transport.self()) == self)
                .map(node -> transport.call(
                        node, FORCE, new Force(group, survivors, Optional.of(seenOn.apply(node)), plan), FORCE_TIMEOUT))
                .toArray(CompletableFuture<?>[]::new));
        // This node comes last, since a plan takes it into a history from which it cannot call the others.
        return forceWhereSelfIs.apply(false).thenCompose(_ -> forceWhereSelfIs.apply(true));
    }

    /** With no survivor, makes this node the metadata's only voter, with a replica that begins from the plan's state. */
    public CompletableFuture<Rpc.Empty> refound(UUID metadata, LossPlan plan) {
        return transport.call(
                transport.self(),
                FORCE,
                new Force(metadata, List.of(), Optional.empty(), Optional.of(plan)),
                FORCE_TIMEOUT);
    }

    /** The answers of those nodes that give one in good time. */
    public <Q, R> CompletableFuture<Map<String, R>> gather(Collection<String> nodes, Rpc<Q, R> rpc, Q request) {
        Map<String, R> answers = new ConcurrentSkipListMap<>();
        return CompletableFuture.allOf(nodes.stream()
                        .map(node -> transport
                                .call(node, rpc, request, REPORT_TIMEOUT)
                                .thenAccept(answer -> answers.put(node, answer)))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> answers);
    }
}
