package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;

/**
 * All the rows of a projection. Any thread may add and end rows, and read. Rewriting slabs and moving keys are for one thread at a
 * time, except that several may rewrite different slabs as they {@linkplain #load load} them.
 */
public final class Slabs implements AutoCloseable {
    /** Keys stop moving into a slab until it has been merged, once their rows take one part in this many of the budget for columns. */
    private static final int MOVED_SHARE = 32;

    /** Running sums leave room to rewrite the largest slab, and at least one part in this many of what all projections take. */
    private static final int SPARE_SHARE = 32;

    /** While cached columns are short, sums are dropped until one part in this many of the allowance is free. */
    private static final int FREE_SHARE_IN_SHORTAGE = 8;

    private final Homes homes;
    private final ChildPool pool;
    private final ColumnCache cache;
    private final AtomicReferenceArray<Slab> slabs;

    /** Null unless it is wanted, and since rows or columns were last loaded. */
    private volatile HighestValues highest;

    /** Of the runs that have been replaced, those that a scan or a save may still hold. */
    private final Queue<NativeMemory> retired = new ConcurrentLinkedQueue<>();

    private volatile int round = 1;
    private volatile boolean closed;

    /** @param cache lends heap for sorting */
    public Slabs(Homes homes, ChildPool pool, ColumnCache cache) {
        this.homes = homes;
        this.pool = pool;
        this.cache = cache;
        slabs = new AtomicReferenceArray<>(homes.slabs());
    }

    /** Takes over slabs that were saved, of which so many of the first are ordered. */
    public static Slabs of(List<SlabImage> images, int orderedSlabs, KeyIds ids, ChildPool pool, ColumnCache cache) {
        Homes homes = Homes.restore(
                orderedSlabs,
                images.stream().map(image -> image.slots).toList(),
                images.stream().map(image -> image.slab.slotsWithRows()).toList(),
                ids.size());
        Slabs all = new Slabs(homes, pool, cache);
        for (int slab = 0; slab < images.size(); slab++) {
            all.slabs.set(slab, images.get(slab).take());
        }
        return all;
    }

    /** The slabs as they are, or none once they are freed. */
    public synchronized List<SlabImage> images() {
        return IntStream.range(0, closed ? 0 : count())
                .filter(slab -> slabs.get(slab).run().memory().tryRetain())
                .mapToObj(
                        slab -> new SlabImage(slabs.get(slab), homes.slots(slab).copy()))
                .toList();
    }

    public interface Ended {
        /** A bit for each of the first names whose row is not live. */
        long of(long[] names, int count);
    }

    /** Ends the rows of a slab that are not live, at their members' numbers. Only before anything else reads or changes that slab. */
    public void endAllBut(int slab, Ended endedAmong, Sight at) {
        SlabView view = slabs.get(slab).view();
        endAllBut(view.run.table(), view.run.slots(), view.runEnds, endedAmong, at);
        endAllBut(view.tail, view.tail.keys(), view.tailEnds, endedAmong, at);
    }

    private static void endAllBut(Rows rows, int[] slots, Ends ends, Ended endedAmong, Sight at) {
        long[] names = new long[Long.SIZE];
        for (int first = 0; first < rows.size(); first += Long.SIZE) {
            int count = Math.min(Long.SIZE, rows.size() - first);
            for (int i = 0; i < count; i++) {
                names[i] = rows.name(first + i);
            }
            for (long ended = endedAmong.of(names, count); ended != 0; ended &= ended - 1) {
                int i = Long.numberOfTrailingZeros(ended);
                ends.mark(first + i, slots[first + i], names[i], at.of(RowName.member(names[i])), 1);
            }
        }
    }

    public Homes homes() {
        return homes;
    }

    public int count() {
        return slabs.length();
    }

    public Loader loader() {
        return new Loader(homes, pool, cache.lendableBytes());
    }

