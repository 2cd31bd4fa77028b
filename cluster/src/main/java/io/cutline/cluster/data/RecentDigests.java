package io.cutline.cluster.data;

import com.google.common.collect.ImmutableList;
import io.cutline.shard.Shard;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * A replica's digests after each of its last entries, and after some earlier ones. Replicas are seldom at one entry together, so all choose the
 * same earlier ones. Thread-safe.
 */
final class RecentDigests {
    private static final int LAST = 16;
    private static final int EARLIER = 32;
    private static final int EARLIER_EVERY = 64;

    private final Deque<Digests.Sample> last = new ArrayDeque<>();
    private final Deque<Digests.Sample> earlier = new ArrayDeque<>();

    /** Notes shards that have every entry up to this one. Until a replay has caught up with its commit, one may have later entries too, and nothing is noted. */
    void note(LogLineage.Mark entry, List<Shard> shards) {
        long digest = 0;
        for (Shard shard : shards) {
            if (shard.appliedLogIndex() > entry.index()) {
                return;
            }
            digest = 31 * digest + shard.digest();
        }
        add(new Digests.Sample(entry, digest));
    }

    private synchronized void add(Digests.Sample sample) {
        last.addFirst(sample);
        if (last.size() > LAST) {
            Digests.Sample oldest = last.removeLast();
            if (oldest.entry().index() % EARLIER_EVERY == 0) {
                earlier.addFirst(oldest);
            }
            if (earlier.size() > EARLIER) {
                earlier.removeLast();
            }
        }
    }

    synchronized void forgetAll() {
        last.clear();
        earlier.clear();
    }

    /** Newest first. */
    synchronized List<Digests.Sample> samples() {
        return ImmutableList.<Digests.Sample>builder()
                .addAll(last)
                .addAll(earlier)
                .build();
    }
}
