package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import org.apache.lucene.util.ArrayUtil;

/**
 * The lowest and the highest code of one column in each <i>zone</i> of a tail, which is some consecutive rows. Scans bring it up to date
 * as they need it. Thread-safe.
 */
final class TailZones {
    static final int ZONE_ROWS = 64;

    /** Never changes for the zones that it has. Both extremes are as far apart as can be for a zone that has a NULL. */
    record Extremes(long[] lowAndHigh, int zones) {
        /** Whether a zone may have a NULL, or a code from one to another. */
        boolean mayHave(int zone, long low, long high) {
            return zone >= zones || (lowAndHigh[2 * zone] <= high && lowAndHigh[2 * zone + 1] >= low);
        }
    }

    private volatile Extremes known = new Extremes(new long[0], 0);

    /** Of at least the whole zones among so many rows. */
    Extremes through(CodeReader codes, int rows) {
        Extremes now = known;
        return now.zones >= rows / ZONE_ROWS ? now : extend(codes, rows / ZONE_ROWS);
    }

    private synchronized Extremes extend(CodeReader codes, int zones) {
        Extremes before = known;
        long[] all = ArrayUtil.grow(before.lowAndHigh, 2 * zones);
        int[] rows = new int[ZONE_ROWS];
        long[] values = new long[ZONE_ROWS];
        for (int zone = before.zones; zone < zones; zone++) {
            boolean hasNull = false;
            for (int i = 0; i < ZONE_ROWS; i++) {
                rows[i] = ZONE_ROWS * zone + i;
                hasNull |= codes.isNull(rows[i]);
            }
            codes.read(rows, ZONE_ROWS, values, 0);
            long low = hasNull ? Long.MIN_VALUE : Long.MAX_VALUE;
            long high = ~low;
            for (long value : values) {
                low = Math.min(low, value);
                high = Math.max(high, value);
            }
            all[2 * zone] = low;
            all[2 * zone + 1] = high;
        }
        known = new Extremes(all, Math.max(zones, before.zones));
        return known;
    }
}
