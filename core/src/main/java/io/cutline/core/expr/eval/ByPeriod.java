package io.cutline.core.expr.eval;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Unit;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.expr.value.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A function of a time that has one value throughout each local day, hour or minute, as {@code date_trunc} has. If a batch spans
 * far fewer of those periods than it has rows, the function is evaluated for one row of each period.
 *
 * @param function reads the time as its only column
 */
record ByPeriod(Node time, Zone zone, long periodMicros, Node function) implements Node {
    private static final Set<Unit> FIELDS_OF_DAY = EnumSet.of(Unit.DOW, Unit.ISODOW, Unit.DOY, Unit.ISOYEAR);
    private static final long DAY = Unit.DAY.longestMicros();

    /** @param args those of the call, compiled */
    static Node orRowByRow(Expr.Call call, List<Node> args) {
        int timeAt = call.op() == Op.CAST || call.op() == Op.CAST_IN_ZONE ? 0 : 1;
        Optional<Zone> zone = args.size() == timeAt + 1
                ? Optional.of(Zone.UTC)
                : textOf(call.args().getLast()).flatMap(Zones::find);
        long periodMicros = zone.isPresent() && call.arg(timeAt).type().isTimestamp() ? periodOf(call) : 0;
        // An hour that the clocks repeat has two starts.
        if (periodMicros == 0
                || (call.op() == Op.DATE_TRUNC
                        && periodMicros < DAY
                        && !zone.get().isUtc())) {
            return OfTime.orRowByRow(call, args);
        }
        List<Node> overColumn = new ArrayList<>(args);
        overColumn.set(timeAt, rows -> rows.column(0));
        return new ByPeriod(args.get(timeAt), zone.get(), periodMicros, OfTime.orRowByRow(call, overColumn));
    }

    /**
     * A call on such a function and on constants, as in {@code extract(month FROM t) = 3}, has one value throughout each period too.
     *
     * @param compile gives the call's node for some arguments
     */
    static Optional<Node> around(Expr.Call call, List<Node> args, Function<List<Node>, Node> compile) {
        List<Node> varying =
                args.stream().filter(arg -> !(arg instanceof Constant)).limit(2).toList();
        // A NULL time gives NULL.
        if (varying.size() != 1 || !(varying.getFirst() instanceof ByPeriod inner) || !Exprs.isStrict(call.op())) {
            return Optional.empty();
        }
        List<Node> overColumn = args.stream()
                .map(arg -> arg instanceof Constant ? arg : inner.function)
                .toList();
        return Optional.of(new ByPeriod(inner.time, inner.zone, inner.periodMicros, compile.apply(overColumn)));
    }

    /** 0 if it has none. */
    private static long periodOf(Expr.Call call) {
        if (call.op() == Op.CAST || call.op() == Op.CAST_IN_ZONE) {
            return call.type() == Type.DATE ? DAY : 0;
        }
        return textOf(call.arg(0))
                .flatMap(Unit::find)
                .map(unit -> FIELDS_OF_DAY.contains(unit) ? DAY : Math.min(DAY, unit.longestMicros()))
                .filter(micros -> micros >= Unit.MINUTE.longestMicros())
                .orElse(0L);
    }

    private static Optional<String> textOf(Expr expr) {
        return expr instanceof Expr.Literal literal && literal.value() instanceof String text
                ? Optional.of(text)
                : Optional.empty();
    }

    @Override
    public Vector evaluate(Rows rows) {
        LongVector times = (LongVector) time.evaluate(rows);
        long[] local = zone.isUtc() ? times.values() : onTheClock(times.values());
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        boolean[] nulls = times.nulls();
        for (int row = 0; row < local.length; row++) {
            if (nulls == null || !nulls[row]) {
                earliest = Math.min(earliest, local[row]);
                latest = Math.max(latest, local[row]);
            }
        }
        long first = Math.floorDiv(earliest, periodMicros);
        long periods = Math.floorDiv(latest, periodMicros) - first + 1;
        if (earliest > latest || periods > local.length / 2) {
            return apply(times, rows.scratch());
        }
        int[] rowOf = new int[(int) periods];
        Arrays.fill(rowOf, -1);
        int[] periodOf = new int[local.length];
        long start = first * periodMicros;
        // A product in place of a division, which is several times slower. It falls short by one at most.
        long inverse = Long.divideUnsigned(-1, periodMicros);
        for (int row = 0; row < local.length; row++) {
            if (nulls != null && nulls[row]) {
                periodOf[row] = -1;
                continue;
            }
            long distance = local[row] - start;
            long period = Math.multiplyHigh(distance, inverse);
            period += (periodMicros - 1 - (distance - period * periodMicros)) >>> (Long.SIZE - 1);
            periodOf[row] = (int) period;
            rowOf[(int) period] = row;
        }
        return apply(times.gather(rowOf, rowOf.length), rows.scratch()).gather(periodOf, periodOf.length);
    }

    private long[] onTheClock(long[] instants) {
        long[] local = new long[instants.length];
        Arrays.setAll(local, row -> instants[row] + TimeUnit.SECONDS.toMicros(zone.offsetSeconds(instants[row])));
        return local;
    }

    private Vector apply(Vector times, Scratch scratch) {
        return function.evaluate(Rows.of(times, scratch));
    }
}
