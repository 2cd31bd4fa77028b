package io.cutline.cluster.data;

import io.cutline.cluster.witness.Findings;
import io.cutline.cluster.witness.Testimony;
import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Fetches what the cuts have held and what witnesses have seen, from the metadata's leader, for this node's replicas to be checked against. An old disk looks sound to an only
 * replica, and so do two to a group of three. One call serves every replica that is waiting. Thread-safe.
 */
public final class LedgerChecks {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final long GAP_NANOS = Duration.ofMillis(20).toNanos();

    /** The leader may have changed, or a way round a broken link been found. A slow answer to the earlier call still counts. */
    private static final long ASK_AGAIN_NANOS = Duration.ofMillis(500).toNanos();

    private static final int MOST_DOUBLINGS = 4;

    /**
     * What the last cut of an index held.
     *
     * @param seqNos for each shard
     * @param marks for each group in turn, or none
     */
    public record Floor(int epoch, long[] seqNos, List<LogLineage.Mark> marks) {
        /** Whether a group in that state has all of this. An epoch that is over binds nobody, and a later one is beyond judging. */
        boolean isMetBy(IndexInfo index, GroupInfo group, long[] groupSeqNos, LogLineage lineage) {
            if (epoch != index.epoch()) {
                return epoch < index.epoch();
            }
            return !isMissedBy(index.groups().indexOf(group), group, groupSeqNos, Optional.of(lineage));
        }

        /** Whether the group at that place lacks a write. New writes can hide that from its numbers, but not from its lineage. */
        public boolean isMissedBy(int place, GroupInfo group, long[] groupSeqNos, Optional<LogLineage> lineage) {
            return lineage.filter(held -> held.lacks(markAt(place))).isPresent()
                    || IntStream.range(0, group.shardCount())
                            .anyMatch(i -> groupSeqNos[i] < seqNos[group.firstShard() + i]);
        }

        public LogLineage.Mark markAt(int place) {
            return marks.isEmpty() ? LogLineage.Mark.NONE : marks.get(place);
        }
    }

    /** Only the layer that keeps the ledger in the metadata's log can read it. */
    public interface Reader {
        /** By index. */
        Map<UUID, Floor> floorsIn(byte[] ledger);
    }

    record Question(
            Set<UUID> indices,

            @Since(value = 9, early = true) @Added(tag = 0, skippable = true)
            Set<UUID> groups) {
        /** A build of wire level 8 names no groups. */
        boolean isAbout(UUID group) {
            return groups.isEmpty() || groups.contains(group);
        }
    }

    /** @param awaited by group of the question, the silent nodes that may be the only witnesses of its writes */
    record Answer(
            Map<UUID, Floor> floors,

            @Since(value = 9, early = true) @Added(tag = 0, skippable = true)
            Optional<Testimony> testimony,

            @Since(value = 9, early = true) @Added(tag = 1, skippable = true)
            Map<UUID, List<String>> awaited) {}

    /** The ledger as it was at some time after {@code askedNanos}, and the testimony of a hearing that began after then. */
    record Heard(
            long askedNanos,
            Set<UUID> groups,
            Map<UUID, Floor> floors,
            Testimony testimony,
            Map<UUID, List<String>> awaited) {}

    private static final Rpc<Question, Answer> FLOORS =
            Rpc.of("group.floors", Rpc.Lane.CONTROL, Question.class, Answer.class);

    private final Transport transport;
    private final MetadataView catalog;
    private final Supplier<Optional<String>> metadataLeader;
    private volatile Optional<Heard> heard = Optional.empty();
    private CompletableFuture<?> call = CompletableFuture.completedFuture(null);
    private final LongSupplier clock;
    private long askedNanos;
    private int repeats;

    public LedgerChecks(Transport transport, MetadataView catalog, Supplier<Optional<String>> metadataLeader) {
        this(transport, catalog, metadataLeader, BootClock::nanoTime);
    }

    LedgerChecks(
            Transport transport, MetadataView catalog, Supplier<Optional<String>> metadataLeader, LongSupplier clock) {
        this.clock = clock;
        askedNanos = clock.getAsLong() - GAP_NANOS;
        this.transport = transport;
        this.catalog = catalog;
        this.metadataLeader = metadataLeader;
    }

