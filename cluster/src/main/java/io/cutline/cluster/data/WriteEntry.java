package io.cutline.cluster.data;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Write;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * One entry of a group's log.
 *
 * @param id the same in every attempt to send these writes
 * @param mapping present where the sender knew fields that the group did not. In the log, so that every replica parses each
 *     document by the same mapping
 */
record WriteEntry(UUID id, long timeMillis, Optional<Mapping> mapping, List<ShardWrites> shards) {
    record ShardWrites(int shard, List<Write> writes) {}
}
