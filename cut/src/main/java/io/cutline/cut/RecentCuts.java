package io.cutline.cut;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.net.relay.Grid;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The cuts that an answer may have named of late, by id, so that any node can read one again. Each is remembered for as long as
 * {@link KeptHistory} keeps its rows, and a node that missed one gets it from a neighbour. Thread-safe.
 */
final class RecentCuts {
    /** The last steps of a cut are too few for a new lease to reach every replica. */
    private static final int RECALLABLE_STEPS = KeptHistory.RECENT_STEPS - 4;

    /** However often it is read. Each second of it costs the versions that have been superseded since. */
    private static final Duration MAX_AGE = Duration.ofMinutes(10);

    /** After its last use. */
    private static final Duration ALWAYS_KEPT = Duration.ofSeconds(30);

    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int MOST_ASKED = 8;

    /** An id that is further ahead of this node's newest is not on its way here. */
    private static final long MOST_IDS_AHEAD = 100;

    record Question(long id) {}

    record Answer(Optional<Cut> cut, long ageNanos) {}

    private static final Rpc<Question, Answer> RECALL =
            Rpc.of("cut.recall", Rpc.Lane.QUERY, Question.class, Answer.class);

    private record Entry(DatedCut dated, long neededInStep) {}

    /** @param holder empty if several have asked, so that only time ends it */
    private record Keep(DatedCut dated, Optional<String> holder, long untilStep) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final CutBoard board;
    private final Tree tree;
    private final Map<Long, Entry> entries = new HashMap<>();

    /** Since the last step. A short query's lease is gone before anybody looks. */
    private final Map<Long, DatedCut> recalled = new HashMap<>();

    /** Those that count as recalled at every step, for a time. */
    private final Map<Long, Keep> keeps = new HashMap<>();

    private Cut newest = new Cut(0, Map.of());
    private long step;

    RecentCuts(Transport transport, Scheduler scheduler, MetadataView catalog, CutBoard board, Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.board = board;
        this.tree = tree;
    }

    void serve() {
        transport.serve(
                RECALL,
                (_, question) -> CompletableFuture.completedFuture(find(question.id())
                        .map(found -> new Answer(
                                Optional.of(found.cut()), ageOf(found).toNanos()))
                        .orElse(new Answer(Optional.empty(), 0))));
    }

    /** Takes a cut that has just been published. An idle index's numbers are shared with the cut before. */
    synchronized void add(DatedCut dated) {
        Cut cut = dated.cut();
        Map<UUID, Cut.Numbers> shared = new LinkedHashMap<>(cut.indices());
        shared.replaceAll((index, numbers) -> {
            Cut.Numbers before = newest.indices().getOrDefault(index, numbers);
            return before.epoch() == numbers.epoch() && Arrays.equals(before.seqNos(), numbers.seqNos())
                    ? before
                    : numbers;
        });
        Cut kept = new Cut(cut.id(), shared, cut.metadataVersion(), cut.ancestors(), cut.name(), cut.postedVersion());
        newest = kept.id() > newest.id() ? kept : newest;
        entries.put(kept.id(), new Entry(new DatedCut(kept, dated.beforeNanos()), step));
    }

    /** Notes that these cuts are still on offer or in use somewhere. */
    synchronized void need(Collection<Long> ids) {
        ids.forEach(id -> entries.computeIfPresent(id, (_, entry) -> new Entry(entry.dated(), step)));
    }

    /** Forgets those whose time is up, and gives those that were recalled since the last step. */
    synchronized List<DatedCut> step() {
        step++;
        entries.values().removeIf(entry -> step - entry.neededInStep() > KeptHistory.RECENT_STEPS);
        keeps.values().removeIf(keep -> keep.untilStep() < step || isTooOld(keep.dated()));
        keeps.forEach((id, keep) -> recalled.put(id, keep.dated()));
        List<DatedCut> used = List.copyOf(recalled.values());
        recalled.clear();
        return used;
    }

    /** As {@link CutService#keep}. */
    synchronized void keep(long id, String holder, Duration time) {
        Keep before = keeps.get(id);
        boolean isShared = before != null && !before.holder().equals(Optional.of(holder));
        long untilStep = step + time.minus(ALWAYS_KEPT).dividedBy(CutRetention.RENEW_EVERY);
        find(id).ifPresent(dated -> keeps.put(
                id,
                isShared
                        ? new Keep(dated, Optional.empty(), Math.max(untilStep, before.untilStep()))
                        : new Keep(dated, Optional.of(holder), untilStep)));
    }

