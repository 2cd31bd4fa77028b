package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Sends a node's wishes for epochs to their shards' logs, and lets scans wait for those that are soon sorted. Thread-safe. */
final class Proposals {
    /** A shard without a leader declines instead. */
    private static final int MOST_WAIT_MILLIS = 500;

    /** Each ends when the replica here has applied an epoch, or cannot be expected to. */
    private final Map<ShardNumberings, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();

    private volatile Numberings.Proposer proposer =
            (_, _, _) -> CompletableFuture.failedFuture(new IllegalStateException("this store has no log"));

    void sendThrough(Numberings.Proposer through) {
        proposer = through;
    }

    boolean isUnderWay(ShardNumberings shard) {
        return underWay.containsKey(shard);
    }

    /** If it fails, or another replica's came first, a later scan shows what is left to do. */
    void send(ShardNumberings shard, Write.Renumber entry) {
        ShardStore.Settings settings = shard.shard().settings();
        CompletableFuture<Void> next = shard.nextEpoch();
        CompletableFuture<Void> applied = proposer.propose(settings.index(), settings.shard(), entry)
                .thenCompose(_ -> shard.newestEpoch(entry.key()) == entry.replaces()
                        ? next
                        : CompletableFuture.<Void>completedFuture(null))
                .exceptionally(_ -> null)
                .completeOnTimeout(null, MOST_WAIT_MILLIS, TimeUnit.MILLISECONDS);
        underWay.put(shard, applied);
        var _ = applied.thenRun(() -> underWay.remove(shard, applied));
    }

    /** Waits without a core for what has been sent for these shards, and then sorts their epochs on every idle one. */
    void await(List<ShardNumberings> shards) {
        shards.stream().map(underWay::get).filter(Objects::nonNull).toList().forEach(CpuScheduler::await);
        List<ShardNumberings> unsorted =
                shards.stream().filter(ShardNumberings::awaitsAny).toList();
        if (!unsorted.isEmpty()) {
            CpuScheduler.forEach(unsorted.size(), item -> unsorted.get(item).prepare(_ -> true));
        }
    }
}
