package io.cutline.cut;

import com.google.common.collect.Comparators;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.CutIds;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The cuts that have reached this node, the queries that wait for one, and the leases on those in use. Thread-safe. */
final class CutBoard implements Cuts {
    /** Longer than a failover of both a shard and the assembler. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(12);
    /** A group that has been silent this long, and has no majority up, is lost. A query waits for it only briefly. */
    private static final Duration LOST_AFTER = Duration.ofSeconds(6);

    /** With a majority up it may still be electing a leader, as a new group on busy nodes can be. */
    private static final Duration STUCK_AFTER = Duration.ofMillis(9500);

    private static final Duration MAX_WAIT_FOR_LOST = Duration.ofSeconds(1);
    /** Cuts stop for less than this in a failover, so a node whose newest is older has been paused or cut off. */
    private static final Duration OUT_OF_TOUCH_AFTER = Duration.ofMillis(4500);
    /** Time to connect again, and for one round of the assembler. */
    private static final Duration MAX_WAIT_FOR_FRESHER = Duration.ofSeconds(2);
    /** No history is kept for an older cut that nobody holds, whatever staleness a query would accept. */
    private static final Duration MAX_AGE = Duration.ofMinutes(10);

    private static final long MOST_OVERTAKEN = 1000;

    record Waiter(Wanted wanted, long sinceNanos, CompletableFuture<CutLease> lease) {}

    private final Scheduler scheduler;
    private final MetadataView catalog;

    /** By id. An older cut stays only while no newer one covers all that it does. */
    private final NavigableMap<Long, DatedCut> cuts = new TreeMap<>();

    /** For each history, by its block of ids, the last that reached this node. */
    private final Map<Long, Long> lastIds = new HashMap<>();

    /** By index, the cut that has the writes of its last refresh. An older one may still be the newest that covers another index too. */
    private final Map<UUID, Long> refreshedIds = new HashMap<>();

    private long newestRefreshedId = Long.MIN_VALUE;

    private final Set<Lease> leases = new LinkedHashSet<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile Map<UUID, Long> silentGroupMillis = Map.of();
    private volatile Map<UUID, Integer> lostEpochs = Map.of();

    CutBoard(Scheduler scheduler, MetadataView catalog) {
        this.scheduler = scheduler;
        this.catalog = catalog;
    }

    @Override
    public synchronized CompletableFuture<CutLease> acquire(Wanted wanted) {
        Waiter waiter = new Waiter(wanted, scheduler.nanoTime(), new CompletableFuture<>());
        find(waiter)
                .ifPresentOrElse(
                        found -> waiter.lease().complete(new Lease(found, wanted.maxStaleness())),
                        () -> waiters.add(waiter));
        return waiter.lease();
    }

    Optional<DatedCut> find(Waiter waiter) {
        Wanted wanted = waiter.wanted();
        return newestCovering(wanted.indices())
                .filter(_ -> withLostWrites(wanted.indices()).isEmpty())
                .filter(found -> isNewEnough(found.cut(), wanted.leastId()))
                .filter(found -> refreshedAfter(found.cut(), wanted.indices()).isEmpty())
                .filter(found -> found.cut().metadataVersion() >= wanted.leastVersion())
                .filter(found -> !wanted.latest() || found.beforeNanos() > waiter.sinceNanos())
                .filter(found -> found.beforeNanos() > waiter.sinceNanos()
                        || ageOf(found, scheduler.nanoTime()).compareTo(wanted.maxStaleness()) <= 0)
                .filter(_ -> !expectsFresher(waiter))
                .map(this::withoutRefreshed);
    }

    /** A transaction may go on to read any index of its cut. */
    private DatedCut withoutRefreshed(DatedCut found) {
        Cut cut = found.cut();
        return cut.id() >= newestRefreshedId
                ? found
                : new DatedCut(cut.without(index -> isRefreshedAfter(cut, index)), found.beforeNanos());
    }

    synchronized void noteRefreshed(Map<UUID, Long> leastIds) {
        leastIds.forEach((index, id) -> {
            refreshedIds.merge(index, id, Math::max);
            newestRefreshedId = Math.max(newestRefreshedId, id);
        });
    }

