package io.cutline.cluster.ticket;

import io.cutline.core.knob.Knob;
import java.util.function.LongPredicate;
import org.apache.lucene.internal.hppc.IntLongHashMap;

/**
 * The number of the last request that touched each recent key. It keeps two generations of keys, and knows how far back they reach.
 * A key is a hash, so two documents may seem to be one, which costs only a round trip. Its {@link TicketLine} guards it.
 */
final class RecentTouches {
    /** Half a second of the fastest load that one group takes. A ticket that is older than two generations is sent back. */
    private static final Knob KEYS_PER_GENERATION = new Knob("tickets.keys_per_generation", 12_000, 1);

    private static final int BYTES_PER_SLOT = Integer.BYTES + Long.BYTES;

    private final LongPredicate mayHoldBytes;
    private IntLongHashMap newer = new IntLongHashMap();
    private IntLongHashMap older = new IntLongHashMap();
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

    /** Any request up to this number may have touched any key. */
    long forgottenThrough() {
        return forgottenThrough;
    }

    /** The last request to have touched this key, or {@link #forgottenThrough} if none since has. */
    long last(int key) {
        long number = newer.getOrDefault(key, 0);
        return number == 0 ? older.getOrDefault(key, forgottenThrough) : number;
    }

    void touch(int[] keys, long number) {
        assert number > newerThrough;
        if (newer.size() >= KEYS_PER_GENERATION.value()) {
            forgetOlder();
        }
        for (int key : keys) {
            newer.put(key, number);
        }
        newerThrough = number;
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
