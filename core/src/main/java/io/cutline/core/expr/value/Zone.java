package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.DAY;
import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.data.Interval;
import java.util.function.LongUnaryOperator;

/**
 * A time zone. It converts between an instant ({@code timestamptz}) and the local time that its clocks show then ({@code
 * timestamp}), both in microseconds since 1970. {@link Zones} finds one by name.
 */
public final class Zone {
    public static final Zone UTC = new Zone("UTC", 0);

    private final String name;
    private final LongUnaryOperator offsets;
    private final boolean utc;

    /** @param offsets the seconds east of Greenwich, at each second since 1970 */
    Zone(String name, LongUnaryOperator offsets) {
        this.name = name;
        this.offsets = offsets;
        this.utc = false;
    }

    Zone(String name, long offsetSeconds) {
        this.name = name;
        this.offsets = _ -> offsetSeconds;
        this.utc = offsetSeconds == 0;
    }

    /** As {@code SHOW TimeZone} gives it. */
    public String name() {
        return name;
    }

    /** Whether its clocks always show UTC, under whatever name. */
    public boolean isUtc() {
        return utc;
    }

    /** The seconds east of Greenwich at this instant. */
    public long offsetSeconds(long instant) {
        return offsets.applyAsLong(Math.floorDiv(instant, SECOND));
    }

    public long toLocal(long instant) {
        return shift(instant, offsetSeconds(instant));
    }

    /**
     * As in PostgreSQL, a time that the clocks skipped has the offset from before the change, and one that they showed twice
     * has the offset from after it. This relies on no zone changing twice in two days.
     */
    public long toInstant(long local) {
        long after = offsetSeconds(local + DAY);
        boolean changed = offsetSeconds(local - after * SECOND) == after;
        return shift(local, -(changed ? after : offsetSeconds(local - DAY)));
    }

    /** Months, and then days, move the local date and keep the local time. The rest is time that elapses. */
    public long add(long instant, Interval interval) {
        long moved = instant;
        if (interval.months() != 0) {
            moved = toInstant(Times.add(toLocal(moved), new Interval(interval.months(), 0, 0)));
        }
        if (interval.days() != 0) {
            moved = toInstant(Times.add(toLocal(moved), new Interval(0, interval.days(), 0)));
        }
        return Times.add(moved, new Interval(0, 0, interval.micros()));
    }

    /** A unit shorter than a day keeps the instant's offset, so an hour that the clocks repeat stays two hours. */
    public long truncate(Unit unit, long instant) {
        long offset = offsetSeconds(instant);
        long start = Times.truncate(unit, shift(instant, offset));
        return unit.micros > 0 ? shift(start, -offset) : toInstant(start);
    }

    /**
     * Bins the local time. A bin begins each time that the clocks show its start or skip that, and lasts until the next does. So an
     * hour that they repeat stays two hours.
     */
    public long bin(Interval stride, long instant, long localOrigin) {
        long offset = offsetSeconds(instant);
        long start = Times.bin(stride, shift(instant, offset), localOrigin);
        long sameOffset = shift(start, -offset);
        long earlier = Math.max(sameOffset, instant - DAY);
        long earlierOffset = offsetSeconds(earlier);
        if (earlierOffset > offset) {
            return bin(stride, changeBetween(earlier, instant) - 1, localOrigin);
        } else if (earlierOffset == offset && earlier == sameOffset) {
            return sameOffset;
        }
        long shown = toInstant(start);
        return toLocal(shown) == start ? shown : changeBetween(shown - DAY, shown);
    }

    /** The first instant with the offset of {@code after}, which is not that of {@code before}. */
    private long changeBetween(long before, long after) {
        long middle = before + (after - before) / 2;
        if (middle == before) {
            return after;
        }
        return offsetSeconds(middle) == offsetSeconds(after)
                ? changeBetween(before, middle)
                : changeBetween(middle, after);
    }

    static long shift(long timestamp, long seconds) {
        return Times.timestamp(Times.day(timestamp), Times.timeOfDay(timestamp) + seconds * SECOND);
    }
}
