package io.cutline.shard.numbering;

import com.google.common.math.LongMath;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.numbering.OrderedColumns.Ordered;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gathers the values of one {@link Selection}. Rows of few values are shared among all its shards. For one thread. */
final class OutputValues {
    /** Up to this many combinations of a shard's values get a row each. With more, each number does. */
    static final int MOST_COMBINATIONS = 1 << 16;

    private static final int BYTES_PER_SHARED_ROW = 128;

    private final List<Column> columns;
    private final MemoryAccount memory;
    private final List<Batch> batches = new ArrayList<>();
    private final Map<List<Object>, Integer> shared = new HashMap<>();
    private int rows;

    OutputValues(List<Column> columns, MemoryAccount memory) {
        this.columns = columns;
        this.memory = memory;
    }

    static boolean mayHaveFewValues(Column column, Column key) {
        return Numberings.canNumber(column) && !column.equals(Column.ID) && !column.equals(key);
    }

    /** False if they are known to have too many. */
    static boolean mayHaveFewValues(List<Column> columns, NumberedReader reader) {
        long combinations = 1;
        for (Column column : columns) {
            if (!mayHaveFewValues(column, reader.numbering().epoch().key())) {
                return false;
            }
            combinations = LongMath.saturatedMultiply(
                    combinations, reader.numbering().columns().knownCodes(column));
        }
        return combinations <= MOST_COMBINATIONS;
    }

    /** Empty if the rows have to be read. */
    Optional<Combinations> combinations(NumberedReader reader) {
        Ordered[] ordered = new Ordered[columns.size()];
        int[] codes = new int[ordered.length];
        long product = 1;
        for (int i = 0; i < ordered.length; i++) {
            Optional<Ordered> one = mayHaveFewValues(columns, reader)
                    ? reader.numbering().columns().get(columns.get(i), reader)
                    : Optional.empty();
            if (one.isEmpty()) {
                return Optional.empty();
            }
            ordered[i] = one.get();
            codes[i] = ordered[i].values().size();
            product = LongMath.saturatedMultiply(product, codes[i]);
        }
        return product <= MOST_COMBINATIONS
                ? Optional.of(new Combinations(ordered, codes, (int) product))
                : Optional.empty();
    }

    List<Column> columns() {
        return columns;
    }

    /** With no columns, every number has code 0. */
    void addEmptyRowOnce() {
        if (rows == 0) {
            add(new Batch(1, List.of()));
        }
    }

    int rows() {
        return rows;
    }

    void add(Batch batch) {
        memory.add(batch.sizeInBytes());
        batches.add(batch);
        rows += batch.rows();
    }

    Batch build() {
        memory.add(-(long) BYTES_PER_SHARED_ROW * shared.size());
        return Batch.concat(columns.stream().map(Column::type).toList(), batches);
    }

    /** One shard's output columns. A combination has their codes as its digits. */
    final class Combinations {
        private final Ordered[] ordered;
        private final int[] codes;
        private final int count;

        private Combinations(Ordered[] ordered, int[] codes, int count) {
            this.ordered = ordered;
            this.codes = codes;
            this.count = count;
        }

        int of(int slot) {
            int combination = 0;
            for (int i = 0; i < ordered.length; i++) {
                combination = combination * codes[i] + ordered[i].planes().get(slot);
            }
            return combination;
        }

        /** Writes the combinations of some slots of a word, from {@code at} on. */
        void ofWord(int word, long slots, int[] into, int at) {
            int next = at;
            for (long left = slots; left != 0; ) {
                int slot = word << 6 | Long.numberOfTrailingZeros(left);
                int combination = of(slot);
                // In no useful order there are no runs to look for.
                if (next == 0 || into[next - 1] != combination) {
                    into[next++] = combination;
                    left &= left - 1;
                    continue;
                }
                long same = -1;
                for (Ordered column : ordered) {
                    same &= column.planes().sameAs(slot);
                }
                long run = left & (Long.lowestOneBit(left & ~same) - 1);
                Arrays.fill(into, next, next + Long.bitCount(run), combination);
                next += Long.bitCount(run);
                left ^= run;
            }
        }

        /** Gives each combination its row of the values, and those as a set's codes. */
        byte[] encode(int[] combinations, int size) {
            int[] rowOf = new int[count];
            Arrays.fill(rowOf, -1);
            List<List<Object>> added = new ArrayList<>();
            byte[] encoded = CodeRuns.encode(combinations, size, combination -> {
                if (rowOf[combination] < 0) {
                    rowOf[combination] = share(combination, added);
                }
                return rowOf[combination];
            });
            if (!added.isEmpty()) {
                addShared(added);
            }
            return encoded;
        }

        private int share(int combination, List<List<Object>> added) {
            return shared.computeIfAbsent(valuesOf(combination), values -> {
                added.add(values);
                return rows + added.size() - 1;
            });
        }

        private List<Object> valuesOf(int combination) {
            Object[] values = new Object[ordered.length];
            for (int i = ordered.length - 1, rest = combination; i >= 0; rest /= codes[i--]) {
                values[i] = ordered[i].values().value(rest % codes[i]);
            }
            return Arrays.asList(values);
        }
    }

    private void addShared(List<List<Object>> added) {
        memory.add((long) BYTES_PER_SHARED_ROW * added.size());
        List<Vector> vectors = new ArrayList<>();
        for (Column column : columns) {
            int position = vectors.size();
            vectors.add(Vector.of(
                    column.type(), added.stream().map(row -> row.get(position)).toList()));
        }
        add(new Batch(added.size(), vectors));
    }
}
