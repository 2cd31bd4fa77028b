package io.cutline.shard.numbering;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Column;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** For the modes that test: numbers a shard for the first scan that asks, and may renumber it or drop its numbers for any. Thread-safe. */
final class Forcing {
    private static final int SCANS_PER_UPSET = 4;

    /** A shard without a leader declines instead. */
    private static final int MOST_WAIT_MILLIS = 500;

    private final boolean atRandom;
    private final Set<ShardNumberings> underWay = ConcurrentHashMap.newKeySet();

    Forcing(boolean atRandom) {
        this.atRandom = atRandom;
    }

    /** Whether a scan should answer in the old epoch while a new one is announced. */
    boolean announces() {
        return atRandom && ThreadLocalRandom.current().nextBoolean();
    }

    void before(List<ShardNumberings> shards, Column key, Demand demand, Numberings.Proposer proposer) {
        RandomGenerator random = ThreadLocalRandom.current();
        List<Column> order = new ArrayList<>(demand.columns());
        if (atRandom) {
            Collections.shuffle(order, random);
        }
        order.subList(Math.min(order.size(), Epochs.MOST_ORDER_COLUMNS), order.size())
                .clear();
        List<CompletableFuture<?>> applied = new ArrayList<>();
        for (ShardNumberings shard : shards) {
            CompletableFuture<Void> next = shard.nextEpoch();
            List<LocalEpoch> epochs = shard.of(key);
            boolean lacks = epochs.isEmpty() || epochs.getLast().isDropped();
            boolean upsets = !lacks && atRandom && random.nextInt(SCANS_PER_UPSET * shards.size()) == 0;
            if (upsets && random.nextBoolean()) {
                dropSomething(epochs.get(random.nextInt(epochs.size())), random);
            } else if ((lacks || upsets) && underWay.add(shard)) {
                ShardStore.Settings settings = shard.shard().settings();
                long newest = epochs.isEmpty() ? 0 : epochs.getLast().epoch().number();
                applied.add(proposer.propose(settings.index(), settings.shard(), new Write.Renumber(key, order, newest))
                        .whenComplete((_, _) -> underWay.remove(shard))
                        .thenCompose(_ -> next));
            }
        }
        if (!applied.isEmpty()) {
            CpuScheduler.await(CompletableFuture.allOf(applied.toArray(CompletableFuture[]::new))
                    .exceptionally(_ -> null)
                    .completeOnTimeout(null, MOST_WAIT_MILLIS, TimeUnit.MILLISECONDS));
        }
        shards.forEach(shard -> shard.prepare(_ -> true));
    }

    private static void dropSomething(LocalEpoch epoch, RandomGenerator random) {
        if (random.nextBoolean()) {
            epoch.drop();
        } else {
            epoch.numbering().ifPresent(numbering -> numbering.columns().dropAll());
        }
    }
}
