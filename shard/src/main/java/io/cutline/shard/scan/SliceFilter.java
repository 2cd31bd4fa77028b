package io.cutline.shard.scan;

import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.Codes;
import java.util.List;
import java.util.stream.IntStream;

/** A filter's conditions on one slice, and the choice of how to reach the rows that pass them. */
final class SliceFilter {
    /** What a row from postings costs, in rows of a scan, which reads memory in order. */
    static final int POSTING_ROW_COST = 16;

    private static final int SAMPLED_BLOCKS = 128;

    private final Slice slice;
    /** In the order to look for postings in. */
    private final RowTest[] tests;
    /** The test to run over whole blocks, or -1. */
    private final int leader;

    private final boolean decidesByBlocks;

    /** The rows of one test's postings, which therefore pass it. */
    record Route(int test, RowTest.Shortcut shortcut) {}

    private SliceFilter(Slice slice, RowTest[] tests, int leader) {
        this.slice = slice;
        this.tests = tests;
        this.leader = leader;
        boolean all = true;
        for (RowTest test : tests) {
            all &= test instanceof RowTest.ByBlocks;
        }
        decidesByBlocks = all;
    }

    /** Null if no row of the slice can pass. */
    static SliceFilter bind(List<Condition> conditions, Slice slice, MemoryAccount memory, long[] scratch) {
        RowTest[] tests = new RowTest[conditions.size()];
        int leader = tests.length == 0 ? -1 : 0;
        double leadersShare = Double.POSITIVE_INFINITY;
        boolean hasList = false;
        for (int i = 0; i < tests.length; i++) {
            hasList |= conditions.get(i).isList();
        }
        for (int i = 0; i < tests.length; i++) {
            Effort.step();
            tests[i] = hasList && conditions.get(i) instanceof InRanges ranges
                    ? ranges.bindBesideList(slice, scratch)
                    : conditions.get(i).bind(slice, memory, scratch);
            if (tests[i] == null) {
                return null;
            }
            // Blocks outside a range are skipped, so it passes most of the rest.
            if (conditions.get(i).isList() && tests[i].shareOfValues() <= leadersShare) {
                leader = i;
                leadersShare = tests[i].shareOfValues();
            }
        }
        return new SliceFilter(slice, tests, leader);
    }

    Slice slice() {
        return slice;
    }

    boolean skipsBlocks() {
        for (RowTest test : tests) {
            if (test.skipsBlocks()) {
                return true;
            }
        }
        return false;
    }

    /** About how many rows a scan of the column would read. Testing every block can cost more than postings do. */
    long rowsInPassingBlocks() {
        if (!skipsBlocks()) {
            return slice.rows();
        }
        int first = slice.from() / Codes.BLOCK_ROWS;
        int end = Codes.blocks(slice.to());
        int step = Math.ceilDiv(end - first, SAMPLED_BLOCKS);
        long passing = 0;
        for (int block = end - 1; block >= first; block -= step) {
            passing += mayPass(block) ? step : 0;
        }
        return Math.min(slice.rows(), passing * Codes.BLOCK_ROWS);
    }

    boolean mayPassAny(int first, int end) {
        return !skipsBlocks() || IntStream.range(first, end).anyMatch(this::mayPass);
    }

    boolean mayPass(int block) {
        Effort.spend(tests.length);
        for (RowTest test : tests) {
            if (!test.mayPass(block)) {
                return false;
            }
        }
        return true;
    }

    /** The cheapest postings, or null if scanning {@code rows} rows of the column is cheaper. */
    Route cheapestRoute(long rows) {
        return cheapestRoute(rows, true);
    }

    /** The same, among the postings that are there already. */
    Route cheapestBuiltRoute(long rows) {
        return cheapestRoute(rows, false);
    }

    private Route cheapestRoute(long rows, boolean mayBuild) {
        Route best = null;
        long budget = rows;
        for (int i = 0; i < tests.length && budget > 0; i++) {
            boolean usable = tests[i].shortcutCost() <= budget && (mayBuild || tests[i].hasShortcut());
            RowTest.Shortcut shortcut = usable ? tests[i].shortcut() : null;
            if (shortcut != null && shortcut.rows() * POSTING_ROW_COST <= budget) {
                best = new Route(i, shortcut);
                budget = shortcut.rows() * POSTING_ROW_COST;
            }
        }
        return best;
    }

    void noteScanned() {
        for (RowTest test : tests) {
            test.noteScanned();
        }
    }

    void noteVisited(long visited) {
        for (RowTest test : tests) {
            test.noteVisited(visited);
        }
    }

    /** The leading test's postings, whatever they cost, or null if they hold most of the rows. */
    Route leadersRoute() {
        RowTest.Shortcut shortcut = tests[leader].shortcut();
        return shortcut == null || 2 * shortcut.rows() > slice.rows() ? null : new Route(leader, shortcut);
    }

    /** Writes the visible rows from {@code from} up to {@code to} that pass, and counts them. */
    int select(int from, int to, int[] rows) {
        if (decidesByBlocks) {
            return selectByBlocks(from, to, rows);
        }
        int count = leader < 0 ? RowTest.fill(from, to, rows) : tests[leader].select(from, to, rows);
        Effort.spend(to - from);
        return keep(leader, rows, count);
    }

    private int selectByBlocks(int from, int to, int[] rows) {
        int count = 0;
        for (int block = from / Codes.BLOCK_ROWS; block < Codes.blocks(to); block++) {
            count = list(block, passing(block, from, to), rows, count);
        }
        Effort.spend((1L + tests.length) * (to - from));
        return count;
    }

    boolean decidesByBlocks() {
        return decidesByBlocks;
    }

    /** If it {@link #decidesByBlocks}: a bit for each of a block's visible rows from {@code from} up to {@code to} that passes. */
    long passing(int block, int from, int to) {
        int first = block * Codes.BLOCK_ROWS;
        long passing = (first < from ? -1L << from : -1L) & (to - first < Codes.BLOCK_ROWS ? ~(-1L << to) : -1L);
        for (int i = 0; i < tests.length && passing != 0; i++) {
            passing &= ((RowTest.ByBlocks) tests[i]).passing(block);
        }
        return slice.part().endVersions().keepVisible(block, passing, slice.seqNo());
    }

    /** Adds some of a block's rows to a list of so many, and gives its new length. */
    static int list(int block, long some, int[] rows, int count) {
        int first = block * Codes.BLOCK_ROWS;
        if (some == -1) {
            for (int i = 0; i < Codes.BLOCK_ROWS; i++) {
                rows[count + i] = first + i;
            }
            return count + Codes.BLOCK_ROWS;
        }
        int end = count;
        for (long left = some; left != 0; left &= left - 1) {
            rows[end++] = first + Long.numberOfTrailingZeros(left);
        }
        return end;
    }

    /** Keeps the visible rows that pass, given that they pass one test already. */
    int keep(int passed, int[] rows, int count) {
        int kept = count;
        for (int i = 0; i < tests.length && kept > 0; i++) {
            if (i != passed) {
                Effort.spend(kept);
                kept = tests[i].keep(rows, kept);
            }
        }
        return kept == 0 ? 0 : slice.part().endVersions().keepVisible(rows, kept, slice.seqNo());
    }
}
