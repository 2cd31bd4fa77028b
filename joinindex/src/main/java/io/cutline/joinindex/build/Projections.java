package io.cutline.joinindex.build;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.ChildPool;
import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A node's projections: one for each field that scans look up by, or for each origin that joins by it. Scans say which they would use,
 * and the background builds those that are asked for often, and a join index as soon as it is. Thread-safe.
 */
public final class Projections implements AutoCloseable {
    private static final int MOST_KEYS = 1024;

    /**
     * Where builds run.
     *
     * @param slow for one of {@code manyRows} or more that still serves: as tasks of the {@link CpuScheduler}, at its lowest priority
     * @param quick for the rest, which must not wait for idle cores. A node that is busy for lack of one would have none for long
     */
    public record Builders(Executor slow, Executor quick) {}

    /** One of this node's fields, and the origin whose numbers it is joined by. */
    private record Joint(SharedField field, Origin origin) {}

    private final Workshop workshop;
    private final Precedence precedence;
    private final RoomGrants grants;
    private final HeapShare heapShare;
    private final Map<SharedField, ProjectionDemand> plain = new ConcurrentHashMap<>();
    private final Map<Joint, ProjectionDemand> joined = new ConcurrentHashMap<>();

    /** One for each join index, and for each that has lately been refused. They change under this map's lock, as do the join indices. */
    private final Map<Joint, RoomClaim> claims = new ConcurrentHashMap<>();

    private final Map<Joint, KeyTranslator> learners = new ConcurrentHashMap<>();
    private final Semaphore plainBuilder = new Semaphore(1);
    private final Semaphore joinBuilder = new Semaphore(1);
    private final LongAdder scansServed = new LongAdder();
    private volatile NumberSource source;
    private volatile Optional<SavedJoins> saved = Optional.empty();
    private volatile boolean closed;

    private long learntBytes;

    /** The parameters are a {@link Workshop}'s. */
    public Projections(
            ProjectionMode mode,
            int manyRows,
            ColumnCache cache,
            ChildPool pool,
            Collection<? extends LiveShard> shards,
            Executor helper,
            Builders builders,
            LongSupplier nanoTime) {
        workshop = new Workshop(mode, manyRows, cache, pool, shards, helper, builders, nanoTime);
        precedence = new Precedence(workshop, plain.values(), joined.values(), learners.values());
        heapShare = new HeapShare(workshop, plain.values(), joined.values(), learners.values());
        grants = new RoomGrants(workshop, joined.values());
    }

    public ProjectionMode mode() {
        return workshop.mode();
    }

    /** What a projection has of a list of keys, for readers of any of the node's shards of one index. */
    public Optional<ProjectedRows> read(List<ShardReader> readers, Need need, ProjectedRows.Search search) {
        return counted(demand(readers, need).flatMap(demand -> {
            if (asks(need)) {
                demand.ask(need, List.of(), 1);
            }
            return demand.read(readers, need.fields(), search);
        }));
    }

    private Optional<ProjectedRows> counted(Optional<ProjectedRows> found) {
        found.ifPresent(_ -> scansServed.increment());
        return found;
    }

    /** How {@link #read} would most likely share its work among shards now. */
    public Scanner.Sharing sharing(List<ShardReader> readers, Need need) {
        return demand(readers, need)
                .map(demand -> demand.sharing(readers, need))
                .orElse(Scanner.Sharing.NONE);
    }

    /** A join index serves lists of its keys too. A projection that they had before serves on until it is built. */
    private Optional<ProjectionDemand> demand(List<ShardReader> readers, Need need) {
        if (isRestoring(indexOf(readers))) {
            return Optional.empty();
        }
        ProjectionDemand own = plain.get(need.key());
        Optional<ProjectionDemand> index = joinIndexBy(need.key());
        if (index.isPresent() && (own == null || own.keeper.projection().isEmpty())) {
            return index;
        }
        if (asks(need)) {
            index.ifPresent(later -> later.ask(need, List.of(), 0));
            if (own == null && plain.size() < MOST_KEYS && !closed) {
                own = plain.computeIfAbsent(
                        need.key(),
                        key -> new ProjectionDemand(
                                workshop, indexOf(readers), key, null, null, plainBuilder, precedence::evictFor));
            }
        }
        return Optional.ofNullable(own);
    }

    /** How many keys a join index by this field knows. Empty if none has been built. */
    public OptionalInt knownKeys(SharedField key) {
        return joinIndexBy(key).flatMap(demand -> demand.keeper.projection()).stream()
                .mapToInt(kept -> kept.ids().size())
                .findAny();
    }

