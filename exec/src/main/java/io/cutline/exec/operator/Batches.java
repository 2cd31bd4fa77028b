package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import io.cutline.plan.algebra.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Small steps on batches that several operators take. */
final class Batches {
    private Batches() {}

    static int[] range(int from, int to) {
        int[] rows = new int[to - from];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = from + i;
        }
        return rows;
    }

    /** The picked rows, which must be distinct and rising. */
    static Batch keep(Batch batch, int[] rows, int count) {
        return count == batch.rows() ? batch : batch.gather(rows, count);
    }

    static Batch columns(Batch batch, List<Integer> positions) {
        return new Batch(batch.rows(), pick(batch.columns(), positions));
    }

    static <T> List<T> pick(List<T> all, List<Integer> positions) {
        List<T> picked = new ArrayList<>(positions.size());
        for (int position : positions) {
            picked.add(all.get(position));
        }
        return picked;
    }

    static List<Type> types(Batch batch) {
        return Lists.map(batch.columns(), Vector::type);
    }

    /** Joins the batches into one, and empties the list so that they can be freed. */
    static Batch drain(List<Type> types, List<Batch> batches) {
        Batch all = Batch.concat(types, batches);
        batches.clear();
        return all;
    }

    static Batch beside(Batch left, Batch right) {
        List<Vector> columns = new ArrayList<>(left.columns());
        columns.addAll(right.columns());
        return new Batch(left.rows(), columns);
    }

    static Batch nulls(List<Type> types, int rows) {
        int[] none = new int[rows];
        Arrays.fill(none, -1);
        return Batch.concat(types, List.of()).gather(none, rows);
    }

    /** Whether two rows have the same values in these columns. NULL equals NULL. */
    static boolean same(List<Integer> columns, Batch one, int oneRow, Batch other, int otherRow) {
        for (int column : columns) {
            if (!Values.equal(one.column(column), oneRow, other.column(column), otherRow)) {
                return false;
            }
        }
        return true;
    }

    /** Codes of text as a column of their own, in which NULL is -1 like any other number. */
    static LongVector asNumbers(int[] codes) {
        long[] wide = new long[codes.length];
        for (int row = 0; row < wide.length; row++) {
            wide[row] = codes[row];
        }
        return new LongVector(Type.INTEGER, wide, null);
    }
}
