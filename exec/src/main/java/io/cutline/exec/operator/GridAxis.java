package io.cutline.exec.operator;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.knob.Knob;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Gives the values of one column of a {@link GroupGrid} small places. Rows at one place have equal values, and NULL is at 0. */
final class GridAxis {
    private static final Knob MOST_PLACES = new Knob("grid_axis.most_places", 1 << 12, 8);

    /** So that a look-up seldom meets another value, which would be a mispredicted branch. */
    private static final int SLOTS_PER_VALUE = 8;

    private static final int BYTES_PER_TEXT = 64;

    /** How places are found, unless by the codes of a dictionary. */
    private enum Way {
        /** A small number is its own place, less one. */
        DIRECTLY,
        BY_BITS,
        BY_TEXT
    }

    private final long multiplier = ThreadLocalRandom.current().nextLong() | 1;

    /** A {@link Way}, a dictionary, or null before the first row. */
    private Object way;

    private int bits;
    private long version;
    private int places;

    // Open addressing. A free slot has place 0.
    private long[] slotValues = {};
    private int[] slotPlaces = {};

    private Map<String, Integer> texts = Map.of();

    /** Enough for every place so far. */
    int bits() {
        return bits;
    }

    /** It rises whenever {@link #bits} or the meaning of a place changes. */
    long version() {
        return version;
    }

    /** Writes each row's place. False if the values are too many, or of a kind that it does not know. */
    boolean place(Vector column, int[] into) {
        CodedText coded = ObjectVector.codesOf(column);
        boolean placed = switch (column) {
            case LongVector(var _, long[] values, boolean[] nulls) ->
                (way != Way.BY_BITS && directly(values, nulls, into)) || byBits(values, nulls, into);
            case DoubleVector(double[] values, boolean[] nulls) -> byBits(bitsOf(values), nulls, into);
            case ObjectVector _ when coded != null -> byCodes(coded, into);
            case ObjectVector objects -> column.type() == Type.TEXT && byText(objects.values(), into);
        };
        int needed = Integer.SIZE - Integer.numberOfLeadingZeros(places);
        if (needed > bits) {
            bits = needed;
            version++;
        }
        return placed;
    }

    private void go(Object wanted) {
        if (!wanted.equals(way)) {
            way = wanted;
            version++;
            bits = 0;
            places = 0;
            slotValues = new long[wanted == Way.BY_BITS ? 2 * SLOTS_PER_VALUE : 0];
            slotPlaces = new int[slotValues.length];
            texts = wanted == Way.BY_TEXT ? new HashMap<>() : Map.of();
        }
    }

    private boolean byCodes(CodedText coded, int[] into) {
        go(coded.dictionary());
        int[] codes = coded.codes();
        int all = 0;
        for (int row = 0; row < codes.length; row++) {
            into[row] = codes[row] + 1;
            all |= codes[row] + 1;
        }
        places |= all;
        return places < MOST_PLACES.value();
    }

    private boolean directly(long[] values, boolean[] nulls, int[] into) {
        long all = 0;
        for (int row = 0; row < values.length; row++) {
            into[row] = (int) values[row] + 1;
            all |= values[row] | (values[row] + 1);
        }
        if (all < 0 || all >= MOST_PLACES.value()) {
            return false;
        }
        go(Way.DIRECTLY);
        places |= (int) all;
        clearNulls(nulls, into);
        return true;
    }

    private static long[] bitsOf(double[] values) {
        long[] all = new long[values.length];
        for (int row = 0; row < all.length; row++) {
            all[row] = Double.doubleToRawLongBits(values[row]);
        }
        return all;
    }

    private boolean byBits(long[] values, boolean[] nulls, int[] into) {
        go(Way.BY_BITS);
        for (int row = findKnown(values, 0, into); row < values.length; row = findKnown(values, row, into)) {
            if (++places >= MOST_PLACES.value()) {
                return false;
            }
            if (SLOTS_PER_VALUE * places > slotValues.length) {
                grow();
            }
            put(values[row], places);
        }
        clearNulls(nulls, into);
        return true;
    }

    /** Places the rows from this one up to the first with a new value, and gives that. */
    private int findKnown(long[] values, int from, int[] into) {
        long[] known = slotValues;
        int[] theirs = slotPlaces;
        int mask = known.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int row = from; row < values.length; row++) {
            long value = values[row];
            int slot = slotOf(value, shift);
            while (known[slot] != value && theirs[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            if (theirs[slot] == 0) {
                return row;
            }
            into[row] = theirs[slot];
        }
        return values.length;
    }

    /** Twice, since one product leaves evenly spaced values in clumps for some multipliers. */
    private int slotOf(long value, int shift) {
        long once = value * multiplier;
        return (int) (((once ^ (once >>> Integer.SIZE)) * multiplier) >>> shift);
    }

    private void put(long value, int place) {
        int mask = slotValues.length - 1;
        int slot = slotOf(value, Long.numberOfLeadingZeros(mask));
        while (slotPlaces[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slotValues[slot] = value;
        slotPlaces[slot] = place;
    }

    private void grow() {
        long[] values = slotValues;
        int[] theirs = slotPlaces;
        slotValues = new long[2 * values.length];
        slotPlaces = new int[slotValues.length];
        for (int slot = 0; slot < values.length; slot++) {
            if (theirs[slot] != 0) {
                put(values[slot], theirs[slot]);
            }
        }
    }

    private static void clearNulls(boolean[] nulls, int[] into) {
        for (int row = 0; nulls != null && row < nulls.length; row++) {
            into[row] = nulls[row] ? 0 : into[row];
        }
    }

    /** A join's table repeats its strings by reference, and a join index gives each member's rows together. */
    @SuppressWarnings("ReferenceEquality")
    private boolean byText(Object[] values, int[] into) {
        go(Way.BY_TEXT);
        Object last = null;
        int place = 0;
        for (int row = 0; row < values.length; row++) {
            if (values[row] != last) {
                last = values[row];
                if (last instanceof String text && text.length() > CodedText.LONGEST) {
                    return false;
                }
                place = last == null ? 0 : texts.computeIfAbsent((String) last, _ -> ++places);
                if (places >= MOST_PLACES.value()) {
                    return false;
                }
            }
            into[row] = place;
        }
        return true;
    }

    long sizeInBytes() {
        return (long) (Long.BYTES + Integer.BYTES) * slotValues.length + (long) BYTES_PER_TEXT * texts.size();
    }
}