    /** One that has been built, or that nothing is known to stand in the way of. */
    private Optional<ProjectionDemand> joinIndexBy(SharedField key) {
        ProjectionDemand pending = null;
        for (ProjectionDemand demand : joined.values()) {
            if (demand.key.equals(key) && demand.hasRows()) {
                return Optional.of(demand);
            }
            pending = demand.key.equals(key) && demand.isPending() ? demand : pending;
        }
        return Optional.ofNullable(pending);
    }

    private static UUID indexOf(List<ShardReader> readers) {
        return ((PartsReader) readers.getFirst()).source().settings().index();
    }

    private boolean asks(Need need) {
        return mode().isForced() || (mode() == ProjectionMode.AUTO && need.repaysBuilding());
    }

    /**
     * Keeps join indices in this folder from now on. Call it before any shard opens.
     *
     * @param saver runs work that may give way to queries
     */
    public void saveIn(Path folder, Executor saver) throws IOException {
        saved = Optional.of(new SavedJoins(workshop, this, folder, saver));
    }

    /** Saves, on the caller's thread, the join indices that the next start could otherwise not read. */
    public void saveUntil(long deadlineNanos) {
        saved.ifPresent(files -> files.saveUntil(deadlineNanos));
    }

    /** @param warmUp is run once it would not be wasted */
    public void opened(ShardFolder shard, Runnable warmUp) {
        saved.ifPresentOrElse(files -> files.opened(shard, warmUp), warmUp);
    }

    /** As {@link JoinIndices#areSavedOnesReady}. */
    public boolean areSavedOnesReady() {
        return saved.map(SavedJoins::areReady).orElse(true);
    }

    /** Whether the index's join indices are on their way from their files. */
    public boolean isRestoring(UUID index) {
        return saved.isPresent() && saved.get().isRestoring(index);
    }

    private boolean isCrowdedOut(UUID index, Joint joint) {
        return !heapShare.admits(index, joint.field().column(), joint.origin())
                && !mode().isForced()
                && !joined.containsKey(joint)
                && Workshop.rowsOf(workshop.shardsOf(index)) < workshop.manyRows();
    }

    private boolean mayJoin(UUID index) {
        return mode() != ProjectionMode.OFF
                && source != null
                && !closed
                && learners.size() < MOST_KEYS
                && !isRestoring(index);
    }

    /** Whether one of the index's join indices is yet to be built. */
    public boolean isPending(UUID index) {
        return joined.values().stream().anyMatch(demand -> demand.index.equals(index) && demand.isPending());
    }

    /** Whether some join index is, of those whose index and origin pass. */
    public boolean isWorthAwaiting(BiPredicate<UUID, Origin> wanted) {
        return joined.values().stream()
                .anyMatch(demand -> wanted.test(demand.index, demand.learner.origin()) && demand.isWorthAwaiting());
    }

    /** As {@link io.cutline.shard.join.Readiness#lackOfRoom}. */
    public Optional<String> lackOfRoom(UUID original, UUID copy) {
        synchronized (claims) {
            return grants.lackOfRoomForCopy(original, copy);
        }
    }

    public List<WarmHints.Join> wishes(UUID index) {
        return joined.values().stream()
                .filter(demand -> demand.index.equals(index))
                .flatMap(demand -> demand.wish().stream())
                .map(wish -> new WarmHints.Join(
                        wish.keys().stream().map(key -> withClasses(index, key)).toList(),
                        wish.read(),
                        wish.filtered()))
                .toList();
    }

    /** A set of classes names no numbers, so a twin is told of those that this node knows. */
    private WarmHints.Key withClasses(UUID index, WarmHints.Key key) {
        KeyTranslator learner = learners.get(new Joint(workshop.cache().field(index, key.column()), key.origin()));
        if (learner == null) {
            return key;
        }
        List<Extent> extents = key.extents().isEmpty()
                ? learner.current().stream()
                        .map(numbers -> numbers.known().extent())
                        .toList()
                : key.extents();
        return new WarmHints.Key(
                key.column(), key.origin(), extents, learner.follower().takeUntold());
    }

