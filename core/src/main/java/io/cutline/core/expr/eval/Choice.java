package io.cutline.core.expr.eval;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** One evaluation of CASE or COALESCE: the rows that have no result yet, and where the others' results are. */
final class Choice {
    private final Rows rows;
    private final Vector[] sources;
    private final int[] sourceRows;
    private final int[] open;
    private int openCount;

    private Choice(Rows rows) {
        this.rows = rows;
        this.sources = new Vector[rows.count()];
        this.sourceRows = new int[rows.count()];
        this.open = rows.places();
        this.openCount = open.length;
    }

    static Node caseOf(Type type, List<Node> args) {
        return rows -> {
            Choice choice = new Choice(rows);
            for (int i = 0; i + 1 < args.size(); i += 2) {
                long[] holds = ((LongVector) args.get(i).evaluate(choice.openRows())).values();
                choice.settle(choice.take(row -> holds[row] != 0), args.get(i + 1));
            }
            choice.settle(choice.take(_ -> true), args.getLast());
            return choice.result(type);
        };
    }

    static Node coalesce(Type type, List<Node> args) {
        return rows -> {
            Choice choice = new Choice(rows);
            for (Node arg : args) {
                Vector values = arg.evaluate(choice.openRows());
                choice.record(choice.open, values);
                choice.take(row -> !values.isNull(row));
            }
            return choice.result(type);
        };
    }

    private Rows openRows() {
        return rows.subset(open, openCount);
    }

    /** Removes the open rows that pass, which are tested by their order among the open ones, and returns their places. */
    private int[] take(IntPredicate test) {
        int[] taken = new int[openCount];
        int count = 0;
        for (int i = 0; i < taken.length; i++) {
            if (test.test(i)) {
                taken[count++] = open[i];
            } else {
                open[i - count] = open[i];
            }
        }
        openCount -= count;
        return Arrays.copyOf(taken, count);
    }

    private void settle(int[] places, Node result) {
        record(places, result.evaluate(rows.subset(places, places.length)));
    }

    private void record(int[] places, Vector values) {
        for (int i = 0; i < values.size(); i++) {
            sources[places[i]] = values;
            sourceRows[places[i]] = i;
        }
    }

    private Vector result(Type type) {
        VectorBuilder result = new VectorBuilder(type, sources.length);
        for (int place = 0; place < sources.length; place++) {
            result.addFrom(sources[place], sourceRows[place]);
        }
        return result.build();
    }
}
