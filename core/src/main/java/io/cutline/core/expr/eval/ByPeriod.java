package io.cutline.core.expr.eval;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * A function of a time that has one value throughout each day, hour or minute of UTC, as {@code date_trunc} has. If a batch spans
 * far fewer of those periods than it has rows, the function is evaluated once for each period.
 *
 * @param function reads the time as its only column
 */
record ByPeriod(Node time, long periodMicros, Node function) implements Node {
    private static final Set<Unit> FIELDS_OF_DAY = EnumSet.of(Unit.DOW, Unit.ISODOW, Unit.DOY, Unit.ISOYEAR);

    /** @param args those of the call, compiled */
    static Node orRowByRow(Expr.Call call, List<Node> args) {
        long periodMicros = periodOf(call);
        if (periodMicros == 0) {
            return RowFunction.of(call, args);
        }
        List<Node> overColumn = new ArrayList<>(args);
        overColumn.set(args.size() - 1, rows -> rows.column(0));
        return new ByPeriod(args.getLast(), periodMicros, RowFunction.of(call, overColumn));
    }

    /** 0 if it has none. A zone would be the last argument. */
    private static long periodOf(Expr.Call call) {
        long day = Unit.DAY.longestMicros();
        if (!call.args().getLast().type().isTimestamp()) {
            return 0;
        } else if (call.op() == Op.CAST) {
            return call.type() == Type.DATE ? day : 0;
        }
        return call.arg(0) instanceof Expr.Literal literal && literal.value() instanceof String name
                ? Unit.find(name)
                        .map(unit -> FIELDS_OF_DAY.contains(unit) ? day : Math.min(day, unit.longestMicros()))
                        .filter(micros -> micros >= Unit.MINUTE.longestMicros())
                        .orElse(0L)
                : 0;
    }

    @Override
    public Vector evaluate(Rows rows) {
        LongVector times = (LongVector) time.evaluate(rows);
        long[] values = times.values();
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int row = 0; row < values.length; row++) {
            if (!times.isNull(row)) {
                earliest = Math.min(earliest, values[row]);
                latest = Math.max(latest, values[row]);
            }
        }
        long first = Math.floorDiv(earliest, periodMicros);
        long periods = Math.floorDiv(latest, periodMicros) - first + 1;
        if (earliest > latest || periods > values.length / 2) {
            return apply(times, rows.scratch());
        }
        long[] starts = new long[(int) periods];
        Arrays.setAll(starts, period -> (first + period) * periodMicros);
        int[] periodOf = new int[values.length];
        for (int row = 0; row < values.length; row++) {
            periodOf[row] = times.isNull(row) ? -1 : (int) ((values[row] - starts[0]) / periodMicros);
        }
        return apply(new LongVector(times.type(), starts, null), rows.scratch()).gather(periodOf, periodOf.length);
    }

    private Vector apply(Vector times, Scratch scratch) {
        return function.evaluate(Rows.of(times, scratch));
    }
}