    /** As {@link io.cutline.shard.join.Readiness#prepareFor}. */
    public void prepareFor(UUID index, WarmHints.Join wish) {
        if (!mayJoin(index)) {
            return;
        }
        Function<Column, SharedField> fields = column -> workshop.cache().field(index, column);
        WarmHints.Key driving = wish.keys().getFirst();
        List<SharedField> read = wish.read().stream().map(fields).toList();
        ProjectionDemand demand = admit(
                        index, new Joint(fields.apply(driving.column()), driving.origin()), read, driving.extents())
                .orElse(null);
        if (demand == null) {
            return;
        }
        List<KeyTranslator> all = new ArrayList<>();
        for (WarmHints.Key key : wish.keys()) {
            all.add(all.isEmpty() ? demand.learner : learner(fields.apply(key.column()), key.origin()));
            all.getLast().notice(key.extents());
            key.classes().ifPresent(all.getLast().follower()::prepareFor);
        }
        demand.noteJoin();
        demand.adopt(read, wish.filtered().stream().map(fields).toList(), all.subList(1, all.size()));
    }

    /** The join index for a join. Empty if it has neither room of its own nor rows to share. */
    private Optional<ProjectionDemand> admit(
            UUID index, Joint joint, Collection<SharedField> read, List<Extent> named) {
        ProjectionDemand known = joined.get(joint);
        if (known != null && known.claim.isGranted()) {
            return Optional.of(known);
        }
        synchronized (claims) {
            if (claims.size() >= MOST_KEYS && !claims.containsKey(joint)) {
                return Optional.empty();
            }
            RoomClaim claim = claimOf(index, joint);
            claim.noteJoin();
            claim.noteSize(
                    read,
                    named.isEmpty()
                            ? -1
                            : named.stream().mapToLong(Extent::count).sum());
            if (joined.containsKey(joint)) {
                return Optional.of(joined.get(joint)).filter(demand -> !demand.isForgotten());
            }
            if (claim.mayBeWeighed()) {
                grants.weigh(claim);
            }
            if (!claim.isGranted() && ownerBy(joint.field()).isEmpty()) {
                return Optional.empty();
            }
            ProjectionDemand demand = joinIndex(claim, learner(joint.field(), joint.origin()));
            findLender(demand);
            return Optional.of(demand);
        }
    }

    private RoomClaim claimOf(UUID index, Joint joint) {
        return claims.computeIfAbsent(joint, _ -> new RoomClaim(workshop, index, joint.field(), joint.origin()));
    }

    /** A large join index by this field that has rows. */
    private Optional<ProjectionDemand> ownerBy(SharedField field) {
        return joined.values().stream()
                .filter(demand -> demand.key.equals(field) && demand.isLarge() && demand.hasRows())
                .findAny();
    }

    private void findLender(ProjectionDemand demand) {
        demand.lending.shareRowsOf(joined.values().stream()
                .filter(other -> !demand.hasRows() && !mode().isForced() && other.lending.canLendTo(demand.learner))
                .findAny()
                .orElse(null));
    }

    public List<ProjectionState> states() {
        return Stream.concat(
                        demands()
                                .map(demand -> demand.state(saved.map(files -> files.bytesOf(demand.index))
                                        .orElse(0L))),
                        claims.entrySet().stream()
                                .filter(claim -> !joined.containsKey(claim.getKey())
                                        && claim.getValue().refusal().isPresent())
                                .map(claim -> claim.getValue().state()))
                .toList();
    }

    /** Those that are saved, which the ones of nested tables are not. */
    List<ProjectionDemand> joinIndicesOf(UUID index) {
        return joined.values().stream()
                .filter(demand ->
                        demand.index.equals(index) && !demand.key.column().isNested())
                .toList();
    }

    public void learnFrom(NumberSource numbers) {
        source = numbers;
    }

    /**
     * A join's sets, as this node has learnt them.
     *
     * @param choice present if its members are given as classes
     */
    public record Learnt(KeyTranslator learner, List<LearntNumbers> numbers, Optional<ClassChoice> choice) {}

