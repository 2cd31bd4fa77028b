package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Decimals;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.Strings;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.Reservation;
import io.cutline.core.wire.Tags;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Calls a function once for each row. A strict one is not called for a row that has a NULL argument.
 *
 * @param growth see {@link TextFunctions#growth}
 */
record RowFunction(Type type, boolean strict, List<Node> args, Body body, ToLongFunction<Args> growth) implements Node {
    /** For each character that a function reads or adds: two bytes in its result, and as many in a buffer on the way. */
    private static final int WORKING_BYTES_PER_CHAR = 4;

    private static final int BYTES_PER_OBJECT = 48;

    /** So that narrow rows seldom have to ask. */
    private static final int ROOM_AHEAD_BYTES = 32 << 10;

    /** High, since a call on small numerics may work on very long ones. */
    private static final int STEPS_PER_CALL = 512;

    interface Body {
        Object apply(Args args);
    }

    static Node of(Expr.Call call, List<Node> args) {
        return new RowFunction(call.type(), Exprs.isStrict(call.op()), args, bodyOf(call), TextFunctions.growth(call));
    }

    private static Body bodyOf(Expr.Call call) {
        return switch (call.op()) {
            case CAST -> {
                Type from = call.arg(0).type();
                yield a -> Casts.cast(a.get(0), from, call.type());
            }
            case DECIMAL -> a -> Decimals.of(a.get(0), (int) a.whole(1));
            case NOT_DISTINCT -> RowFunction::notDistinct;
            case NULLIF -> a -> notDistinct(a) ? null : a.get(0);
            case ONLY_ROW -> RowFunction::onlyRow;
            case RAISE ->
                a -> {
                    throw Tags.constant(ErrorCode.class, ((Long) a.values()[0]).intValue())
                            .error(a.text(1));
                };
            case GREATEST -> a -> extreme(a, 1);
            case LEAST -> a -> extreme(a, -1);
            default ->
                TextFunctions.find(call)
                        .or(() -> ArrayFunctions.find(call))
                        .or(() -> JsonFunctions.find(call))
                        .or(() -> RegexFunctions.find(call))
                        .or(() -> TimeFunctions.find(call))
                        .or(() -> NumberFunctions.find(call))
                        .orElseThrow(() -> new IllegalArgumentException("cannot evaluate " + call));
        };
    }

    private static boolean notDistinct(Args a) {
        return Objects.equals(Values.key(a.get(0)), Values.key(a.get(1)));
    }

    private static Object onlyRow(Args a) {
        if (a.get(0) != null && a.whole(0) > 1) {
            throw ErrorCode.TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression");
        }
        return a.get(1);
    }

    private static Object extreme(Args a, int direction) {
        Object best = null;
        for (Object value : a.values()) {
            if (value != null && (best == null || direction * Values.compare(value, best) > 0)) {
                best = value;
            }
        }
        return best;
    }

    @Override
    public Vector evaluate(Rows rows) {
        // A call on constants is here because its result was too large to fold. Its rows can share one.
        if (rows.count() > 1 && args.stream().allMatch(Constant.class::isInstance)) {
            return new Constant(evaluate(rows.subset(new int[1], 1))).evaluate(rows);
        }
        try (Reservation preparedRoom = rows.scratch().apart()) {
            return evaluate(rows, preparedRoom);
        }
    }

    private Vector evaluate(Rows rows, Reservation preparedRoom) {
        Scratch scratch = rows.scratch();
        long heldBefore = scratch.heldBytes();
        scratch.hold((long) Long.BYTES * rows.count() * args.size());
        Vector[] columns = new Vector[args.size()];
        Arrays.setAll(columns, i -> args.get(i).evaluate(rows));
        long argumentBytes = scratch.heldBytes() - heldBefore;
        boolean makesObjects = type.storage() == Type.Storage.OBJECT;
        Args current = new Args(new Object[columns.length], scratch, preparedRoom);
        VectorBuilder result = new VectorBuilder(type, rows.count());
        long madeBytes = 0;
        long roomBytes = 0;
        for (int row = 0; row < rows.count(); row++) {
            boolean anyNull = false;
            long chars = 0;
            for (int i = 0; i < columns.length; i++) {
                Object value = columns[i].get(row);
                current.values()[i] = value;
                anyNull |= value == null;
                chars += length(value);
                Values.spendOn(value);
            }
            Effort.spend(STEPS_PER_CALL + columns.length);
            if (strict && anyNull) {
                result.addNull();
                continue;
            }
            chars += growth == null ? 0 : addedChars(current);
            long neededBytes = madeBytes + WORKING_BYTES_PER_CHAR * chars;
            if (neededBytes >= roomBytes) {
                roomBytes = neededBytes + ROOM_AHEAD_BYTES;
                scratch.makeRoom(roomBytes);
            }
            current.start(neededBytes);
            Object value = body.apply(current);
            if (makesObjects) {
                madeBytes += BYTES_PER_OBJECT + ObjectVector.widthOf(value);
                Values.spendOn(value);
            }
            result.add(value);
        }
        scratch.release(argumentBytes);
        scratch.hold(madeBytes);
        return result.build();
    }

    private long addedChars(Args row) {
        long added = Math.max(0, growth.applyAsLong(row));
        Strings.checkGrowth(added);
        return added;
    }

    /** Of a number, roughly its digits. An array is copied by few functions, which count that as growth. */
    private static int length(Object value) {
        return value instanceof String text
                ? text.length()
                : value instanceof SqlArray ? 0 : (int) ObjectVector.widthOf(value);
    }
}