    /** How many slabs there is surely heap to write at once, if that is more than one. The loader may be null. */
    public int loadsAtOnce(Loader loader) {
        long most = IntStream.range(0, count())
                .mapToLong(slab -> rowsOf(slab) + (loader == null ? 0 : loader.rows(slab)))
                .max()
                .orElseThrow();
        return Math.clamp(cache.lendableBytes() / 4 * 3 / (RunWriter.HEAP_BYTES_PER_ROW * most + 1), 1, count());
    }

    private long rowsOf(int number) {
        Slab slab = slabs.get(number);
        return slab != null
                ? (long) slab.run().table().size() + slab.view().tail.size()
                : 0;
    }

    /** Ends a round of writes, as {@link Ends} counts them, and gives its number. */
    public synchronized int endRound() {
        int ended = round;
        round = ended + 1;
        return ended;
    }

    /** @param rows with their keys' ids. Every slab must have been written once */
    public synchronized void add(LooseRows rows) {
        Transfer transfer = new Transfer(rows);
        for (int row = 0; row < rows.size(); row++) {
            int id = rows.keys()[row];
            transfer.add(row, homes.assign(id));
            if (homes.copyOf(id) != Homes.NONE) {
                transfer.add(row, homes.copyOf(id));
            }
        }
        transfer.publish();
    }

    /** A write with the number {@code at} ended the row of this key that has this name. */
    public synchronized void end(int id, long name, long at) {
        if (highest != null) {
            highest.noteEnd(id);
        }
        end(homes.of(id), name, at, round);
        if (homes.copyOf(id) != Homes.NONE) {
            end(homes.copyOf(id), name, at, round);
        }
    }

    private void end(int home, long name, long at, int inRound) {
        slabs.get(homes.slabOf(home)).end(homes.slotOf(home), name, at, inRound);
    }

    /** Copies rows of one source to the tails of their homes. */
    private final class Transfer {
        private final Rows source;
        private final Map<Slab, LooseRows.Copier> copiers = new HashMap<>();

        Transfer(Rows source) {
            this.source = source;
        }

        void add(int row, int home) {
            Slab slab = slabs.get(homes.slabOf(home));
            slab.add(copiers.computeIfAbsent(slab, to -> to.copierFrom(source)), row, homes.slotOf(home));
            if (highest != null) {
                highest.noteRow(homes.slots(homes.slabOf(home)).id(homes.slotOf(home)), source, row);
            }
        }

        void publish() {
            copiers.keySet().forEach(Slab::publish);
        }
    }

    /** Finds some members, and holds the slabs that have their rows. Empty if the search finds nothing, or if they have been freed. */
    public Optional<Held> hold(Function<Homes, Optional<Sought>> search) {
        return homes.consistently(
                () -> search.apply(homes).flatMap(this::tryHold), held -> held.ifPresent(Held::close));
    }

    private Optional<Held> tryHold(Sought sought) {
        Held held = new Held(sought, new SlabView[count()]);
        if (!closed && retainAll(sought, held.views()) && !closed) {
            return Optional.of(held);
        }
        held.close();
        return Optional.empty();
    }

    private boolean retainAll(Sought sought, SlabView[] views) {
        for (int slab = 0; slab < views.length; slab++) {
            if (sought.of(slab) != null) {
                SlabView view = slabs.get(slab).view();
                if (!view.run.memory().tryRetain()) {
                    return false;
                }
                views[slab] = view;
                policyOf(slab, view).noteScan(sought.of(slab).members());
            }
        }
        return true;
    }

    /** @param views by slab, and null where nothing is sought. Their memory is not freed until this is closed, once */
    public record Held(Sought sought, SlabView[] views) implements AutoCloseable {
        @Override
        public void close() {
            for (SlabView view : views) {
                if (view != null) {
                    view.run.memory().close();
                }
            }
        }
    }

