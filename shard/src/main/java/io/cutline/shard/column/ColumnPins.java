package io.cutline.shard.column;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The large columns that one scan holds. The cache keeps them meanwhile, so they stay charged and other scans share them. For one thread. */
public final class ColumnPins {
    private static final ScopedValue<ColumnPins> CURRENT = ScopedValue.newInstance();

    private final Set<ColumnUse> held = new HashSet<>();

    /** Pins the columns that a scan asks for on this thread, until it ends. */
    public boolean during(BooleanSupplier scan) {
        try {
            return ScopedValue.where(CURRENT, this).call(scan::getAsBoolean);
        } finally {
            release();
        }
    }

    /** As {@link #during}, for a scan of one part. A small part's columns are not worth it. */
    public static boolean whileReading(ColumnSource part, BooleanSupplier scan) {
        return PartColumns.isLarge(part) ? new ColumnPins().during(scan) : scan.getAsBoolean();
    }

    /** Says that the scan no longer holds those that it has asked for so far. */
    public void release() {
        held.forEach(ColumnUse::unpin);
        held.clear();
    }

    static void pin(ColumnUse column) {
        if (CURRENT.isBound() && CURRENT.get().held.add(column)) {
            column.pin();
        }
    }
}
