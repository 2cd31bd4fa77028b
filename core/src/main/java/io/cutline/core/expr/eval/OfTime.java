package io.cutline.core.expr.eval;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Interval;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Times;
import io.cutline.core.expr.value.Unit;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** A function of one time, whose other arguments are literals. It boxes no value. */
record OfTime(Node time, Type type, LongUnaryOperator function) implements Node {
    /** @param args those of the call, compiled */
    static Node orRowByRow(Expr.Call call, List<Node> args) {
        int timeAt = call.op() == Op.EPOCH_MS ? 0 : 1;
        return unboxed(call)
                .<Node>map(function -> new OfTime(args.get(timeAt), call.type(), function))
                .orElseGet(() -> RowFunction.of(call, args));
    }

    private static Optional<LongUnaryOperator> unboxed(Expr.Call call) {
        if (call.op() == Op.EPOCH_MS) {
            return Optional.of(Times::epochMillis);
        } else if (call.op() == Op.DATE_BIN
                && literal(call, 0) instanceof Interval stride
                && literal(call, 2) instanceof Long origin) {
            return zoneAt(call, 3)
                    .map(zone -> zone.isUtc()
                            ? time -> Times.bin(stride, time, origin)
                            : time -> zone.bin(stride, time, origin));
        } else if (call.op() == Op.DATE_TRUNC && call.type().isTimestamp() && literal(call, 0) instanceof String name) {
            return Unit.find(name)
                    .flatMap(unit -> zoneAt(call, 2)
                            .map(zone -> zone.isUtc()
                                    ? time -> Times.truncate(unit, time)
                                    : time -> zone.truncate(unit, time)));
        }
        return Optional.empty();
    }

    private static Optional<Zone> zoneAt(Expr.Call call, int position) {
        if (call.args().size() == position) {
            return Optional.of(Zone.UTC);
        }
        return literal(call, position) instanceof String name ? Zones.find(name) : Optional.empty();
    }

    /** Null unless the argument is one. */
    private static Object literal(Expr.Call call, int position) {
        return call.arg(position) instanceof Expr.Literal literal ? literal.value() : null;
    }

    @Override
    public Vector evaluate(Rows rows) {
        LongVector times = (LongVector) time.evaluate(rows);
        long[] results = new long[times.size()];
        for (int row = 0; row < results.length; row++) {
            results[row] = times.isNull(row) ? 0 : function.applyAsLong(times.values()[row]);
        }
        Effort.spend(results.length);
        return new LongVector(type, results, times.nulls());
    }
}
