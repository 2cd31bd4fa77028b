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

    private record Request(Fragment.Target target, List<ShardCursor> cursors) {}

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
