package io.cutline.exec.task;

import io.cutline.cluster.data.LocalShards;
import io.cutline.plan.physical.ShardCursor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets requests for the same shards at the same cut share their readers. Opening one is several cache misses, which for some
 * hundreds of small shards is a tenth of a light scan. Thread-safe.
 */
final class SharedReaders {
    private static final int MOST_KEPT = 256;

    /** A few of its hundreds of cursors are enough for a hash. */
    private static final class Request {
        private static final int HASHED = 8;

        private final Fragment.Target target;
        private final Object[] cursors;

        Request(Fragment.Target target, List<ShardCursor> cursors) {
            this.target = target;
            this.cursors = cursors.toArray();
        }

        @Override
        public int hashCode() {
            int hash = target.index().hashCode() + cursors.length;
            for (int at = 0; at < cursors.length; at += 1 + cursors.length / HASHED) {
                hash = 31 * hash + ((ShardCursor) cursors[at]).hashCode();
            }
            return hash;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            if (!(other instanceof Request request) || cursors.length != request.cursors.length) {
                return false;
            }
            for (int at = 0; at < cursors.length; at++) {
                if (cursors[at] != request.cursors[at] && !((ShardCursor) cursors[at]).equals(request.cursors[at])) {
                    return false;
                }
            }
            return target.equals(request.target);
        }
    }

    private final LocalShards shards;
    private final Map<Request, Readers> kept = new ConcurrentHashMap<>();

    SharedReaders(LocalShards shards) {
        this.shards = shards;
    }

    /** The caller must close them. */
    Readers open(Fragment.Target target, List<ShardCursor> cursors) {
        Request request = new Request(target, cursors);
        Readers known = kept.get(request);
        if (known != null && known.areStillServed(shards, target) && known.tryShare()) {
            return known;
        }
        Readers opened = Readers.open(shards, target, cursors);
        if (opened.refusals().isEmpty() && kept.size() < MOST_KEPT && opened.tryShare()) {
            Optional.ofNullable(kept.put(request, opened)).ifPresent(Readers::close);
        }
        return opened;
    }

    /** Called often, since a reader keeps the files of segments that have been merged away. */
    void dropAll() {
        kept.keySet()
                .forEach(request -> Optional.ofNullable(kept.remove(request)).ifPresent(Readers::close));
    }
}
