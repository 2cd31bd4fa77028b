package io.cutline.core.expr.aggregate;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.knob.Knob;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.IntroSorter;

/** {@code array_agg}. It keeps the rows as they come, and parts them by group at the end. A state is an array for each argument. */
final class ArrayAgg implements Accumulator {
    /** The rows are held as they came, then by group, and then in order. */
    private static final int COPIES = 3;

    private static final int BYTES_PER_ARRAY = 160;

    /** Such a sort cannot be stopped, and takes up to a third of a second. */
    private static final Knob MOST_SORTED_AT_ONCE = new Knob("array_agg.most_sorted_at_once", 1 << 22, 4);

    /** Some rows, and either the group of each or one group for them all. */
    private record Piece(Batch rows, int[] groups) {
        int group(int row) {
            return groups[Math.min(row, groups.length - 1)];
        }
    }

    private final AggregateCall call;
    private final List<Type> types;
    private final List<Piece> pieces = new ArrayList<>();
    private long pieceBytes;
    private int knownGroups;

    /** @param types those of the arguments */
    ArrayAgg(AggregateCall call, List<Type> types) {
        this.call = call;
        this.types = types;
    }

    @Override
    public void add(Batch input, int[] groups, int groupCount) {
        knownGroups = groupCount;
        long[] admits = call.filter() < 0 ? null : ((LongVector) input.column(call.filter())).values();
        int[] rows = new int[input.rows()];
        int[] groupOf = new int[rows.length];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            if (groups[row] >= 0 && (admits == null || admits[row] != 0)) {
                rows[count] = row;
                groupOf[count++] = groups[row];
            }
        }
        if (count > 0) {
            Batch args = new Batch(
                    input.rows(), call.args().stream().map(input::column).toList());
            keep(
                    count == rows.length && args.columns().stream().allMatch(ArrayAgg::isPlainNumbers)
                            ? args
                            : args.gather(rows, count),
                    Arrays.copyOf(groupOf, count));
        }
    }

    @Override
    public void merge(List<Vector> state, int[] groups, int groupCount) {
        knownGroups = groupCount;
        for (int row = 0; row < state.getFirst().size(); row++) {
            if (groups[row] >= 0 && state.getFirst().get(row) instanceof SqlArray first) {
                List<Vector> columns = new ArrayList<>();
                for (Vector arrays : state) {
                    columns.add(((SqlArray) arrays.get(row)).elements());
                }
                keep(new Batch(first.size(), columns), new int[] {groups[row]});
            }
        }
    }

    private void keep(Batch rows, int[] groups) {
        pieces.add(new Piece(rows, groups));
        // The copies share their texts.
        pieceBytes += rows.sizeInBytes()
                + (COPIES - 1) * 9L * types.size() * rows.rows()
                + 8L * rows.rows()
                + BYTES_PER_ARRAY;
    }

    @Override
    public List<Type> stateTypes() {
        return types.stream().map(Type::array).toList();
    }

    @Override
    public List<Vector> state(int groupCount) {
        int[] sizes = new int[groupCount];
        for (Piece piece : pieces) {
            int rowsEach = piece.groups.length == 1 ? piece.rows.rows() : 1;
            for (int group : piece.groups) {
                sizes[group] += rowsEach;
            }
        }
        return IntStream.range(0, types.size())
                .mapToObj(column -> byGroup(column, sizes))
                .toList();
    }

    private Vector byGroup(int column, int[] sizes) {
        Object[] arrays = new Object[sizes.length];
        IntFunction<Vector> elements =
                arePlainNumbers(column) ? numbersByGroup(column, sizes) : anyByGroup(column, sizes);
        Arrays.setAll(arrays, group -> sizes[group] == 0 ? null : new SqlArray(elements.apply(group)));
        return new ObjectVector(types.get(column).array(), arrays);
    }

    private boolean arePlainNumbers(int column) {
        return pieces.stream().allMatch(piece -> isPlainNumbers(piece.rows.column(column)));
    }

    private static boolean isPlainNumbers(Vector values) {
        return (values instanceof LongVector longs && longs.nulls() == null)
                || (values instanceof DoubleVector doubles && doubles.nulls() == null);
    }

    private IntFunction<Vector> numbersByGroup(int column, int[] sizes) {
        boolean areWhole = types.get(column).storage() == Type.Storage.LONG;
        long[][] longs = new long[areWhole ? sizes.length : 0][];
        double[][] doubles = new double[areWhole ? 0 : sizes.length][];
        Arrays.setAll(longs, group -> new long[sizes[group]]);
        Arrays.setAll(doubles, group -> new double[sizes[group]]);
        int[] next = new int[sizes.length];
        for (Piece piece : pieces) {
            int[] groups = piece.groups;
            int rows = piece.rows.rows();
            if (piece.rows.column(column) instanceof LongVector(var _, long[] values, var _)) {
                for (int row = 0; groups.length > 1 && row < rows; row++) {
                    longs[groups[row]][next[groups[row]]++] = values[row];
                }
                copyIfOfOneGroup(piece, values, longs, next);
            } else if (piece.rows.column(column) instanceof DoubleVector(double[] values, var _)) {
                for (int row = 0; groups.length > 1 && row < rows; row++) {
                    doubles[groups[row]][next[groups[row]]++] = values[row];
                }
                copyIfOfOneGroup(piece, values, doubles, next);
            }
        }
        return group -> areWhole
                ? new LongVector(types.get(column), longs[group], null)
                : new DoubleVector(doubles[group], null);
    }

    private static void copyIfOfOneGroup(Piece piece, Object values, Object[] arrays, int[] next) {
        if (piece.groups.length == 1) {
            System.arraycopy(values, 0, arrays[piece.group(0)], next[piece.group(0)], piece.rows.rows());
            next[piece.group(0)] += piece.rows.rows();
        }
    }

    private IntFunction<Vector> anyByGroup(int column, int[] sizes) {
        VectorBuilder[] builders = new VectorBuilder[sizes.length];
        Arrays.setAll(builders, group -> sizes[group] == 0 ? null : new VectorBuilder(types.get(column), sizes[group]));
        for (Piece piece : pieces) {
            Vector values = piece.rows.column(column);
            if (piece.groups.length == 1) {
                builders[piece.group(0)].addAll(values);
                continue;
            }
            for (int row = 0; row < values.size(); row++) {
                builders[piece.group(row)].addFrom(values, row);
            }
        }
        return group -> builders[group].build();
    }

    @Override
    public Vector result(int groupCount) {
        List<Vector> state = state(groupCount);
        Object[] arrays = ((ObjectVector) state.getFirst()).values();
        Ordering ordering = new Ordering(call.order());
        for (int group = 0; group < groupCount && !call.order().isEmpty(); group++) {
            if (arrays[group] instanceof SqlArray values && values.size() > 1 && !sortInPlace(values.elements())) {
                List<Vector> columns = new ArrayList<>();
                for (Vector column : state) {
                    columns.add(((SqlArray) column.get(group)).elements());
                }
                arrays[group] = new SqlArray(
                        values.elements().gather(ordering.of(new Batch(values.size(), columns)), values.size()));
            }
        }
        return state.getFirst();
    }

    /** Rising numbers that are their own order, as a percentile's are, need no positions. False for any others. */
    private boolean sortInPlace(Vector values) {
        if (types.size() > 1
                || call.order().getFirst().descending()
                || !isPlainNumbers(values)
                || values.size() > MOST_SORTED_AT_ONCE.value()) {
            return false;
        }
        Effort.spend(values.size());
        if (values instanceof LongVector longs) {
            Arrays.sort(longs.values());
            return true;
        }
        double[] doubles = ((DoubleVector) values).values();
        for (double value : doubles) {
            // It ties with the other zero, and tied rows stay as they came.
            if (Double.doubleToRawLongBits(value) == Long.MIN_VALUE) {
                return false;
            }
        }
        Arrays.sort(doubles);
        return true;
    }

    @Override
    public long sizeInBytes() {
        return pieceBytes + (long) BYTES_PER_ARRAY * types.size() * knownGroups;
    }

    /** Tied rows stay as they came, so that two calls with one order agree. */
    private static final class Ordering extends IntroSorter {
        /** Fewer rows are sooner compared than counted by their digits. */
        private static final Knob FEW_ROWS = new Knob("array_agg.few_rows", 256, 2);

        private final List<SortKey> keys;
        private final RowOrder order;
        private Batch rows;
        private int[] positions;
        private int pivot;

        Ordering(List<SortKey> keys) {
            this.keys = keys;
            order = new RowOrder(keys);
        }

        /** The positions of the rows, in order. */
        int[] of(Batch unordered) {
            rows = unordered;
            positions = IntStream.range(0, rows.rows()).toArray();
            if (positions.length < FEW_ROWS.value()) {
                sort(0, positions.length);
            } else {
                sortByAbbreviations();
            }
            return positions;
        }

        /** Only rows whose first keys have one abbreviation are compared, and those of plain numbers not even then. */
        private void sortByAbbreviations() {
            Vector first = rows.column(keys.getFirst().column());
            long[] abbreviations = AbbreviatedKeys.inOrder(first, keys.getFirst());
            AbbreviatedKeys.sort(abbreviations, positions, () -> Effort.spend(positions.length));
            boolean exact = keys.size() == 1 && first.type().storage() != Type.Storage.OBJECT;
            for (int from = 0, to = 1; from < positions.length; from = to++) {
                while (to < positions.length && abbreviations[to] == abbreviations[from]) {
                    to++;
                }
                boolean mayHaveNulls = abbreviations[from] == Long.MIN_VALUE || abbreviations[from] == Long.MAX_VALUE;
                if (to - from > 1 && (!exact || mayHaveNulls)) {
                    sort(from, to);
                }
            }
        }

        @Override
        protected void setPivot(int i) {
            pivot = positions[i];
        }

        @Override
        protected int comparePivot(int j) {
            Effort.step();
            int byKeys = order.compare(rows, pivot, rows, positions[j]);
            return byKeys != 0 ? byKeys : pivot - positions[j];
        }

        @Override
        protected void swap(int i, int j) {
            int held = positions[i];
            positions[i] = positions[j];
            positions[j] = held;
        }
    }
}
