package io.cutline.shard.scan;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnPins;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.Totaller;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;

/** One run of a scanner, on one thread. It finds the rows of slices that pass, and counts the rows that it touched. */
public final class Scan {
    /** Rows go through the tests this many at a time, so that their list stays in the CPU's nearest cache. */
    public static final int RUN_ROWS = 1024;

    /** Visiting fewer rows of a slice is not worth any postings. */
    private static final int FEW_ROWS = 4096;

    static final int RUN_BLOCKS = RUN_ROWS / Codes.BLOCK_ROWS;

    /** Takes rows of a slice that passed, in rising order, and says whether to go on. It may change the array. */
    public interface Matches {
        boolean accept(Slice slice, int[] rows, int count);
    }

    /** Keeps, in place, the rows that a sort may still want, and counts them. */
    interface Sieve {
        Sieve NONE = (_, _, count) -> count;

        int keep(Slice slice, int[] rows, int count);
    }

    private final List<Condition> conditions;
    /** Such a scan promises to visit at most twice the rows that its list matches. */
    private final boolean selectsByOneList;

    private final boolean hasPrefilters;
    private final Residue residue;
    private final MemoryAccount memory;
    private final int[] rows = new int[RUN_ROWS];
    private final long[] scratch = new long[RUN_ROWS];
    private final RowSet listed = new RowSet();
    private Sieve sieve = Sieve.NONE;
    private long visited;

    public Scan(Filter filter, IntFunction<SharedField> fields, MemoryAccount memory) {
        this.memory = memory;
        this.conditions = filter.withPrefilters();
        this.hasPrefilters = !filter.prefilters().isEmpty();
        this.selectsByOneList = filter.selectsByOneList();
        this.residue = filter.residue().isEmpty() ? null : new Residue(filter.residue(), fields, memory);
    }

    /** It comes before the residue, which costs far more for each row. */
    void siftBy(Sieve wanted) {
        sieve = wanted;
    }

    long visited() {
        return visited;
    }

    /** Null if no row of the slice can pass. */
    SliceFilter bind(Slice slice) {
        return SliceFilter.bind(conditions, slice, memory, scratch);
    }

    /** Gives all the slice's matches. This and the methods below return false once {@code out} has, and the scan is then over. */
    public boolean all(Slice slice, Matches out) {
        return ColumnPins.whileReading(slice.part(), () -> allPinned(slice, out));
    }

    private boolean allPinned(Slice slice, Matches out) {
        SliceFilter filter = bind(slice);
        if (filter == null) {
            return true;
        }
        SliceFilter.Route route = route(filter);
        long before = visited;
        boolean more = route == null ? passingBlocks(filter, out) : along(route, filter, out);
        if (visited - before > FEW_ROWS) {
            filter.noteVisited(visited - before);
        }
        return more;
    }

    /** Gives the totals of all the slice's matches. False, with nothing given, if it cannot, or if postings would find them sooner. */
    boolean total(Slice slice, List<SharedField> output, Totaller.Request request, Consumer<Batch> out) {
        if (residue != null
                || !SliceTotals.suits(slice)
                || !conditions.stream().allMatch(each -> each instanceof InRanges || each instanceof IsNull)) {
            return false;
        }
        return ColumnPins.whileReading(slice.part(), () -> totalPinned(slice, output, request, out));
    }

    private boolean totalPinned(Slice slice, List<SharedField> output, Totaller.Request request, Consumer<Batch> out) {
        SliceFilter filter = bind(slice);
        if (filter == null) {
            return true;
        }
        Optional<SliceTotals> totals =
                filter.decidesByBlocks() && filter.rowsInPassingBlocks() > 0 && route(filter) == null
                        ? SliceTotals.of(slice, output, request)
                        : Optional.empty();
        totals.ifPresent(totaller -> {
            out.accept(totaller.total(filter));
            visited += totaller.visited();
            if (totaller.visited() > FEW_ROWS) {
                filter.noteVisited(totaller.visited());
            }
        });
        return totals.isPresent();
    }

    /** Null if the blocks are better scanned. */
    private SliceFilter.Route route(SliceFilter filter) {
        if (!selectsByOneList) {
            return filter.cheapestRoute(filter.rowsInPassingBlocks());
        }
        SliceFilter.Route cheapest =
                hasPrefilters ? filter.cheapestRoute(filter.slice().rows()) : null;
        return cheapest != null ? cheapest : filter.leadersRoute();
    }

    /** Gives each match with this chance. Every so many rows would not do: that misses repeats, and falls in step with patterns. */
    boolean some(Slice slice, double share, Matches out) {
        SliceFilter filter = bind(slice);
        SplittableRandom random = new SplittableRandom(31 * slice.seqNo() + slice.to());
        DoubleSupplier gap = () -> Math.floor(random.nextExponential() / -Math.log1p(-share));
        double row = slice.from() + gap.getAsDouble();
        while (filter != null && row < slice.to()) {
            int count = 0;
            for (; row < slice.to() && count < RUN_ROWS; row += 1 + gap.getAsDouble()) {
                rows[count++] = (int) row;
            }
            visited += count;
            if (!emit(slice, filter.keep(-1, rows, count), out)) {
                return false;
            }
        }
        return true;
    }

    /** Gives the matches among some rows of the slice, of which there are at most {@link #RUN_ROWS}. */
    boolean among(SliceFilter filter, int[] candidates, int count, Matches out) {
        System.arraycopy(candidates, 0, rows, 0, count);
        visited += count;
        return emit(filter.slice(), filter.keep(-1, rows, count), out);
    }

    boolean along(SliceFilter.Route route, SliceFilter filter, Matches out) {
        route.shortcut().collect().accept(listed);
        for (int count = listed.take(rows); count > 0; count = listed.take(rows)) {
            visited += count;
            if (!emit(filter.slice(), filter.keep(route.test(), rows, count), out)) {
                return false;
            }
        }
        return true;
    }

    /** Scans the blocks from {@code first} up to {@code end}, which hold at most {@link #RUN_ROWS} rows. */
    boolean blocks(SliceFilter filter, int first, int end, Matches out) {
        Slice slice = filter.slice();
        int from = Math.max(slice.from(), first * Codes.BLOCK_ROWS);
        int to = Math.min(slice.to(), end * Codes.BLOCK_ROWS);
        visited += to - from;
        return emit(slice, filter.select(from, to, rows), out);
    }

    private boolean passingBlocks(SliceFilter filter, Matches out) {
        filter.noteScanned();
        boolean skips = filter.skipsBlocks();
        int last = Codes.blocks(filter.slice().to());
        for (int first = filter.slice().from() / Codes.BLOCK_ROWS; first < last; ) {
            int end = first;
            while (end < Math.min(last, first + RUN_BLOCKS) && (!skips || filter.mayPass(end))) {
                end++;
            }
            if (end > first && !blocks(filter, first, end, out)) {
                return false;
            }
            first = Math.max(end, first + 1);
        }
        return true;
    }

    private boolean emit(Slice slice, int count, Matches out) {
        int wanted = count == 0 ? 0 : sieve.keep(slice, rows, count);
        int kept = residue == null || wanted == 0 ? wanted : residue.keep(slice, rows, wanted);
        return kept == 0 || out.accept(slice, rows, kept);
    }
}
