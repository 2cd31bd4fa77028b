package io.cutline.joinindex.classes;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.joinindex.slab.ClassChoice;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.join.ClassDemand;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.Extent;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one origin's classes, by the columns that its sets have, and says which members a set stands for. Thread-safe. */
public final class ClassFollower {
    private static final Logger LOG = LoggerFactory.getLogger(ClassFollower.class);

    private static final Duration MOST_WAIT = Duration.ofSeconds(1);

    /** The classes of so many writes take long to load, and have rows laid out by them. So their columns are not chosen by one set. */
    private static final long MANY_WRITES = 1_000_000;

    /** The first load of a large origin takes a minute, in which sets may have asked for more columns. And one may fail. */
    private static final int MOST_FIRST_LOADS = 3;

    private static final int LEAST_TICKS_BETWEEN_LOADS = 2;
    private static final int MOST_TICKS_BETWEEN_LOADS = 120;

    /** A table that has been replaced is kept until no layout has used it for so long. */
    private static final int TICKS_OF_REPLACED = 10;

    /** After a start, it waits so long for a cut at which to load the classes that it had. */
    private static final int TICKS_TO_RESUME = 60;

    /** What it needs of its node. */
    public interface Host {
        ClassSource source();

        KeyIds ids();

        /** Waits until it knows the keys of these numbers. Empty if it cannot learn them. */
        Optional<List<LearntNumbers>> learn(List<Extent> extents);

        /** Whether it is still learning the first keys of some shard. */
        boolean isLearningFirstKeys();

        /** In about seconds. */
        long tick();

        /** Runs work that blocks. */
        Executor background();
    }

    private final Origin origin;
    private final Host host;
    private final ColumnDemand demand = new ColumnDemand();

    /** Null until a table has been loaded. */
    private volatile TablePoller current;

    /** The one before, by which rows are listed until they are by the current. Null unless joins have just used it. */
    private volatile TablePoller replaced;

    private volatile long replacedUsedAtTick;

    /** What it followed before its node started. Null once it has any classes, or has given those up. */
    private volatile ClassSource.Subject resumed;

    private long resumedAtTick;

    /** The latest that has been heard of since the last load began, if any has. A load needs recent sequence numbers. */
    private ClassDemand.Point newest;

    /** What this node's own joins have asked for since its twins were last told. */
    private final Map<List<Column>, ClassDemand.Shape> untold = new HashMap<>();

    private ClassDemand.Point untoldPoint;

    /** Ends with the load that is under way. Null while there is none. */
    private CompletableFuture<Void> loading;

    private long nextLoadTick;
    private int ticksBetweenLoads = LEAST_TICKS_BETWEEN_LOADS;

    /** How many more loads may end before rows are laid out by whatever it has. At 0 it has started. */
    private int firstLoadsLeft = MOST_FIRST_LOADS;

    public ClassFollower(Origin origin, Host host) {
        this.origin = origin;
        this.host = host;
    }

    /** Those that rows should lie by. */
    public Optional<KeyClasses> classes() {
        return Optional.ofNullable(current).map(TablePoller::table);
    }

    /** What it follows, or is about to follow again. */
    public Optional<ClassSource.Subject> subject() {
        return Optional.ofNullable(current)
                .map(poller -> poller.table().subject())
                .or(() -> Optional.ofNullable(resumed));
    }

    /** Has it load these classes without waiting for sets. The first few would ask for only some of the columns that rows lie by. */
    public synchronized void resume(int history, List<Column> columns) {
        resumed = new ClassSource.Subject(origin, history, columns);
        resumedAtTick = host.tick();
    }

    /** Whether the classes that rows should first lie by are about to come. */
    public synchronized boolean isStarting() {
        return firstLoadsLeft > 0
                && (loading != null
                        || resumed != null
                        || isLoadWanted()
                        || (current == null && host.tick() < nextLoadTick));
    }

    private boolean isLoadWanted() {
        return newest != null && wantedColumns().isPresent();
    }

    /** Counts a set toward the choice of columns, and sets about being able to serve such. */
    public synchronized void notice(ClassSet set) {
        ClassDemand asked = ClassDemand.of(set);
        prepareFor(asked);
        untoldPoint = untoldPoint == null ? asked.newest() : untoldPoint.later(asked.newest());
        if (untold.size() < ColumnDemand.MOST_SHAPES) {
            asked.shapes().forEach(shape -> untold.merge(shape.columns(), shape, ClassDemand.Shape::plus));
        }
    }