    /** For a cluster without witnesses. */
    public LedgerChecks serving(Supplier<CompletableFuture<byte[]>> ledger, Reader reader) {
        return serving(() -> CompletableFuture.completedFuture(Findings.NONE), ledger, reader);
    }

    /**
     * @param witnesses hears every node that is up, and gives all that is stored then
     * @param ledger gives every post that was committed before the call, or fails. So it also shows that this node led during the hearing
     */
    public LedgerChecks serving(
            Supplier<CompletableFuture<Findings>> witnesses,
            Supplier<CompletableFuture<byte[]>> ledger,
            Reader reader) {
        transport.serve(
                FLOORS,
                (_, question) -> witnesses
                        .get()
                        .thenCompose(findings ->
                                ledger.get().thenApply(bytes -> answer(question, findings, reader.floorsIn(bytes)))));
        return this;
    }

    private static Answer answer(Question question, Findings findings, Map<UUID, Floor> allFloors) {
        Map<UUID, Floor> floors = new HashMap<>(allFloors);
        floors.keySet().retainAll(question.indices());
        Map<UUID, List<String>> awaited = new HashMap<>();
        question.groups().forEach(group -> awaited.put(group, findings.awaitedBy(group)));
        awaited.values().removeIf(List::isEmpty);
        Testimony own = findings.testimony().filter((group, _) -> question.isAbout(group));
        return new Answer(floors, Optional.of(own).filter(some -> !some.isEmpty()), awaited);
    }

    /**
     * The other nodes that may know of a write which this node's only replica of the group lacks, by a hearing since this process began. Empty
     * until there has been one. It asks again while any is awaited, and never waits.
     */
    public Optional<List<String>> witnessesAwaitedBy(UUID group) {
        Optional<List<String>> awaited = heard.filter(answer -> answer.groups().contains(group))
                .map(answer -> answer.awaited().getOrDefault(group, List.of()).stream()
                        .filter(node -> !node.equals(transport.self()))
                        .toList());
        if (awaited.filter(List::isEmpty).isEmpty()) {
            ask();
        }
        return awaited;
    }

    /** On the clock of {@link Heard#askedNanos}. */
    long nanoTime() {
        return clock.getAsLong();
    }

    Optional<Heard> newest() {
        return heard;
    }

    /** Called again and again by whoever needs a newer answer. Never waits. */
    synchronized void ask() {
        long now = clock.getAsLong();
        Optional<String> leader = metadataLeader.get();
        if (leader.isEmpty() || now - askedNanos < gapNanos()) {
            return;
        }
        repeats = call.state() == Future.State.SUCCESS ? 0 : repeats + 1;
        askedNanos = now;
        ClusterState state = catalog.state();
        Set<UUID> indices = state.indices().values().stream()
                .filter(index -> !index.groupsOn(transport.self()).isEmpty())
                .map(IndexInfo::uuid)
                .collect(Collectors.toSet());
        Set<UUID> groups = state.dataGroups()
                .filter(group -> group.isOn(transport.self()))
                .map(GroupInfo::id)
                .collect(Collectors.toSet());
        call = transport
                .call(leader.get(), FLOORS, new Question(indices, groups), TIMEOUT)
                .thenAccept(answer -> hear(new Heard(
                        now, groups, answer.floors(), answer.testimony().orElse(Testimony.NONE), answer.awaited())));
    }

    /** Hundreds of small nodes ask at once when an index opens, and must not ask the more for having swamped the leader. */
    private long gapNanos() {
        if (call.state() != Future.State.SUCCESS && Timings.of(catalog.state()).areSparing()) {
            return ASK_AGAIN_NANOS << Math.min(repeats + 2, MOST_DOUBLINGS);
        }
        return call.isDone() ? GAP_NANOS : ASK_AGAIN_NANOS;
    }

    private synchronized void hear(Heard answer) {
        if (heard.filter(other -> other.askedNanos() > answer.askedNanos()).isEmpty()) {
            heard = Optional.of(answer);
        }
    }
}
