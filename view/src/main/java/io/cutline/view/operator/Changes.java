package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.memory.MemoryAccount;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Rows, each with the number of times that it appeared, which is negative if it vanished. A row may occur again, with either sign.
 *
 * @param hashCodes of the keys in some columns, kept because many answers sift the same changes, and reading a string is a cache miss
 */
public record Changes(Batch rows, long[] weights, Map<Vector, int[]> hashCodes) {
    Changes(Batch rows, long[] weights) {
        this(rows, weights, new ConcurrentHashMap<>());
    }

    /** Rows whose last column is their weight. */
    public static Changes ofWeighted(Batch batch) {
        List<Vector> columns = batch.columns();
        return new Changes(
                new Batch(batch.rows(), columns.subList(0, columns.size() - 1)),
                ((LongVector) columns.getLast()).values());
    }

    static Changes appearing(Batch rows) {
        long[] ones = new long[rows.rows()];
        Arrays.fill(ones, 1);
        return new Changes(rows, ones);
    }

    int size() {
        return weights.length;
    }

    public Changes undone() {
        return new Changes(rows, Arrays.stream(weights).map(weight -> -weight).toArray(), hashCodes);
    }

    public Changes columns(List<Integer> positions) {
        return new Changes(
                new Batch(size(), positions.stream().map(rows::column).toList()), weights, hashCodes);
    }

    Changes filter(Evaluator condition) {
        int[] kept = new int[size()];
        return keep(kept, condition.select(rows, kept));
    }

    Changes sift(Interest.BloomPredicate bloomPredicate) {
        int[] codes = hashCodes.computeIfAbsent(rows.column(bloomPredicate.column()), _ -> {
            Keys keys = new Keys(List.of(bloomPredicate.column()), List.of(true));
            return IntStream.range(0, size())
                    .map(row -> keys.of(rows, row).hashCode())
                    .toArray();
        });
        int[] kept = new int[size()];
        int count = 0;
        for (int row = 0; row < codes.length; row++) {
            kept[count] = row;
            count += bloomPredicate.keys().mayContain(codes[row]) ? 1 : 0;
        }
        return keep(kept, count);
    }

    private Changes keep(int[] kept, int count) {
        if (count == size()) {
            return this;
        }
        long[] keptWeights = new long[count];
        Arrays.setAll(keptWeights, i -> weights[kept[i]]);
        return new Changes(rows.gather(kept, count), keptWeights);
    }

    Changes project(List<Evaluator> columns, MemoryAccount memory) {
        return new Changes(
                new Batch(
                        size(),
                        columns.stream()
                                .map(column -> column.evaluate(rows, memory))
                                .toList()),
                weights);
    }

    List<Object> row(int row) {
        Object[] values = new Object[rows.columns().size()];
        for (int column = 0; column < values.length; column++) {
            values[column] = rows.column(column).get(row);
        }
        return new Tuple(values);
    }

    /** Takes boxed rows. */
    static final class Builder {
        private final List<VectorBuilder> columns;
        private final LongStream.Builder weights = LongStream.builder();

        Builder(List<Type> types) {
            columns = types.stream().map(type -> new VectorBuilder(type, 16)).toList();
        }

        void add(List<Object> row, long weight) {
            add(row, List.of(), weight);
        }

        void add(List<Object> left, List<Object> right, long weight) {
            for (int i = 0; i < columns.size(); i++) {
                columns.get(i).add(i < left.size() ? left.get(i) : right.get(i - left.size()));
            }
            weights.add(weight);
        }

        Changes build() {
            long[] all = weights.build().toArray();
            return new Changes(
                    new Batch(
                            all.length,
                            columns.stream().map(VectorBuilder::build).toList()),
                    all);
        }
    }
}