    /** The same for the sets of a node that this one may have to stand in for. */
    public synchronized void prepareFor(ClassDemand asked) {
        asked.shapes().forEach(demand::add);
        ClassDemand.Point point = asked.newest();
        newest = newest == null ? point : newest.later(point);
        noteCut(replaced, point);
        noteCut(current, point);
        if (current == null && point.writes() < MANY_WRITES) {
            loadIfDue();
        }
    }

    private static void noteCut(TablePoller poller, ClassDemand.Point point) {
        if (poller != null && poller.table().subject().history() == point.history()) {
            poller.noteCut(point.cutSeqNos());
        }
    }

    /** What the sets that it has noticed since the last call have asked for, if there were any. */
    public synchronized Optional<ClassDemand> takeUntold() {
        Optional<ClassDemand> told =
                Optional.ofNullable(untoldPoint).map(point -> new ClassDemand(point, List.copyOf(untold.values())));
        untold.clear();
        untoldPoint = null;
        return told;
    }

    /**
     * The members of a set that it has noticed. It may wait briefly, without a core, to hear of changes. Empty if it lacks a column, or
     * cannot show the classes as of the set's bases.
     *
     * @param patient whether to load whatever the set needs, and wait however long that takes
     */
    public Optional<ClassChoice> choose(ClassSet set, boolean patient) {
        if (patient) {
            loadFor(set);
        }
        TablePoller older = replaced;
        Optional<ClassChoice> choice = choose(current, set, patient);
        return choose(older, set, false)
                .<ClassChoice>map(
                        byOlder -> new ChoiceInTransition(byOlder, choice, () -> replacedUsedAtTick = host.tick()))
                .or(() -> choice);
    }

    private static Optional<ClassChoice> choose(TablePoller poller, ClassSet set, boolean patient) {
        if (!serves(poller, set)) {
            return Optional.empty();
        }
        try {
            return awaitBases(poller, set, patient) ? Optional.of(poller.table().choose(set)) : Optional.empty();
        } catch (NoRoomException _) {
            return Optional.empty();
        }
    }

    private static boolean serves(TablePoller poller, ClassSet set) {
        return poller != null
                && !poller.table().isBroken()
                && poller.table().subject().history() == set.history()
                && poller.table().columns().containsAll(set.classes().columns());
    }

    /** The first round may have begun before the set's cut was noted. */
    private static boolean awaitBases(TablePoller poller, ClassSet set, boolean patient) {
        long deadline = System.nanoTime() + MOST_WAIT.toNanos();
        for (int round = 0; round < 2 && !poller.table().hasReached(set.baseSeqNos()); round++) {
            poller.noteCut(set.cutSeqNos());
            CompletableFuture<Void> polled = poller.poll();
            long nanosLeft = deadline - System.nanoTime();
            CpuScheduler.await(
                    patient ? polled : polled.copy().completeOnTimeout(null, nanosLeft, TimeUnit.NANOSECONDS));
        }
        boolean reached = poller.table().hasReached(set.baseSeqNos());
        if (!reached) {
            poller.noteLate();
        }
        return reached;
    }

    /** Whether it has just declined a set only for changes that are on their way. To join by numbers instead would hold those up. */
    public boolean isCatchingUp() {
        TablePoller poller = current;
        return poller != null && poller.isCatchingUp();
    }

    /** The first load may be another set's. */
    private void loadFor(ClassSet set) {
        for (int load = 0; load < 2; load++) {
            beginLoadFor(set).ifPresent(CpuScheduler::await);
        }
    }

    private synchronized Optional<CompletableFuture<Void>> beginLoadFor(ClassSet set) {
        List<Column> needed = set.classes().columns();
        if ((serves(current, set) && !current.hasJustFailed()) || (loading == null && !demand.fit(needed))) {
            return Optional.empty();
        }
        if (loading != null) {
            return Optional.of(loading);
        }
        List<Column> next = demand.after(currentColumns());
        return Optional.of(
                beginLoad(ClassDemand.of(set).newest(), next.containsAll(needed) ? next : demand.extended(needed)));
    }

    private List<Column> currentColumns() {
        return current == null ? List.of() : current.table().columns();
    }