    /** Whether a slab has columns or members that it should not, or has had enough writes or changes of class to repay a new run. */
    public boolean isDue(int number, Rewrite rewrite) {
        Slab slab = slabs.get(number);
        return !slab.columns().equals(rewrite.columns())
                || hasStrangers(slab, rewrite.settled())
                || policyOf(number, slab.view()).isDue((round - slab.firstRound) / (double) count(), rewrite);
    }

    private RewritePolicy policyOf(int number, SlabView view) {
        return new RewritePolicy(slabs.get(number), view, homes.slots(number).size(), homes.wear(number));
    }

    /** Whether some slab has long been worth rewriting. Then the cores are busy because it has not been, and it must not wait for them. */
    public boolean isCostly() {
        return written().anyMatch(slab -> RewritePolicy.hasCostRewrites(slab, 2));
    }

    private synchronized boolean hasStrangers(Slab slab, Sight members) {
        return !slab.present().stream().allMatch(members::has);
    }

    /** The members that have rows in some slab. */
    public synchronized BitSet present() {
        BitSet all = new BitSet();
        written().forEach(slab -> all.or(slab.present()));
        return all;
    }

    private Stream<Slab> written() {
        return IntStream.range(0, count()).mapToObj(slabs::get).filter(Objects::nonNull);
    }

    /** Gives a slab a new run, with the writes that are settled. The keys that have come to its classes take their places in it. */
    public void merge(int slab, Rewrite rewrite) {
        long most = followedBytes() + cache.budgetBytes() / MOVED_SHARE;
        boolean filled = homes.wear(slab) == 0
                || new KeyMover(this, homes, homes.listing().orElseThrow())
                        .fill(slab, () -> followedBytes() <= most, rewrite.checkpoint());
        Optional<Relayout> relayout = homes.plan(slab, slabs.get(slab).slotsWithRows(), rewrite.checkpoint());
        // It is then due again.
        relayout.filter(_ -> !filled).ifPresent(planned -> planned.cells().wear = homes.wear(slab) / 2);
        rewrite(slab, rewrite, null, relayout.orElse(null));
        homes.settle(rewrite.checkpoint());
    }

    /** Gives a slab a new run, with the rows that have been gathered for it too. No key moves. */
    public void load(int slab, Rewrite rewrite, Loader loader) {
        dropHighest();
        rewrite(slab, rewrite, loader, null);
        loader.free(slab);
    }

    private void rewrite(int number, Rewrite rewrite, Loader loader, Relayout relayout) {
        Slab old = slabs.get(number);
        SlabView view = old == null ? null : old.view();
        long heapBytes = borrowFor((loader == null ? 0 : loader.rows(number)) + rowsOf(number));
        Run run;
        int[] oldRows;
        try {
            List<Picked> sources = new ArrayList<>();
            if (view != null) {
                IntUnaryOperator moves = movesOf(number, relayout);
                int[] tailSlots = Arrays.copyOf(view.tail.keys(), view.tail.size());
                sources.add(pickSettled(view.run.table(), view.run.slots(), view.runEnds, moves, rewrite));
                sources.add(pickSettled(view.tail, tailSlots, view.tailEnds, moves, rewrite));
            }
            sources.addAll(loader == null ? List.of() : loader.picked(number));
            var writer = new RunWriter(sources, rewrite.checkpoint());
            run = writer.write(rewrite.columns(), pool);
            oldRows = view == null ? null : writer.takeRowsOfFirstSource();
        } finally {
            cache.takeBack(heapBytes);
        }
        try {
            if (view != null) {
                run.carryLinks(view.run, oldRows, rewrite.aids().links(), pool, rewrite.checkpoint());
            }
            // The slabs that are yet to be loaded need the room more than sums do.
            tryAdd(
                    loader == null ? rewrite.aids() : rewrite.aids().withoutSums(),
                    run,
                    relayout == null ? homes.cells(number) : Optional.of(relayout.cells()),
                    rewrite.checkpoint());
        } catch (RuntimeException | Error e) {
            run.release();
            throw e;
        }
        replace(number, new Slab(run, rewrite.columns()), rewrite.settled(), relayout);
    }

