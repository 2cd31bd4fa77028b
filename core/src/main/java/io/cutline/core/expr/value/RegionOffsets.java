package io.cutline.core.expr.value;

import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongUnaryOperator;

/** A region's seconds east of Greenwich, at each second since 1970. It remembers them for spans of three days. Thread-safe. */
final class RegionOffsets implements LongUnaryOperator {
    private static final int SPAN_BITS = 18;

    /** Four years' worth. */
    private static final int SLOTS = 512;

    /** In place of an offset, for a span in which the clocks change. */
    private static final int VARIES = Integer.MIN_VALUE;

    private final ZoneRules rules;

    /** Each has a span's number in its upper half, and its offset in the lower. */
    private final AtomicLongArray slots = new AtomicLongArray(SLOTS);

    RegionOffsets(ZoneRules rules) {
        this.rules = rules;
        // An empty slot would pass for this span's.
        slots.set(0, entryOf(0));
    }

    @Override
    public long applyAsLong(long second) {
        long span = second >> SPAN_BITS;
        int slot = (int) span & (SLOTS - 1);
        long entry = slots.getOpaque(slot);
        if (entry >> Integer.SIZE != span) {
            entry = entryOf(span);
            slots.setOpaque(slot, entry);
        }
        return (int) entry == VARIES ? lookUp(second) : (int) entry;
    }

    private long entryOf(long span) {
        long start = span << SPAN_BITS;
        ZoneOffsetTransition next = rules.nextTransition(Instant.ofEpochSecond(start));
        boolean varies = next != null && next.toEpochSecond() >> SPAN_BITS == span;
        return (span << Integer.SIZE) | Integer.toUnsignedLong(varies ? VARIES : lookUp(start));
    }

    private int lookUp(long second) {
        return rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds();
    }
}