    /** About once a second. */
    public void maintain() {
        pollers()
                .forEach(poller ->
                        poller.maintain(host.source().newestCut(poller.table().subject())));
        maintainChoice(
                Optional.ofNullable(resumed).flatMap(subject -> host.source().newestCut(subject)));
    }

    /** @param cutToResume of the history that it followed before */
    private synchronized void maintainChoice(Optional<long[]> cutToResume) {
        demand.advance();
        if (loading == null && (firstLoadsLeft == 0 || host.tick() - resumedAtTick > TICKS_TO_RESUME)) {
            resumed = null;
        }
        if (resumed != null && loading == null && host.tick() >= nextLoadTick) {
            cutToResume.ifPresent(cut -> {
                var _ = beginLoad(new ClassDemand.Point(resumed.history(), cut, cut), resumed.columns());
            });
        }
        if (current != null && current.table().isBroken()) {
            current = null;
            noteFailure();
        }
        if (replaced != null && (replaced.hasJustFailed() || host.tick() - replacedUsedAtTick > TICKS_OF_REPLACED)) {
            replaced = null;
        }
        if (!host.isLearningFirstKeys()) {
            loadIfDue();
        }
    }

    private void loadIfDue() {
        if (loading == null && newest != null && host.tick() >= nextLoadTick) {
            wantedColumns().ifPresent(columns -> {
                var _ = beginLoad(newest, columns);
            });
        }
    }

    /** Empty if the table is as good as a new one would be. */
    private Optional<List<Column>> wantedColumns() {
        List<Column> columns = demand.after(firstLoadsLeft > 0 ? List.of() : currentColumns());
        boolean isGood = current != null
                && columns.equals(currentColumns())
                && current.table().subject().history() >= newest.history()
                && !current.isStuck();
        return isGood || !demand.isServedBy(columns) ? Optional.empty() : Optional.of(columns);
    }

    private CompletableFuture<Void> beginLoad(ClassDemand.Point from, List<Column> columns) {
        CompletableFuture<Void> begun = new CompletableFuture<>();
        loading = begun;
        newest = null;
        var subject = new ClassSource.Subject(origin, from.history(), columns);
        host.background().execute(() -> load(subject, from.baseSeqNos(), begun));
        return begun;
    }

    private void load(ClassSource.Subject subject, long[] seqNos, CompletableFuture<Void> ended) {
        Optional<ClassTable> table = Optional.empty();
        try {
            table = new TableLoad(subject, host).run(seqNos);
        } catch (NoRoomException _) {
            LOG.debug("There is no room for the classes of {}", subject);
        } catch (RuntimeException e) {
            LOG.warn("Could not load the classes of {}", subject, e);
        } finally {
            finishLoad(table);
            ended.complete(null);
        }
    }

    private synchronized void finishLoad(Optional<ClassTable> table) {
        loading = null;
        firstLoadsLeft = Math.max(0, firstLoadsLeft - 1);
        if (table.isEmpty()) {
            demand.forgetBeyond(currentColumns());
            noteFailure();
            return;
        }
        // One that has found its replicas again meanwhile stays, since rows are listed by it.
        if (current == null
                || current.hasJustFailed()
                || current.table().isBroken()
                || !current.table().subject().equals(table.get().subject())) {
            boolean olderInUse = replaced != null && host.tick() - replacedUsedAtTick <= 1;
            if (!olderInUse && current != null && !current.hasJustFailed()) {
                replacedUsedAtTick = host.tick();
                replaced = current;
            }
            current = new TablePoller(table.get(), host);
        }
        ticksBetweenLoads = LEAST_TICKS_BETWEEN_LOADS;
        nextLoadTick = host.tick() + ticksBetweenLoads;
        if (newest != null) {
            noteCut(current, newest);
        }
        if (table.get().subject().equals(resumed) || !isLoadWanted() || newest.writes() < MANY_WRITES) {
            firstLoadsLeft = 0;
        }
        resumed = null;
    }

    private void noteFailure() {
        nextLoadTick = host.tick() + ticksBetweenLoads;
        ticksBetweenLoads = Math.min(MOST_TICKS_BETWEEN_LOADS, 2 * ticksBetweenLoads);
    }

    /** What it takes of the heap. */
    public long bytes() {
        return pollers().mapToLong(poller -> poller.table().bytes()).sum();
    }

    private Stream<TablePoller> pollers() {
        return Stream.of(replaced, current).filter(Objects::nonNull);
    }
}
