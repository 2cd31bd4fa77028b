package io.cutline.shard.part;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/**
 * Bounds the documents that live on because something has yet to follow their {@link Change}s, for all a node's shards together.
 * Whatever is further behind the node's writes than the limit finds its chain broken. Thread-safe.
 */
public final class ChangeBacklog {
    private static final long BYTES_PER_STRETCH = 64 << 10;

    /** Some writes of one shard, and a link among them that is gone once nothing has it ahead. */
    private record Stretch(WeakReference<Change> link, long bytes) {}

    private final long limitBytes;
    private final Queue<Stretch> stretches = new ArrayDeque<>();
    private long totalBytes;

    public ChangeBacklog(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    private synchronized void add(Stretch stretch) {
        // The newest always stays, or a follower would have no chance at an entry that is wider than the limit.
        while (totalBytes > limitBytes) {
            Stretch oldest = stretches.remove();
            totalBytes -= oldest.bytes();
            Optional.ofNullable(oldest.link().get()).ifPresent(Change::breakOff);
        }
        stretches.add(stretch);
        totalBytes += stretch.bytes();
    }

    /** One shard's part in it, for the thread that writes. */
    public final class Chain {
        private long unlistedBytes;

        /** Notes the writes that came after one change, up to another. */
        public void grew(Change before, Change last) {
            unlistedBytes += last.bytesSince(before);
            if (unlistedBytes >= BYTES_PER_STRETCH) {
                add(new Stretch(new WeakReference<>(before.asFollowed()), unlistedBytes));
                unlistedBytes = 0;
            }
        }
    }
}