    private Optional<IndexInfo> refreshedAfter(Cut cut, List<IndexInfo> indices) {
        for (IndexInfo index : indices) {
            if (isRefreshedAfter(cut, index.uuid())) {
                return Optional.of(index);
            }
        }
        return Optional.empty();
    }

    private boolean isRefreshedAfter(Cut cut, UUID index) {
        Long leastId = refreshedIds.get(index);
        return leastId != null && cut.id() < leastId && cut.sharesHistoryWith(leastId);
    }

    private boolean isNewEnough(Cut cut, long leastId) {
        return cut.id() >= leastId && isComparable(cut, leastId);
    }

    /** A node keeps its cuts only into a history that drops nothing of its own, so its connections need not start again. */
    private boolean isComparable(Cut cut, long id) {
        return cut.sharesHistoryWith(id) || id <= lastIds.getOrDefault(CutIds.blockOf(id), 0L);
    }

    /** Whether the id is of another history of the metadata, so that no cut of this one will ever be known to contain it. */
    private boolean isForeign(long id) {
        long ownBlock = catalog.state().history().lastLoss().cutIds();
        return !cuts.isEmpty()
                && CutIds.blockOf(cuts.lastKey()) == ownBlock
                && !isComparable(cuts.lastEntry().getValue().cut(), id);
    }

    /**
     * Other nodes may have dropped the last cut that this one heard of, and the next is likely on its way. That is not so
     * if the assembler says that it has none to give.
     */
    private boolean expectsFresher(Waiter waiter) {
        long now = scheduler.nanoTime();
        return now - waiter.sinceNanos() < MAX_WAIT_FOR_FRESHER.toNanos()
                && ageOf(cuts.lastEntry().getValue(), now).compareTo(OUT_OF_TOUCH_AFTER) > 0
                && !hasLostGroup(waiter.wanted(), _ -> OUT_OF_TOUCH_AFTER.dividedBy(2));
    }

    Duration ageOf(DatedCut dated, long nowNanos) {
        return dated.ageAt(nowNanos).plusNanos(catalog.otherClocks().lostNanosSince(dated.beforeNanos()));
    }

    synchronized Optional<DatedCut> newestCovering(List<IndexInfo> indices) {
        for (DatedCut dated : cuts.sequencedValues().reversed()) {
            if (indices.stream().allMatch(dated.cut()::covers)) {
                return Optional.of(dated);
            }
        }
        return Optional.empty();
    }

    synchronized Optional<long[]> newestSeqNos(IndexInfo index) {
        List<IndexInfo> only = List.of(index);
        return newestCovering(only)
                .filter(_ -> withLostWrites(only).isEmpty())
                .map(newest -> newest.cut().seqNos(index));
    }

    synchronized void add(DatedCut arrived) {
        // A relay that has just taken over has only old readings. But what was before an earlier cut was before this
        // one,
        // and this one may have come already, by the old route.
        long beforeNanos = cuts.headMap(arrived.cut().id(), true).values().stream()
                .mapToLong(DatedCut::beforeNanos)
                .reduce(arrived.beforeNanos(), Math::max);
        cuts.put(arrived.cut().id(), new DatedCut(arrived.cut(), beforeNanos));
        lastIds.merge(CutIds.blockOf(arrived.cut().id()), arrived.cut().id(), Math::max);
        Collection<IndexInfo> indices = catalog.state().indices().values();
        for (DatedCut dated : List.copyOf(cuts.headMap(cuts.lastKey()).values())) {
            if (newestCovering(indices.stream().filter(dated.cut()::covers).toList())
                            .orElseThrow()
                            .cut()
                            .id()
                    > dated.cut().id()) {
                cuts.remove(dated.cut().id());
            }
        }
        // A relay may bring a cut late, but not by so many.
        refreshedIds.values().removeIf(id -> id + MOST_OVERTAKEN < cuts.firstKey());
        review();
    }

    void noteTroubles(CutCalls.Troubles troubles) {
        silentGroupMillis = troubles.silentGroupMillis();
        lostEpochs = troubles.lostEpochs();
    }

