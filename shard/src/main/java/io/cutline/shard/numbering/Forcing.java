package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.shard.Write;
import io.cutline.shard.part.PartsReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** For the modes that test: numbers a shard for the first scan that asks, and may renumber it or drop its numbers for any. Thread-safe. */
final class Forcing {
    private static final int SCANS_PER_UPSET = 4;

    private final boolean atRandom;

    Forcing(boolean atRandom) {
        this.atRandom = atRandom;
    }

    /** Whether a scan should answer in the old epoch while a new one is announced. */
    boolean announces() {
        return atRandom && ThreadLocalRandom.current().nextBoolean();
    }

    void before(Map<ShardNumberings, PartsReader> shards, Column key, SortOrderDemand demand, Proposals proposals) {
        RandomGenerator random = ThreadLocalRandom.current();
        List<Column> order = new ArrayList<>(demand.columns());
        if (atRandom) {
            Collections.shuffle(order, random);
        }
        order.subList(Math.min(order.size(), Epochs.MOST_ORDER_COLUMNS), order.size())
                .clear();
        shards.forEach((shard, reader) -> {
            List<LocalEpoch> epochs = shard.of(key);
            boolean lacks = epochs.isEmpty() || epochs.getLast().isDropped();
            boolean upsets = !lacks && atRandom && random.nextInt(SCANS_PER_UPSET * shards.size()) == 0;
            if (upsets && random.nextBoolean()) {
                dropSomething(epochs.get(random.nextInt(epochs.size())), random);
            } else if ((lacks || upsets) && !proposals.isUnderWay(shard)) {
                Optional<Long> asOf = Optional.of(reader.seqNo()).filter(_ -> lacks);
                proposals.send(shard, new Write.Renumber(key, order, shard.newestEpoch(key), asOf));
            }
        });
        proposals.await(List.copyOf(shards.keySet()));
    }

    private static void dropSomething(LocalEpoch epoch, RandomGenerator random) {
        if (random.nextBoolean()) {
            epoch.drop();
        } else {
            epoch.numbering().ifPresent(numbering -> numbering.columns().dropAll());
        }
    }
}
