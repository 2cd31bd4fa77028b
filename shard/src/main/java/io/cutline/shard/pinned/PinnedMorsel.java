package io.cutline.shard.pinned;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.scan.BatchBuilder;
import io.cutline.shard.scan.CodeCondition;
import io.cutline.shard.scan.GivenCodes;
import io.cutline.shard.scan.InRanges;
import io.cutline.shard.scan.Residue;
import io.cutline.shard.scan.RowTest;
import io.cutline.shard.scan.Scan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The work of a join at a pin for some places, as one morsel. It reads each member's rows where they lie together. */
final class PinnedMorsel implements Morsels {
    private static final int STEPS_PER_ROW = 4;

    /** So few that what was fetched for them is still in the CPU's nearest cache. */
    private static final int MEMBERS_AT_ONCE = 128;

    private final PinnedJoin join;
    private final List<Source> sources;
    private final int fromPlace;
    private final int toPlace;
    private final Optional<Vector> onlyKey;
    private final PinnedJoin.Places places;

    /** @param shards present unless all the index's are wanted */
    record Source(PinnedIndex index, Map<Column, PinnedColumn> columns, Optional<BitSet> shards) implements RowValues {
        @Override
        public CodeReader codes(SharedField field) {
            return columns.get(field.column());
        }

        @Override
        public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
            throw new IllegalStateException("a join index at a pin has no codes for " + field.column());
        }
    }

    /**
     * @param sources at least one
     * @param onlyKey present if there is one place
     */
    PinnedMorsel(PinnedJoin join, List<Source> sources, int fromPlace, int toPlace, Optional<Vector> onlyKey) {
        this.join = join;
        this.sources = sources;
        this.fromPlace = fromPlace;
        this.toPlace = toPlace;
        this.onlyKey = onlyKey;
        places = join.placesIn(sources.getFirst().index.numbers);
    }

    @Override
    public int count() {
        return 1;
    }

    @Override
    public long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink) {
        int[] tags = new int[Scan.RUN_ROWS];
        List<GivenCodes> given = new ArrayList<>();
        for (int column : join.spec.output()) {
            given.add(column == join.join.column() ? new GivenCodes(Type.INTEGER, tags, null, false) : null);
        }
        var page = new BatchBuilder(
                join.spec.output().stream().map(join.fields::apply).toList(), given, sink.memory());
        Finder finder = new Finder(sink.memory());
        boolean wanted = finder.find((source, rows, owners, count) -> {
            for (int i = 0; i < count; i++) {
                tags[i] = places.tags()[owners[i]];
            }
            return page.addAll(source, rows, count, sink::accept);
        });
        if (wanted && page.rows() > 0) {
            sink.accept(page.build());
        }
        return finder.visited;
    }

    @Override
    public long mark(int morsel, AtomicLongArray matched, MemoryAccount memory) {
        Finder finder = new Finder(memory);
        finder.find((_, _, owners, count) -> {
            for (int i = 0; i < count; i++) {
                matched.accumulateAndGet(owners[i] >>> 6, 1L << owners[i], (some, more) -> some | more);
            }
            return true;
        });
        return finder.visited;
    }

    /** Takes rows that passed, each with its member's place, and says whether to go on. */
    private interface Matches {
        boolean accept(Source source, int[] rows, int[] owners, int count);
    }

    /** For one thread. */
    private final class Finder {
        private final Residue residue;
        private final boolean skipsRepeats = join.join.match() == IndexJoin.Match.ROW_ONCE;
        private final boolean wantsOneRow = join.join.match() == IndexJoin.Match.MEMBER_ONCE;

        /** The places that have had their one row, counted from the first. */
        private final BitSet done = new BitSet();

        private final long[] scratch = new long[Scan.RUN_ROWS];
        private final int[] listed = new int[Scan.RUN_ROWS];
        private final int[] owners = new int[Scan.RUN_ROWS];
        private final int[] rows = new int[Scan.RUN_ROWS + 1];
        private final int[] starts = new int[MEMBERS_AT_ONCE];
        private final int[] ends = new int[MEMBERS_AT_ONCE];
        private long visited;
        private long spentOn;

        /** Keeps the compiler from dropping the reads that only fetch. */
        @SuppressWarnings("unused")
        private int fetched;

        Finder(MemoryAccount memory) {
            residue = join.residue.isEmpty() ? null : new Residue(join.residue, join.fields, memory);
        }

        boolean find(Matches out) {
            for (Source source : sources) {
                List<RowTest> tests = new ArrayList<>();
                Optional<PinnedColumn.Range> range = prepare(source, tests);
                if (range.isPresent() && !find(source, range.get(), tests, out)) {
                    return false;
                }
            }
            return true;
        }

        /** Gives the first condition if it is one range, and adds the tests of all else. Empty if no row can pass. */
        private Optional<PinnedColumn.Range> prepare(Source source, List<RowTest> tests) {
            source.shards.ifPresent(shards -> tests.add((some, count) -> keepShards(source, shards, some, count)));
            Optional<PinnedColumn.Range> range = Optional.of(PinnedColumn.ALL_ROWS);
            for (int at = 0; at < join.conditions.size(); at++) {
                CodeCondition condition = join.conditions.get(at);
                PinnedColumn column = source.columns.get(condition.field().column());
                boolean leads = false;
                if (at == 0 && condition instanceof InRanges(var _, long[] lows, long[] highs) && lows.length == 1) {
                    range = column.between(lows[0], highs[0]);
                    leads = true;
                }
                if (!leads || column.hasNulls()) {
                    tests.add(condition.on(column, scratch));
                }
            }
            if (residue != null) {
                tests.add((some, count) -> residue.keep(source, some, count));
            }
            return tests.contains(null) ? Optional.empty() : range;
        }

        private int keepShards(Source source, BitSet shards, int[] some, int count) {
            source.columns.get(Column.SHARD).read(some, count, scratch, 0);
            int kept = 0;
            for (int i = 0; i < count; i++) {
                some[kept] = some[i];
                kept += shards.get((int) scratch[i]) ? 1 : 0;
            }
            return kept;
        }

        private boolean find(Source source, PinnedColumn.Range range, List<RowTest> tests, Matches out) {
            int count = 0;
            for (int first = fromPlace; first < toPlace; first += starts.length) {
                int some = Math.min(starts.length, toPlace - first);
                fetch(source.index.starts, range, first, some);
                for (int i = 0; i < some; i++) {
                    for (int row = starts[i], stop; row < ends[i] && isWanted(first + i); row = stop) {
                        stop = Math.min(ends[i], row + listed.length - count);
                        count = range.list(row, stop, first + i, listed, owners, count);
                        visited += stop - row;
                        if (count > listed.length / 4 * 3) {
                            if (!give(source, tests, count, out)) {
                                return false;
                            }
                            count = 0;
                        }
                        spend();
                    }
                }
            }
            return give(source, tests, count, out);
        }

        /** Where some members' rows lie, and the first of those. In loops of their own, so that the cache misses overlap. */
        private void fetch(int[] directory, PinnedColumn.Range range, int first, int count) {
            int[] homes = places.homes();
            for (int i = 0; i < count; i++) {
                starts[i] = directory[homes[first + i]];
                ends[i] = directory[homes[first + i] + 1];
            }
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += range.touch(starts[i]) + range.touch(ends[i]);
            }
            fetched = sum;
            Effort.spend(count);
        }

        private void spend() {
            if (visited - spentOn >= Scan.RUN_ROWS) {
                Effort.spend(STEPS_PER_ROW * (visited - spentOn));
                spentOn = visited;
            }
        }

        private boolean isWanted(int place) {
            return !(skipsRepeats && places.repeated().get(place)) && !(wantsOneRow && done.get(place - fromPlace));
        }

        private boolean give(Source source, List<RowTest> tests, int count, Matches out) {
            System.arraycopy(listed, 0, rows, 0, count);
            int kept = count;
            for (int test = 0; test < tests.size() && kept > 0; test++) {
                kept = tests.get(test).keep(rows, kept);
            }
            if (kept < count) {
                keepOwners(count, kept);
            }
            kept = wantsOneRow ? keepFirsts(kept) : kept;
            return kept == 0 || out.accept(source, rows, owners, kept);
        }

        /** The tests keep the order, and a row that is listed for two members passes for both. */
        private void keepOwners(int count, int kept) {
            rows[kept] = -1;
            for (int i = 0, next = 0; i < count; i++) {
                owners[next] = owners[i];
                next += ((listed[i] ^ rows[next]) - 1 & ~(listed[i] ^ rows[next])) >>> (Integer.SIZE - 1);
            }
        }

        private int keepFirsts(int count) {
            int kept = 0;
            for (int i = 0; i < count; i++) {
                if (!done.get(owners[i] - fromPlace)) {
                    done.set(owners[i] - fromPlace);
                    rows[kept] = rows[i];
                    owners[kept++] = owners[i];
                }
            }
            return kept;
        }
    }

    @Override
    public Vector spell(int[] some) {
        return onlyKey.filter(_ -> some.length == 1 && some[0] == fromPlace)
                .orElseThrow(() -> new IllegalStateException("at a pin, only a place that is opened alone is spelled"));
    }

    @Override
    public Repeats repeats() {
        Map<Integer, Integer> firsts = new HashMap<>();
        int[] repeated = IntStream.range(fromPlace, toPlace)
                .filter(place -> firsts.putIfAbsent(places.homes()[place], place) != null)
                .toArray();
        return new Repeats(
                repeated,
                IntStream.of(repeated)
                        .map(place -> firsts.get(places.homes()[place]))
                        .toArray());
    }

    @Override
    public void close() {}
}
