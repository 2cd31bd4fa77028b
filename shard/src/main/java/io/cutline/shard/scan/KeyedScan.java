package io.cutline.shard.scan;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.projection.Need;
import io.cutline.shard.projection.RunReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** One run of a scanner over projections, on one thread. It touches only the rows of one list's keys. */
final class KeyedScan {
    /** A list is worth a projection if it names at most one in this many of its column's values. */
    private static final int VALUES_PER_KEY = 4;

    /** The rows of a run that passed, and whether to go on. It may change the array. */
    interface Matches {
        boolean accept(int[] rows, int count);
    }

    private final InList keys;
    private final List<CodeCondition> others = new ArrayList<>();
    private final Residue residue;
    private final int[] rows = new int[Scan.RUN_ROWS];
    private final long[] scratch = new long[Scan.RUN_ROWS];
    private long visited;

    KeyedScan(Filter filter, InList keys, IntFunction<SharedField> fields, MemoryAccount memory) {
        this.keys = keys;
        filter.conditions().forEach(condition -> others.add((CodeCondition) condition));
        others.remove(keys);
        residue = filter.residue().isEmpty() ? null : new Residue(filter.residue(), fields, memory);
    }

    /**
     * The filter's most selective list. Empty if it has no such list, or a condition that needs the shards' terms.
     *
     * @param anyList whether one that names most of its column's values will do
     */
    static Optional<InList> keysOf(Filter filter, ShardReader sample, boolean anyList) {
        InList best = null;
        double least = anyList ? Double.POSITIVE_INFINITY : 1.0 / VALUES_PER_KEY;
        for (Condition condition : filter.conditions()) {
            if (!(condition instanceof CodeCondition coded)
                    || coded.field().column().equals(Column.ID)) {
                return Optional.empty();
            }
            if (condition instanceof InList list && !list.negated()) {
                double share = list.values().size() / possibleValues(list.field(), sample);
                if (share <= least) {
                    best = list;
                    least = share;
                }
            }
        }
        return Optional.ofNullable(best);
    }

    /** What looking these keys up in a projection would read, and save. */
    static Need need(InList keys, Set<SharedField> fields, List<ShardReader> readers) {
        // An index's shards are alike, so one stands for all.
        var sample = (PartsReader) readers.getFirst();
        long rows = sample.source().count();
        double perKey = sample.parts().size() + rows / Math.max(1, possibleValues(keys.field(), sample));
        return new Need(
                keys.field(), fields, rows * readers.size(), keys.values().size() * perKey * readers.size());
    }

    /** Errs high, and is 0 where it cannot tell. */
    private static double possibleValues(SharedField field, ShardReader sample) {
        List<Slice> slices = Slice.of(List.of(sample));
        Codes codes = slices.isEmpty() ? null : slices.getFirst().codes(field);
        return codes == null ? 0 : codes.possibleValues();
    }

    /** Each run gives its rows in the order of these. */
    WantedCodes keys() {
        return keys.values();
    }

    long visited() {
        return visited;
    }

    /** A keyword has no codes once its dictionary is full. */
    boolean canRead(RunReader run) {
        return others.stream().allMatch(condition -> run.codes(condition.field()) != null);
    }

    /** Gives the run's matches, and returns false once {@code out} has. */
    boolean all(RunReader run, Matches out) {
        RowTest[] tests = new RowTest[others.size()];
        for (int i = 0; i < tests.length; i++) {
            tests[i] = others.get(i).on(run.codes(others.get(i).field()), scratch);
            if (tests[i] == null) {
                return true;
            }
        }
        long[] wanted = keys.values().eachIn(run.codes(keys.field()).dictionary());
        int[] lastMatch = {-1};
        IntPredicate take = count -> {
            int kept = keep(run, tests, count);
            lastMatch[0] = kept == 0 ? lastMatch[0] : rows[kept - 1];
            return kept == 0 || out.accept(rows, kept);
        };
        return run.find(
                wanted,
                rows,
                keys.values().needsOneRowEach() ? new RunReader.UntilMatch(take, () -> lastMatch[0]) : take);
    }

    private int keep(RunReader run, RowTest[] tests, int count) {
        visited += count;
        int kept = count;
        for (RowTest test : tests) {
            Effort.spend(kept);
            kept = test.keep(rows, kept);
        }
        kept = run.keepVisible(rows, kept);
        return residue == null || kept == 0 ? kept : residue.keep(run, rows, kept);
    }
}
