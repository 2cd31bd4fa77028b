package io.cutline.cluster.ticket;

import io.cutline.core.knob.Knob;
import java.util.function.LongPredicate;
import org.apache.lucene.internal.hppc.IntLongHashMap;

/**
 * The highest number of a read, or of a write that has passed, for each recent key. It keeps two generations of keys, and knows how far back they reach.
 * A key is a hash, so two documents may seem to be one, which costs only a round trip. Its {@link TicketLine} guards it.
 */
final class RecentTouches {
    /** Half a second of the fastest load that one group takes. A ticket that is older than two generations is sent back. */
    private static final Knob KEYS_PER_GENERATION = new Knob("tickets.keys_per_generation", 12_000, 1);

    private static final int BYTES_PER_SLOT = Integer.BYTES + Long.BYTES;

    private final LongPredicate mayHoldBytes;
    private IntLongHashMap newer = new IntLongHashMap();
    private IntLongHashMap older = new IntLongHashMap();

    /** Any request up to this number may have touched any key. */
    private long forgottenThrough;

    private long olderThrough;
    private long newerThrough;

    /** @param start below every request's number */
    RecentTouches(long start, LongPredicate mayHoldBytes) {
        this.mayHoldBytes = mayHoldBytes;
        forgottenThrough = start;
        olderThrough = start;
        newerThrough = start;
    }

    /** No request with a higher number has touched this key. */
    long last(int key) {
        return Math.max(forgottenThrough, Math.max(newer.getOrDefault(key, 0), older.getOrDefault(key, 0)));
    }

    /** @param number may be below an earlier one, since a write counts only once it passes */
    void touch(int[] keys, long number) {
        if (newer.size() >= KEYS_PER_GENERATION.value()) {
            forgetOlder();
        }
        for (int key : keys) {
            long before = newer.put(key, number);
            if (before > number) {
                newer.put(key, before);
            }
        }
        newerThrough = Math.max(newerThrough, number);
        trim();
    }

    /** Says that a request touches every key. */
    void touchAll(long number) {
        assert number >= newerThrough;
        newerThrough = number;
        forgetOlder();
        forgetOlder();
        trim();
    }

    /** Forgets what the budget has no room for. */
    void trim() {
        while (!mayHoldBytes.test(bytesOf(newer) + bytesOf(older))) {
            forgetOlder();
        }
    }

    private static long bytesOf(IntLongHashMap generation) {
        return generation.isEmpty() ? 0 : (long) BYTES_PER_SLOT * generation.keys.length;
    }

    private void forgetOlder() {
        forgottenThrough = olderThrough;
        older = newer;
        olderThrough = newerThrough;
        newer = new IntLongHashMap();
    }
}