    /** As {@link Cuts#recall}. */
    CompletableFuture<CutLease> recall(long id) {
        CompletableFuture<CutLease> outcome = new CompletableFuture<>();
        lookUp(id)
                .thenCompose(found -> found.isEmpty() && mayBeOnItsWay(id)
                        ? arrivalOf(id).thenCompose(_ -> lookUp(id))
                        : CompletableFuture.completedFuture(found.or(() -> find(id))))
                .thenCompose(found -> found.isEmpty() && mayHaveMissed(id)
                        ? ask(othersThatMayHaveIt(), id)
                        : CompletableFuture.completedFuture(found))
                .thenApply(found -> lease(found.orElseThrow(() -> gone(id))))
                .whenComplete((lease, failure) -> {
                    if (failure != null) {
                        outcome.completeExceptionally(failure);
                    } else if (!outcome.complete(lease)) {
                        lease.close();
                    }
                });
        return outcome;
    }

    private synchronized Optional<DatedCut> find(long id) {
        return Optional.ofNullable(entries.get(id))
                .filter(entry -> step - entry.neededInStep() <= RECALLABLE_STEPS)
                .map(Entry::dated);
    }

    private synchronized boolean mayBeOnItsWay(long id) {
        return id > newest.id() && id - newest.id() <= MOST_IDS_AHEAD;
    }

    /** By this node's clock alone, or one peer's jump would end the cuts of all. */
    private boolean isTooOld(DatedCut dated) {
        return dated.ageAt(scheduler.nanoTime()).compareTo(MAX_AGE) > 0;
    }

    private CutLease lease(DatedCut dated) {
        long id = dated.cut().id();
        if (isTooOld(dated)) {
            throw gone(id);
        }
        synchronized (this) {
            entries.put(id, new Entry(dated, step));
            recalled.put(id, dated);
        }
        return board.lease(dated);
    }

    private Duration ageOf(DatedCut dated) {
        return board.ageOf(dated, scheduler.nanoTime());
    }

    private CompletableFuture<Optional<DatedCut>> lookUp(long id) {
        Optional<DatedCut> known = find(id);
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known);
        }
        return ask(neighbours().filter(catalog.state()::isUp).limit(MOST_ASKED), id);
    }

    private Stream<String> neighbours() {
        return new Grid(catalog.state().nodes().keySet(), tree).neighbours(transport.self()).stream();
    }

    /** Whether the id lies among those that this node remembers, or just after them. */
    private synchronized boolean mayHaveMissed(long id) {
        return id - newest.id() <= MOST_IDS_AHEAD && entries.keySet().stream().anyMatch(known -> known < id);
    }

    /**
     * An assembler that is cut off may alone have its last cut, and answers at it before it is listed as up again. These are asked last,
     * since one that is down takes long to say nothing.
     */
    private Stream<String> othersThatMayHaveIt() {
        ClusterState state = catalog.state();
        return Stream.concat(
                        state.metadata().members().stream(),
                        neighbours().filter(node -> !state.isUp(node)).limit(MOST_ASKED))
                .distinct();
    }

    private CompletableFuture<Optional<DatedCut>> ask(Stream<String> nodes, long id) {
        long askedNanos = scheduler.nanoTime();
        CompletableFuture<Optional<DatedCut>> first = new CompletableFuture<>();
        CompletableFuture.allOf(nodes.map(node -> transport
                                .call(node, RECALL, new Question(id), PATIENCE)
                                .thenAccept(answer -> answer.cut()
                                        .ifPresent(cut -> first.complete(
                                                Optional.of(new DatedCut(cut, askedNanos - answer.ageNanos()))))))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> first.complete(Optional.empty()));
        return first;
    }

    /** Completes when this node has a cut at least as new, or has waited long enough. */
    private CompletableFuture<Void> arrivalOf(long id) {
        CompletableFuture<CutLease> next = board.acquire(new Cuts.Wanted(List.of(), id, false, MAX_AGE));
        Scheduler.Timer limit = scheduler.schedule(PATIENCE, () -> next.cancel(false));
        return next.thenAccept(CutLease::close).exceptionally(_ -> null).thenRunAsync(limit::cancel, scheduler);
    }

    private static CutlineException gone(long id) {
        return ErrorCode.CUT_DOES_NOT_COVER.error(
                "cutline.cut names cut ",
                id,
                ", which is not kept. A cut can be read for 30 s after an answer last named it, until it is ",
                MAX_AGE.toMinutes(),
                " minutes old");
    }
}
