package io.cutline.exec.task;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets several key batches of the same shards be scanned at once. A cursor can only say that every batch before its own is done, so
 * outcomes count in the order of their batches, and none counts after one that overflowed or reached the query's LIMIT. For one
 * thread at a time.
 */
final class KeyBatchOrder {
    private final Map<Integer, ShardBatch.Outcome> early = new HashMap<>();
    private List<Readers.Position> rest;
    private int next;

    /** @param first the slice with the lowest batch */
    KeyBatchOrder(ShardBatch first) {
        rest = first.shards();
        next = first.batch();
    }

    /** Gives the outcomes that now count. */
    List<ShardBatch.Outcome> add(int batch, ShardBatch.Outcome outcome) {
        early.put(batch, outcome);
        List<ShardBatch.Outcome> counted = new ArrayList<>();
        while (!rest.isEmpty() && early.containsKey(next)) {
            counted.add(early.remove(next));
            rest = counted.getLast().rest();
            next += counted.getLast().overflowed() ? 0 : 1;
        }
        return counted;
    }

    /** What remains after the outcomes that count. */
    List<Readers.Position> rest() {
        return rest;
    }
}