    /** As {@link Relayout#moves}. The relayout may be null. */
    private IntUnaryOperator movesOf(int number, Relayout relayout) {
        GrowingBits vacated = homes.slots(number).vacated;
        return slot -> relayout != null ? relayout.moves()[slot] : vacated.has(slot) ? Relayout.DROPPED : slot;
    }

    /** The rows that every reader from now on is past the start of, and that some may not be past the end of. It overwrites the slots. */
    private static Picked pickSettled(Rows source, int[] slots, Ends ends, IntUnaryOperator moves, Rewrite rewrite) {
        BitSet ended = ends.through(rewrite.settled());
        int[] rows = new int[slots.length];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if ((char) row == 0) {
                rewrite.checkpoint().run();
            }
            int slot = moves.applyAsInt(slots[row]);
            if (slot >= 0 && !ended.get(row) && rewrite.settled().reaches(source.name(row))) {
                rows[count] = row;
                slots[count++] = slot;
            }
        }
        return new Picked(source, rows, slots, count);
    }

    /** Frees the run that is no longer needed. */
    private void replace(int number, Slab fresh, Sight settled, Relayout relayout) {
        Slab old = slabs.get(number);
        Slots before = homes.slots(number);
        IntUnaryOperator moves = movesOf(number, relayout);
        IntUnaryOperator addresses = slot -> switch (moves.applyAsInt(slot)) {
            case Relayout.DROPPED -> Homes.NONE;
            case Relayout.HOMELESS -> homes.assign(before.id(slot));
            default -> homes.address(number, moves.applyAsInt(slot));
        };
        try {
            whileMoving(() -> {
                fresh.firstRound = round;
                slabs.set(number, fresh);
                if (relayout != null) {
                    homes.adopt(number, relayout);
                }
                if (old != null) {
                    carryOver(old, settled, addresses);
                }
            });
        } finally {
            Optional.ofNullable(fresh.equals(slabs.get(number)) ? old : fresh)
                    .ifPresent(unused -> retire(unused.run()));
        }
    }

    private void retire(Run run) {
        run.release();
        retired.add(run.memory());
        retired.removeIf(NativeMemory::isFreed);
    }

    /** Whether some memory will be freed as soon as the scans and saves under way have ended. */
    public boolean hasRetiredRuns() {
        retired.removeIf(NativeMemory::isFreed);
        return !retired.isEmpty();
    }

    /** No scan begins and no write is followed meanwhile. Half a move cannot be undone, so a failure frees all the slabs. */
    void whileMoving(Runnable move) {
        homes.change(() -> {
            synchronized (this) {
                try {
                    if (!closed) {
                        move.run();
                    }
                } catch (RuntimeException | Error e) {
                    close();
                    throw e;
                }
            }
        });
    }

    /** Follows once more the writes that a new run has not taken in. */
    private void carryOver(Slab old, Sight settled, IntUnaryOperator addresses) {
        SlabView view = old.view();
        Transfer transfer = new Transfer(view.tail);
        for (int row = 0; row < view.tail.size(); row++) {
            long name = view.tail.name(row);
            int address = settled.has(RowName.member(name)) && !settled.reaches(name)
                    ? addresses.applyAsInt(view.tail.keys()[row])
                    : Homes.NONE;
            if (address != Homes.NONE) {
                transfer.add(row, address);
            }
        }
        transfer.publish();
        Ends.Visitor again = (_, slot, name, at, inRound) -> {
            int member = RowName.member(name);
            int address = settled.has(member) && at > settled.of(member) ? addresses.applyAsInt(slot) : Homes.NONE;
            if (address != Homes.NONE) {
                end(address, name, at, inRound);
            }
        };
        view.runEnds.forEach(again);
        view.tailEnds.forEach(again);
    }

    /** Whether each slab has just these. */
    public boolean allHave(List<Stored> columns) {
        return written().allMatch(slab -> slab.columns().equals(columns));
    }

    /**
     * Has the rows that are added from now on keep more columns. The others get them from what this gives.
     *
     * @param members more than any member's number
     */
    public synchronized Supplement startWidening(List<Stored> all, List<Stored> added, int members) {
        dropHighest();
        written().forEach(slab -> slab.widenTail(all));
        return new Supplement(added, members, pool);
    }

    /** No row moves. Several threads may do it for different slabs. */
    public void widen(int number, Supplement supplement, Runnable checkpoint) {
        Slab slab = slabs.get(number);
        if (!slab.run().memory().tryRetain()) {
            throw new NoRoomException();
        }
        try (NativeMemory _ = slab.run().memory()) {
            long heapBytes = borrowFor(slab.run().table().size());
            try {
                slab.run().widen(supplement, checkpoint);
            } finally {
                cache.takeBack(heapBytes);
            }
        }
        synchronized (this) {
            slab.fillTail(supplement);
        }
    }

    private long borrowFor(long rows) {
        long heapBytes = RunWriter.HEAP_BYTES_PER_ROW * rows;
        if (rows >= ArrayUtil.MAX_ARRAY_LENGTH || !cache.tryLend(heapBytes)) {
            throw new NoRoomException();
        }
        return heapBytes;
    }

    /** How many rows a slot has, ended or not, or else at least so many. */
    synchronized int rowsAt(int address, int enough) {
        if (closed) {
            return enough;
        }
        SlabView view = slabs.get(homes.slabOf(address)).view();
        int slot = homes.slotOf(address);
        int[] rows = {view.run.hasRows(slot) ? view.run.startOf(slot + 1) - view.run.startOf(slot) : 0};
        view.chains.visit(slot, view.tail.size(), _ -> ++rows[0] < enough);
        return rows[0];
    }

    /** Adds all the rows of one slot to another, and ends those that have ended, since a reader may be behind that. Only {@link #whileMoving}. */
    void copyRows(int from, int to) {
        SlabView view = slabs.get(homes.slabOf(from)).view();
        int slot = homes.slotOf(from);
        Ends.Visitor again = (_, _, name, at, inRound) -> end(to, name, at, inRound);
        if (view.run.hasRows(slot)) {
            copyRows(
                    view.run.table(),
                    IntStream.range(view.run.startOf(slot), view.run.startOf(slot + 1)),
                    view.runEnds,
                    to,
                    again);
        }
        IntStream.Builder added = IntStream.builder();
        view.chains.visit(slot, view.tail.size(), row -> {
            added.add(row);
            return true;
        });
        copyRows(view.tail, added.build(), view.tailEnds, to, again);
    }

    private void copyRows(Rows source, IntStream rows, Ends ends, int to, Ends.Visitor again) {
        Transfer transfer = new Transfer(source);
        rows.forEach(row -> {
            transfer.add(row, to);
            ends.visit(row, again);
        });
        transfer.publish();
    }

    private synchronized void dropHighest() {
        highest = null;
    }

    /** The one that is wanted now, or null. One that rests on the rows of a member that has left is of no more use. */
    private synchronized HighestValues highestFor(Aids aids) {
        Stored column = aids.highest().orElse(null);
        if (column == null) {
            highest = null;
        } else if (highest == null || !highest.column.equals(column) || !highest.members.equals(present())) {
            List<PackedColumn> samples = written()
                    .filter(slab -> slab.run().table().size() > 0)
                    .map(slab -> slab.run().table().codes(column))
                    .filter(Objects::nonNull)
                    .toList();
            highest = new HighestValues(column, count(), present(), samples);
        }
        return highest;
    }

    /** Empty unless it can tell most keys whether they have a row in this range. It is to be used during the search for a scan. */
    public Optional<HighestValues.Verdicts> verdicts(SectionTotals.Range range, Sight sight) {
        return Optional.ofNullable(highest)
                .filter(own -> own.column.equals(range.column()))
                .map(own -> own.within(range, sight));
    }

    private boolean hasHighest(Aids aids) {
        HighestValues own = highest;
        return own == null
                ? aids.highest().isEmpty()
                : aids.highest().equals(Optional.of(own.column))
                        && own.members.equals(present())
                        && IntStream.range(0, count())
                                .allMatch(slab ->
                                        own.hasRead(slab, slabs.get(slab).run()));
    }

    public boolean have(Aids aids) {
        long room = roomForSums();
        return hasHighest(aids)
                && IntStream.range(0, count())
                        .allMatch(slab -> slabs.get(slab) == null
                                || slabs.get(slab).run().has(possible(aids, homes.cells(slab)), room));
    }

    public boolean haveLinks(Set<Link> links) {
        return written().allMatch(slab -> slab.run().hasLinks(links));
    }

    private Aids possible(Aids aids, Optional<Cells> cells) {
        boolean givesWay = cache.isShort() && freeBytes() < pool.allowanceBytes() / FREE_SHARE_IN_SHORTAGE;
        return cells.isPresent() && !givesWay ? aids : aids.withoutSums();
    }

    private long freeBytes() {
        return pool.allowanceBytes() - pool.usedBytes();
    }

    /** Gives a slab's run these aids and no other links or sums. False if there is no room for them. */
    public boolean tryAdd(Aids aids, int slab, Runnable checkpoint) {
        Run run = slabs.get(slab).run();
        if (!run.memory().tryRetain()) {
            return true;
        }
        try (NativeMemory _ = run.memory()) {
            HighestValues values = highestFor(aids);
            if (values != null && !values.hasRead(slab, run)) {
                values.read(slab, viewOf(slab), homes.slots(slab), this, checkpoint);
            }
            return tryAdd(aids, run, homes.cells(slab), checkpoint);
        } finally {
            if (closed) {
                run.dropAids();
            }
        }
    }

    /** It has every row that has been added so far. */
    private synchronized SlabView viewOf(int slab) {
        return slabs.get(slab).view();
    }

    private boolean tryAdd(Aids aids, Run run, Optional<Cells> cells, Runnable checkpoint) {
        try {
            run.add(possible(aids, cells), cells.orElse(null), roomForSums(), pool, checkpoint);
            return true;
        } catch (NoRoomException _) {
            return false;
        }
    }

    /**
     * How many more bytes running sums may take. Cached columns fill all but the room that is kept for rewrites, so to leave more than
     * that free is to have no sums on a full node. See {@code journal/sums-without-room.md}.
     */
    private long roomForSums() {
        return cache.isShort() ? -1 : freeBytes() - pool.usedBytes() / SPARE_SHARE - bytesOfOutsizeSlab();
    }

    /** What it takes beyond the usual spare room to rewrite the largest slab, which a very busy key makes large. Columns must leave it too. */
    public long bytesOfOutsizeSlab() {
        long largest = written().mapToLong(slab -> slab.run().bytes()).max().orElse(0);
        return Math.max(0, largest - pool.usedBytes() / SPARE_SHARE);
    }

    public void dropSums() {
        written().forEach(slab -> slab.run().dropSums());
    }

    /** What it takes of the heap. */
    public long heapBytes() {
        return followedBytes()
                + homes.heapBytes()
                + Optional.ofNullable(highest).map(HighestValues::bytes).orElse(0L);
    }

    /** What the writes since the runs take of the heap. */
    public long followedBytes() {
        return written().mapToLong(Slab::heapBytes).sum();
    }

    public long offHeapBytes() {
        return written().mapToLong(slab -> slab.run().bytes()).sum();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Frees each slab as soon as no scan holds it. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            written().forEach(slab -> slab.run().release());
        }
    }
}