    /**
     * Asks for a join index, and learns the joins' numbers. Empty unless it is there and they are all known.
     *
     * @param keys each join's field
     */
    public Optional<List<Learnt>> prepare(
            List<ShardReader> readers, Need need, List<IndexJoin> joins, List<SharedField> keys) {
        if (!mayJoin(indexOf(readers))
                || isCrowdedOut(
                        indexOf(readers),
                        new Joint(keys.getFirst(), joins.getFirst().origin()))) {
            return Optional.empty();
        }
        List<List<Extent>> extents = joins.stream()
                .map(join -> join.sets().stream().map(NumberSet::extent).toList())
                .toList();
        ProjectionDemand demand = admit(
                        indexOf(readers),
                        new Joint(keys.getFirst(), joins.getFirst().origin()),
                        need.fields(),
                        extents.getFirst())
                .orElse(null);
        if (demand == null) {
            return Optional.empty();
        }
        List<KeyTranslator> all = IntStream.range(0, joins.size())
                .mapToObj(i -> i == 0
                        ? demand.learner
                        : learner(keys.get(i), joins.get(i).origin()))
                .toList();
        for (int i = 0; i < joins.size(); i++) {
            joins.get(i).classes().ifPresent(all.get(i).follower()::notice);
        }
        demand.ask(need, all.subList(1, all.size()), 1);
        ProjectionDemand owner = demand.lending.owner();
        if (!owner.equals(demand) && !demand.claim.isGranted()) {
            owner.ask(need, all.subList(1, all.size()), 1);
        }
        for (int i = 0; i < joins.size(); i++) {
            KeyTranslator learner = all.get(i);
            joins.get(i).sets().forEach(set -> set.newest().ifPresent(learner::overhear));
        }
        demand.noteNamed(all, extents);
        List<List<LearntNumbers>> numbers = IntStream.range(0, joins.size())
                .mapToObj(i -> all.get(i).notice(extents.get(i)))
                .toList();
        if (!mode().isForced()
                && owner.keeper
                        .projection()
                        .flatMap(kept -> kept.columnsFor(readers, need.fields()))
                        .isEmpty()) {
            workshop.helper().execute(demand.claim.isGranted() ? demand.work::schedule : owner.work::schedule);
            return Optional.empty();
        }
        List<Learnt> learnt = new ArrayList<>();
        for (IndexJoin join : joins) {
            int at = learnt.size();
            KeyTranslator learner = all.get(at);
            Optional<ClassChoice> choice =
                    join.classes().flatMap(set -> learner.follower().choose(set, mode().isForced()));
            if (choice.isPresent() != join.classes().isPresent()
                    || !learner.await(numbers.get(at), extents.get(at), mode().isForced())) {
                return Optional.empty();
            }
            learnt.add(new Learnt(learner, numbers.get(at), choice));
        }
        return Optional.of(learnt);
    }

    /** A new one gives keys the ids that a large join index has for them, so that it can share those rows. */
    private KeyTranslator learner(SharedField field, Origin origin) {
        return learner(
                field,
                origin,
                () -> ownerBy(field)
                        .map(owner -> owner.learner.ids())
                        .filter(ids -> ids.dictionary() == null)
                        .orElseGet(() -> new KeyIds(field, workshop.cache())));
    }

    KeyTranslator learner(SharedField field, Origin origin, Supplier<KeyIds> ids) {
        return learners.computeIfAbsent(
                new Joint(field, origin),
                _ -> new KeyTranslator(origin, field, ids.get(), () -> source, workshop, precedence::makeRoomFor));
    }

    /** For one that was saved, and so had its room. */
    ProjectionDemand joinIndex(UUID index, KeyTranslator learner) {
        synchronized (claims) {
            RoomClaim claim = claimOf(index, new Joint(learner.field(), learner.origin()));
            claim.noteJoin();
            claim.grant(RoomClaim.Grant.BEFORE_COLUMNS);
            return joinIndex(claim, learner);
        }
    }

    private ProjectionDemand joinIndex(RoomClaim claim, KeyTranslator learner) {
        return joined.computeIfAbsent(
                new Joint(claim.key, claim.origin),
                _ -> new ProjectionDemand(
                        workshop, claim.index, claim.key, learner, claim, joinBuilder, precedence::evictFor));
    }

    /** What the join index that follows this learner has. */
    public Optional<ProjectedRows> read(
            KeyTranslator learner, List<ShardReader> readers, Need need, ProjectedRows.Search search) {
        return counted(Optional.ofNullable(joined.get(new Joint(learner.field(), learner.origin())))
                .filter(demand -> demand.learner.equals(learner))
                .flatMap(demand -> demand.read(readers, need.fields(), search)));
    }

    /** Says that a scan of that join index sorts by this field, and so compares it with a bound. */
    public void noteSort(KeyTranslator learner, SharedField field) {
        Optional.ofNullable(joined.get(new Joint(learner.field(), learner.origin())))
                .ifPresent(demand -> demand.wanted.ask(List.of(), List.of(field), List.of()));
    }

    /** As {@link JoinIndices#locate}. */
    public Optional<List<NumberSet>> locate(Origin origin, Vector keys) {
        return joined.values().stream()
                .filter(demand -> demand.learner.origin().equals(origin))
                .filter(demand -> demand.lending.owner().hasRows())
                .flatMap(demand ->
                        demand.keeper.numbers().locate(() -> findOnIdleCores(keys, demand.learner.ids())).stream())
                .findFirst();
    }

