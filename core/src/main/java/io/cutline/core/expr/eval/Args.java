package io.cutline.core.expr.eval;

import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.expr.value.ValueBudget;
import io.cutline.core.memory.Reservation;
import java.math.BigDecimal;
import java.util.function.Function;

/** One row's arguments to a function, boxed. It serves each row of a batch in turn. */
final class Args implements ValueBudget {
    private final Object[] values;
    private final Reservation preparedRoom;
    private final Scratch scratch;
    private long usedBytes;
    private String lastPattern;
    private Object lastPrepared;

    Args(Object[] values, Scratch scratch, Reservation preparedRoom) {
        this.values = values;
        this.scratch = scratch;
        this.preparedRoom = preparedRoom;
    }

    /** Starts a row, beside whose value this much is already in use. */
    void start(long bytes) {
        usedBytes = bytes;
    }

    @Override
    public void cover(long bytes) {
        scratch.makeRoom(usedBytes + bytes);
    }

    /** Charges for what is {@linkplain #prepared prepared}, until the batch ends. Fewer rows at a time would not lessen it. */
    void coverPrepared(long bytes) {
        preparedRoom.cover(bytes);
    }

    Object[] values() {
        return values;
    }

    /** What is made from a text alone, such as a pattern. It is made anew only if the row before had another. */
    <T> T prepared(String text, Class<T> kind, Function<String, T> prepare) {
        if (!text.equals(lastPattern)) {
            lastPrepared = prepare.apply(text);
            lastPattern = text;
        }
        return kind.cast(lastPrepared);
    }

    int count() {
        return values.length;
    }

    Object get(int index) {
        return values[index];
    }

    long whole(int index) {
        return (Long) values[index];
    }

    double real(int index) {
        return (Double) values[index];
    }

    BigDecimal numeric(int index) {
        return (BigDecimal) values[index];
    }

    Interval interval(int index) {
        return (Interval) values[index];
    }

    String text(int index) {
        return (String) values[index];
    }

    /** An optional argument, which is a space when it is left out. */
    String textOrSpace(int index) {
        return index < values.length ? text(index) : " ";
    }

    SqlArray array(int index) {
        return (SqlArray) values[index];
    }

    long wholeOr(int index, long ifLeftOut) {
        return index < values.length ? whole(index) : ifLeftOut;
    }
}
