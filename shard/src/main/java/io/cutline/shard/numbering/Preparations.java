package io.cutline.shard.numbering;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;

/** Prepares shards' epochs in the background, on all cores but one, so that the same threads also get to their other work. Thread-safe. */
final class Preparations {
    private static final int AT_ONCE = Math.max(1, Runtime.getRuntime().availableProcessors() - 1);

    private final Executor builders;
    private final SequencedSet<ShardNumberings> waiting = new LinkedHashSet<>();
    private final Set<ShardNumberings> running = new HashSet<>();

    Preparations(Executor builders) {
        this.builders = builders;
    }

    /** Does nothing if the shard is being prepared already. */
    synchronized void add(ShardNumberings shard) {
        if (!running.contains(shard)) {
            waiting.add(shard);
        }
        startNext();
    }

    private synchronized void startNext() {
        if (running.size() < AT_ONCE && !waiting.isEmpty()) {
            ShardNumberings shard = waiting.removeFirst();
            running.add(shard);
            builders.execute(() -> {
                try {
                    shard.warm();
                } finally {
                    finished(shard);
                }
            });
        }
    }

    private synchronized void finished(ShardNumberings shard) {
        running.remove(shard);
        startNext();
    }
}