    private static int[] findOnIdleCores(Vector keys, KeyIds ids) {
        int[] found = new int[keys.size()];
        CpuScheduler.forEach(Math.ceilDiv(found.length, Batch.TARGET_ROWS), piece -> {
            int from = piece * Batch.TARGET_ROWS;
            int[] some = ids.find(keys.slice(from, Math.min(found.length, from + Batch.TARGET_ROWS)));
            System.arraycopy(some, 0, found, from, some.length);
        });
        return found;
    }

    /** As {@link JoinIndices#notice}. */
    public void notice(Origin origin, List<Extent> extents) {
        learners.values().stream()
                .filter(learner -> learner.origin().equals(origin))
                .forEach(learner -> learner.notice(extents));
    }

    private Stream<ProjectionDemand> demands() {
        return Stream.concat(plain.values().stream(), joined.values().stream());
    }

    public long offHeapBytes() {
        return workshop.pool().usedBytes();
    }

    public long scansServed() {
        return scansServed.sum();
    }

    /** Follows, drops, and starts builds. About once a second, on one thread at a time. */
    public void maintain() {
        Set<KeyTranslator> needed = joined.values().stream()
                .flatMap(demand -> Stream.concat(Stream.of(demand.learner), demand.wanted.links().stream()))
                .collect(Collectors.toSet());
        learners.values().removeIf(learner -> isOrphan(learner) || !learner.maintain(needed.contains(learner)));
        if (source != null) {
            learners.values().forEach(learner -> learner.follower().maintain());
        }
        learners.values().stream()
                .collect(Collectors.groupingBy(
                        KeyTranslator::field, Collectors.summingLong(KeyTranslator::numbersInUse)))
                .forEach((field, numbers) -> field.learntAt(workshop.tick(), numbers));
        for (ProjectionDemand demand : joined.values()) {
            demand.wanted.keepLinks(learners.values());
            ProjectionDemand earlier = plain.get(demand.key);
            if (!learners.containsValue(demand.learner)) {
                demand.forget();
            } else if (earlier != null
                    && joinIndexBy(demand.key).isPresent()
                    && (earlier.keeper.projection().isEmpty() || demand.keeper.serves())) {
                earlier.forget();
            }
        }
        heapShare.enforce();
        precedence.maintain();
        maintainClaims();
        joined.values().removeIf(demand -> !demand.maintain());
        plain.values().removeIf(demand -> !demand.maintain());
        chargeLearners();
        saved.ifPresent(SavedJoins::maintain);
    }

    private void maintainClaims() {
        synchronized (claims) {
            for (ProjectionDemand demand : joined.values()) {
                findLender(demand);
                demand.reviewGrant(grants);
                demand.lending.inheritIfDue();
            }
            claims.entrySet()
                    .removeIf(claim -> !joined.containsKey(claim.getKey())
                            && (claim.getValue().idleTicks() > ProjectionDemand.TICKS_UNTIL_IDLE
                                    || workshop.shardsOf(claim.getValue().index).isEmpty()
                                    || isDeleted(claim.getValue().origin)));
        }
    }

    private boolean isOrphan(KeyTranslator learner) {
        ProjectionDemand demand = joined.get(new Joint(learner.field(), learner.origin()));
        return isDeleted(learner.origin()) && (demand == null || !demand.lending.outlivesOrigin(isShared(demand)));
    }

    private boolean isShared(ProjectionDemand owner) {
        return joined.values().stream()
                .anyMatch(other -> !other.equals(owner) && other.lending.owner().equals(owner));
    }

    private boolean isDeleted(Origin origin) {
        return source != null && source.isDeleted(origin);
    }

    private synchronized void chargeLearners() {
        long bytes = closed
                ? 0
                : learners.values().stream().mapToLong(KeyTranslator::heapBytes).sum()
                        + learners.values().stream()
                                .map(KeyTranslator::ids)
                                .distinct()
                                .mapToLong(KeyIds::heapBytes)
                                .sum();
        workshop.cache().chargeProjections(bytes - learntBytes);
        learntBytes = bytes;
    }

    /** Frees each projection as soon as no scan is reading it. */
    @Override
    public void close() {
        closed = true;
        demands().forEach(ProjectionDemand::forget);
        saved.ifPresent(SavedJoins::close);
        // Restoring may have made more.
        demands().forEach(ProjectionDemand::forget);
        chargeLearners();
    }
}