    /** Not even an old cut of such an index can be read, as its numbers may by now name other writes. */
    private Optional<IndexInfo> withLostWrites(List<IndexInfo> indices) {
        for (IndexInfo index : indices) {
            if (hasLostWrites(index.uuid(), index.epoch())) {
                return Optional.of(index);
            }
        }
        return Optional.empty();
    }

    boolean hasLostWrites(UUID index, int epoch) {
        return lostEpochs.getOrDefault(index, -1) == epoch;
    }

    /** Serves the waiting queries that can be served, and fails those that have waited long enough. */
    synchronized void review() {
        long now = scheduler.nanoTime();
        cuts.values().removeIf(dated -> dated.ageAt(now).compareTo(MAX_AGE) > 0);
        List<Waiter> waiting = List.copyOf(waiters);
        waiters.clear();
        for (Waiter waiter : waiting) {
            Optional<DatedCut> found = find(waiter);
            Optional<IndexInfo> damaged = withLostWrites(waiter.wanted().indices());
            Optional<IndexInfo> deleted = deletedAmong(waiter.wanted().indices());
            Optional<IndexInfo> restoring = restoringAmong(waiter.wanted().indices());
            if (found.isPresent()) {
                Lease lease = new Lease(found.get(), waiter.wanted().maxStaleness());
                if (!waiter.lease().complete(lease)) {
                    lease.close();
                }
            } else if (isForeign(waiter.wanted().leastId())) {
                waiter.lease().completeExceptionally(foreign(waiter.wanted().leastId()));
            } else if (deleted.isPresent()) {
                waiter.lease()
                        .completeExceptionally(ErrorCode.CUT_UNAVAILABLE.error(
                                "index [", deleted.get().name(), "] was deleted"));
            } else if (restoring.isPresent()) {
                waiter.lease().completeExceptionally(restoring.get().notOpen());
            } else if (damaged.isPresent()) {
                waiter.lease().completeExceptionally(lossIn(damaged.get()));
            } else if (now - waiter.sinceNanos() > patienceFor(waiter.wanted()).toNanos()) {
                waiter.lease().completeExceptionally(refusal(waiter.wanted(), now));
            } else if (!waiter.lease().isDone()) {
                waiters.add(waiter);
            }
        }
    }

    private Optional<IndexInfo> restoringAmong(List<IndexInfo> indices) {
        return indices.stream()
                .flatMap(index -> catalog.state().index(index.name()).stream())
                .filter(index -> index.restoring().isPresent())
                .findFirst();
    }

    private Optional<IndexInfo> deletedAmong(List<IndexInfo> indices) {
        return indices.stream()
                .filter(index -> catalog.state().current(index).isEmpty())
                .findFirst();
    }

    private Duration patienceFor(Wanted wanted) {
        return hasLostGroup(wanted, group -> hasMajorityUp(group) ? STUCK_AFTER : LOST_AFTER)
                ? MAX_WAIT_FOR_LOST
                : MAX_WAIT;
    }

    private boolean hasMajorityUp(GroupInfo group) {
        return 2 * group.members().stream().filter(catalog.state()::isUp).count()
                > group.members().size();
    }

    private boolean hasLostGroup(Wanted wanted, Function<GroupInfo, Duration> silence) {
        return wanted.indices().stream()
                .flatMap(index -> index.groups().stream())
                .anyMatch(group -> silentGroupMillis.getOrDefault(group.id(), 0L)
                        > silence.apply(group).toMillis());
    }

    private CutlineException refusal(Wanted wanted, long now) {
        String problem = newestCovering(wanted.indices())
                .map(newest -> "the newest cut, %d, is %d ms old, and %s"
                        .formatted(newest.cut().id(), ageOf(newest, now).toMillis(), shortfall(newest, wanted)))
                .orElse("no cut covers the query's indices");
        return ErrorCode.CUT_UNAVAILABLE.error(
                problem, silence(wanted.indices(), now).map(why -> "; " + why).orElse(""));
    }

    @Override
    public synchronized Standing standingOf(IndexInfo index) {
        long now = scheduler.nanoTime();
        List<IndexInfo> only = List.of(index);
        return new Standing(
                newestCovering(only)
                        .map(newest ->
                                new Age(newest.cut().id(), ageOf(newest, now).toMillis())),
                withLostWrites(only).map(lost -> lossIn(lost).getMessage()).or(() -> silence(only, now)));
    }

