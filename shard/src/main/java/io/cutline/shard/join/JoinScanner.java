package io.cutline.shard.join;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ShardReader;
import java.util.List;
import java.util.Optional;

/** A scan and its joins, ready to run on any of the node's shards of its index. Several threads may use it at once. */
public interface JoinScanner {
    /**
     * Finds the work for the driving join's places from one up to another. It may use idle cores, and may wait briefly, without a
     * core, to learn what numbers spell.
     *
     * @param readers at least one
     * @param memory is charged until the result is closed
     * @return empty if this node cannot do it for all the readers now. It then sets about being able to
     */
    Optional<Morsels> open(List<ShardReader> readers, int fromPlace, int toPlace, MemoryAccount memory);
}
