package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.cutline.exec.scale.SmallMachine;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Detours;
import io.cutline.raft.RaftHost;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for a node's {@link DataService} and its replicas. A group has one shard, which stores nothing, and whose sequence numbers count
 * log entries. The batching, the timelines, the write lease and the checks against the ledger are the real ones.
 */
public final class ModelGroups implements Timelines {
    private static final Duration OPENING = Duration.ofMillis(800);
    private static final long NANOS_PER_DOCUMENT = 60_000;
    private static final WriteResult SAVED = new WriteResult.NothingToDelete(Optional.empty());

    /** What no node knows: by sequence number, when each of a group's entries was made and first given away, in true time. */
    public static final class Truth {
        public final List<Long> madeNanos = new ArrayList<>();
        public final List<Long> revealedNanos = new ArrayList<>();
        public long documents;
    }

    record Part(UUID id, int documents) {}

    record Entry(long madeNanos, List<Part> parts, byte[] sources) {}

    private final Simulation sim;
    private final SimNode node;
    private final SmallMachine machine;
    private final RaftHost host;
    private final MetadataClient catalog;
    private final LedgerChecks ledger;
    private final Map<UUID, Truth> truths;
    private Timings timings = Timings.DEFAULT;
    private final ReplyGates gates;
    private final Set<UUID> assigned = new HashSet<>();
    private final Map<UUID, Copy> copies = new LinkedHashMap<>();

    public ModelGroups(
            Simulation sim,
            SmallMachine machine,
            Detours detours,
            RaftHost host,
            MetadataClient catalog,
            Map<UUID, Truth> truths) {
        this.sim = sim;
        this.machine = machine;
        this.host = host;
        this.catalog = catalog;
        this.truths = truths;
        node = machine.process();
        gates = new ReplyGates(node, () -> timings, WireLevel.ofProcess());
        ledger = new LedgerChecks(catalog.toVoters(), catalog, catalog::leader, node::nanoTime);
        detours.serve(
                GroupCalls.STATUS,
                (_, group) -> CompletableFuture.completedFuture(leading(group)
                        .<GroupCalls.Leading>map(
                                status -> new GroupCalls.Leading.Yes(status.term(), status.appliedIndex()))
                        .orElseGet(GroupCalls.Leading.No::new)));
        detours.serve(GroupCalls.REQUEST, (_, request) -> write(request));
        catalog.listen(state -> timings = Timings.of(state));
        catalog.listen(state -> state.dataGroups()
                .filter(group -> group.members().contains(node.self()) && assigned.add(group.id()))
                .forEach(group -> machine.compute(OPENING, () -> copies.put(group.id(), new Copy(group)))));
    }

    public LedgerChecks ledger() {
        return ledger;
    }

    /** The newest sequence number, if this node has an open replica. */
    public Optional<Long> newest(UUID group) {
        return Optional.ofNullable(copies.get(group)).map(copy -> copy.seqNo);
    }

    private Optional<RaftReplica.Status> leading(UUID group) {
        return Optional.ofNullable(copies.get(group))
                .filter(copy -> copy.cleared)
                .map(copy -> copy.raft.status())
                .filter(status -> status.role() == RaftReplica.Role.LEADER);
    }

    private CompletableFuture<Reply> write(GroupCalls.Request request) {
        if (leading(request.group())
                .filter(status -> status.term() == request.term())
                .isEmpty()) {
            return CompletableFuture.completedFuture(new Reply.NotLeader());
        }
        return catalog.holdsWriteLease()
                ? copies.get(request.group()).write(request.term(), (Operation.Apply) request.operation())
                : CompletableFuture.completedFuture(new Reply.Fenced(MetadataView.describeLapse(node.self())));
    }

    @Override
    public ReplyGates gates() {
        return gates;
    }

    @Override
    public CompletableFuture<Optional<Timeline.Vouched>> committedAt(UUID group, long early, long late) {
        Copy copy = copies.get(group);
        return copy == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : copy.timeline.committedAt(copy.raft, early, late);
    }

    private record Applied(Timeline.Note note, long seqNo) {}