    private Optional<String> silence(List<IndexInfo> indices, long now) {
        List<String> atFault = new ArrayList<>();
        for (IndexInfo index : indices) {
            index.groups().stream()
                    .filter(group -> isAtFault(group, now))
                    .forEach(group -> atFault.add(shardNames(index, group)));
        }
        return atFault.isEmpty()
                ? Optional.empty()
                : Optional.of("no leader vouches for shards " + String.join(", ", atFault));
    }

    private static CutlineException lossIn(IndexInfo index) {
        return ErrorCode.CUT_UNAVAILABLE.error(index.describeLoss());
    }

    private static CutlineException foreign(long id) {
        return ErrorCode.CUT_UNAVAILABLE.error(
                "cutline.min_cut names cut ",
                id,
                ", which is not in this history of the metadata, as after accept-metadata-loss. Use cutline.freshness = latest instead");
    }

    private String shortfall(DatedCut newest, Wanted wanted) {
        Optional<IndexInfo> refreshed = refreshedAfter(newest.cut(), wanted.indices());
        if (refreshed.isPresent()) {
            return "index [" + refreshed.get().name() + "] has been refreshed since";
        }
        if (newest.cut().id() < wanted.leastId()) {
            return "cutline.min_cut or an earlier statement needs cut " + wanted.leastId();
        }
        if (newest.cut().metadataVersion() < wanted.leastVersion()) {
            return "an alias of the query has changed since, or an index has been reshaped";
        }
        return wanted.latest()
                ? "cutline.freshness is latest"
                : "cutline.max_staleness is " + wanted.maxStaleness().toMillis() + " ms";
    }

    /** With no word from an assembler, this node knows of no leader for any shard. */
    private boolean isAtFault(GroupInfo group, long now) {
        boolean noAssembler = silentGroupMillis.isEmpty()
                && (cuts.isEmpty() || ageOf(cuts.lastEntry().getValue(), now).compareTo(LOST_AFTER) > 0);
        return noAssembler || silentGroupMillis.containsKey(group.id());
    }

    private static String shardNames(IndexInfo index, GroupInfo group) {
        String last = group.shardCount() == 1 ? "" : "-" + (group.firstShard() + group.shardCount() - 1);
        return index.name() + "[" + group.firstShard() + last + "]";
    }

    synchronized CutLease lease(DatedCut dated) {
        return new Lease(dated, ChronoUnit.FOREVER.getDuration());
    }

    /** The cuts that a query may still be given, oldest first. */
    synchronized List<DatedCut> onOffer() {
        return List.copyOf(cuts.values());
    }

    /** The cuts that queries hold, oldest first. */
    synchronized List<DatedCut> inUse() {
        return leases.stream()
                .map(lease -> lease.dated)
                .sorted(Comparator.comparingLong(dated -> dated.cut().id()))
                .toList();
    }

    private final class Lease implements CutLease {
        private final DatedCut dated;
        private final long grantedMillis;
        private final long lostWhenGrantedNanos;

        /** @param mostStale the cut was no older than this when it was tested, or is from after its query began */
        Lease(DatedCut dated, Duration mostStale) {
            this.dated = dated;
            lostWhenGrantedNanos = lostNanos();
            grantedMillis = Comparators.min(Duration.ofMillis(ageMillis()), mostStale)
                    .plusNanos(999_999)
                    .toMillis();
            leases.add(this);
        }

        private long lostNanos() {
            return catalog.otherClocks().lostNanosSince(dated.beforeNanos());
        }

        @Override
        public OptionalLong grantedAgeMillis() {
            return OptionalLong.of(
                    grantedMillis + Math.ceilDiv(Math.max(0, lostNanos() - lostWhenGrantedNanos), 1_000_000));
        }

        @Override
        public Cut cut() {
            return dated.cut();
        }

        @Override
        public long ageMillis() {
            return ageOf(dated, scheduler.nanoTime()).toMillis() + 1;
        }

        @Override
        public void close() {
            synchronized (CutBoard.this) {
                leases.remove(this);
            }
        }
    }
}
