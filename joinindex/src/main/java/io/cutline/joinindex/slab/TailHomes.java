package io.cutline.joinindex.slab;

import org.apache.lucene.util.ArrayUtil;

/** The home of each row of a tail by one {@link Link}, as {@link LinkedHomes} has a run's. Scans bring it up to date. Thread-safe. */
final class TailHomes {
    private static final int ROWS_AT_ONCE = 1024;

    private record Known(Object link, int[] homes, int rows) {}

    private volatile Known known = new Known(new Object(), new int[0], 0);

    /** By row, its home plus one. 0 says nothing. */
    int[] of(Link link, LooseRows tail) {
        Known now = known;
        return now.link.equals(link.identity()) && now.rows >= tail.size() ? now.homes : extend(link, tail);
    }

    private synchronized int[] extend(Link link, LooseRows tail) {
        Known before = known.link.equals(link.identity()) ? known : new Known(link.identity(), new int[0], 0);
        int[] homes = ArrayUtil.grow(before.homes, tail.size());
        int[] rows = new int[Math.clamp(tail.size() - before.rows, 0, ROWS_AT_ONCE)];
        long[] found = new long[rows.length];
        for (int from = before.rows; from < tail.size(); from += rows.length) {
            int count = Math.min(rows.length, tail.size() - from);
            for (int i = 0; i < count; i++) {
                rows[i] = from + i;
            }
            link.readHomes(tail, rows, count, found);
            for (int i = 0; i < count; i++) {
                homes[from + i] = (int) found[i] + 1;
            }
        }
        known = new Known(before.link, homes, Math.max(before.rows, tail.size()));
        return homes;
    }

    long bytes() {
        return 4L * known.homes.length;
    }
}