    private final class Copy {
        private final GroupInfo group;
        private final Truth truth;
        private final RaftReplica raft;
        private final Timeline timeline = new Timeline(gates);
        private final long openedNanos = node.nanoTime();
        private final Map<UUID, CompletableFuture<Applied>> outcomes = new HashMap<>();
        private final Map<Long, Batcher<Operation.Apply, Applied>> entriesByTerm = new HashMap<>();
        private LogLineage lineage = LogLineage.unknownThrough(Machine.Position.NONE);
        private CompletableFuture<?> saying =
                CompletableFuture.failedFuture(new IllegalStateException("nothing was said"));
        private long seqNo = -1;
        private boolean cleared;

        Copy(GroupInfo group) {
            this.group = group;
            truth = truths.computeIfAbsent(group.id(), _ -> new Truth());
            timeline.committed(new long[] {seqNo}, lineage);
            Machine applier = (Machine) Proxy.newProxyInstance(
                    Machine.class.getClassLoader(),
                    new Class<?>[] {Machine.class},
                    (_, _, arguments) -> apply((Machine.Position) arguments[0], (byte[]) arguments[1]));
            try {
                raft = host.open(group.id(), Path.of(""), group.members(), applier, _ -> {});
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            settleIn();
        }

        /** As a replica's manager does: it has the replica cleared, and its leader tells the metadata that the group has started. */
        private void settleIn() {
            cleared = ledger.newest()
                    .filter(heard -> heard.askedNanos() > openedNanos)
                    .isPresent();
            if (!cleared && raft.status().leader().isPresent()) {
                ledger.ask();
            }
            boolean started =
                    catalog.state().dataGroups().noneMatch(now -> now.id().equals(group.id()) && !now.started());
            if (!started && leading(group.id()).isPresent() && saying.isCompletedExceptionally()) {
                saying = catalog.submit(
                        new Command.ChangeGroups(List.of(new GroupChange(group, group.settledOn(group.target())))));
            }
            if (!started || !cleared) {
                node.schedule(Duration.ofMillis(100), this::settleIn);
            }
        }

        private Applied apply(Machine.Position position, byte[] bytes) {
            Entry entry = Codec.of(Entry.class).decode(bytes);
            int documents = entry.parts().stream().mapToInt(Part::documents).sum();
            machine.spend(documents * NANOS_PER_DOCUMENT);
            if (++seqNo == truth.madeNanos.size()) {
                truth.madeNanos.add(entry.madeNanos());
                truth.documents += documents;
            }
            lineage = lineage.then(position, entry.madeNanos());
            Applied applied = new Applied(timeline.committed(new long[] {seqNo}, lineage), seqNo);
            entry.parts().forEach(part -> outcomes.put(part.id(), CompletableFuture.completedFuture(applied)));
            return applied;
        }

        CompletableFuture<Reply> write(long term, Operation.Apply apply) {
            if (!outcomes.containsKey(apply.id()) || outcomes.get(apply.id()).isCompletedExceptionally()) {
                outcomes.put(
                        apply.id(),
                        entriesByTerm
                                .computeIfAbsent(
                                        term,
                                        _ -> new Batcher<>(
                                                node,
                                                Duration.ofMillis(25),
                                                () -> timeline.timings().entrySpacing(),
                                                applies -> append(term, applies)))
                                .add(apply, apply.bytes()));
            }
            return outcomes.get(apply.id())
                    .thenCompose(applied -> timeline.reveal(applied.note()).thenApply(_ -> {
                        while (truth.revealedNanos.size() <= applied.seqNo()) {
                            truth.revealedNanos.add(sim.nowNanos());
                        }
                        return new Reply.Done(
                                new GroupCalls.Result.Written(Collections.nCopies(documentsOf(apply), SAVED)),
                                raft.status().appliedIndex());
                    }));
        }

        private CompletableFuture<List<Applied>> append(long term, List<Operation.Apply> applies) {
            var entry = new Entry(
                    sim.nowNanos(),
                    applies.stream()
                            .map(apply -> new Part(apply.id(), documentsOf(apply)))
                            .toList(),
                    new byte[applies.stream().mapToInt(Operation.Apply::bytes).sum()]);
            return raft.submit(term, Codec.of(Entry.class).encode(entry))
                    .thenApply(applied -> Collections.nCopies(applies.size(), (Applied) applied));
        }
    }

    private static int documentsOf(Operation.Apply apply) {
        return apply.shards().stream().mapToInt(shard -> shard.writes().size()).sum();
    }
}
