package io.cutline.core.expr.eval;

import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.expr.value.TextTest;
import io.cutline.core.expr.value.ValueBudget;
import java.math.BigDecimal;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** One row's arguments to a function, boxed. It serves each row of a batch in turn. */
final class Args implements ValueBudget {
    private final Object[] values;
    private final LongConsumer steps;
    private final Scratch scratch;
    private long usedBytes;
    private String lastPattern;
    private Object lastPrepared;

    Args(Object[] values, Scratch scratch) {
        this.values = values;
        this.scratch = scratch;
        this.steps = scratch::spend;
    }

    /** Starts a row, beside whose value this much is already in use. */
    void start(long bytes) {
        usedBytes = bytes;
    }

    @Override
    public void cover(long bytes) {
        scratch.makeRoom(usedBytes + bytes);
    }

    @Override
    public void spend(long more) {
        scratch.spend(more);
    }

    Object[] values() {
        return values;
    }

    /** See {@link Scratch#spend}. For a function whose work can be far more than the length of its arguments. */
    LongConsumer steps() {
        return steps;
    }

    /** An argument as a pattern, which is prepared anew only if the row before had another. */
    TextTest pattern(int index, Function<String, TextTest> prepare) {
        return prepared(text(index), TextTest.class, prepare);
    }

    /** As {@link #pattern}, for anything that is made from a text alone. */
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
