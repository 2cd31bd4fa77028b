package io.cutline.shard;

import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** What one replica keeps for its {@link Pins}. Thread-safe. */
public interface ShardPins {
    /** Only {@link ShardStore#pinnedScanner} and {@link ShardStore#pinnedJoins} can read it. It is ready only if this very pin is fixed at that number. */
    Shard.Opened openReader(UUID pin, long seqNo);

    /** Whether the replica is open, and has this very pin fixed at that number. */
    boolean isFixed(UUID pin, long seqNo);

    /**
     * Whether this replica has applied a hold, and has every row that it needs, also after a crash. That is in doubt only for a hold
     * on a number that had been passed already. Slow, since it commits.
     */
    boolean secure(UUID pin) throws IOException;

    Report report();

    /** @param total counts once what several pins keep */
    record Report(List<Kept> pins, Cost total) {}

    record Kept(Pins.Pin pin, Cost cost) {}

    /** Superseded versions that merges would have dropped, and what they take on disk. */
    record Cost(long versions, long bytes) {
        public static final Cost NONE = new Cost(0, 0);

        public Cost plus(Cost other) {
            return new Cost(versions + other.versions, bytes + other.bytes);
        }
    }
}
