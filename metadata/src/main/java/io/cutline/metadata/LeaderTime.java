package io.cutline.metadata;

import io.cutline.core.wire.Since;

/**
 * An instant on a leader's monotonic clock. Leaders tell theirs, and each change that is sent to one names the instant at which it
 * expires. So no socket, relay or queue can deliver it after its sender has given up. See journal/bugs/121-late-requests.md.
 *
 * @param leadership tells this leader's time in office from every other of its group
 */
@Since(8)
public record LeaderTime(long leadership, long nanos) {
    /** For a sender that has yet to hear a leader's time. No leader takes what expires then. */
    public static final LeaderTime UNHEARD = new LeaderTime(0, 0);

    /** What a leader said, and this node's {@code AwakeClock} when that had arrived. */
    public record Heard(LeaderTime said, long arrivedNanos) {
        /** The leader's time when this node's clock reads that, or somewhat less, if both clocks run alike. */
        public LeaderTime likelyAt(long ownNanos) {
            return new LeaderTime(said.leadership, said.nanos + ownNanos - arrivedNanos);
        }

        /** An instant that the leader has passed when this node's clock reads that. Its clock may run a twentieth slower. */
        public LeaderTime passedBy(long ownNanos) {
            long aheadNanos = ownNanos - arrivedNanos;
            return new LeaderTime(said.leadership, said.nanos + aheadNanos - Math.abs(aheadNanos) / 20);
        }
    }

    /** False for another leader's instant, of which nothing is known. */
    public boolean isBefore(LeaderTime other) {
        return leadership == other.leadership && nanos - other.nanos < 0;
    }

    /** For two instants of a group whose leaderships are its terms. */
    public LeaderTime later(LeaderTime other) {
        return leadership < other.leadership || isBefore(other) ? other : this;
    }
}
