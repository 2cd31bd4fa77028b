package io.cutline.cluster.data;

import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.feed.Seal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * What a replica that was set aside turned out to hold, when its shards were made ready for another index.
 *
 * @param seqNos the last of each shard
 * @param mapping the last that its log had
 * @param voters the sets of nodes of which a write needed a majority. Empty if that cannot be read
 * @param logged all its writes
 * @param acknowledged those that a client may have been told of
 * @param flaws as {@link Salvage#copy} gives them
 * @param someIds of its documents, with their shards, if it has no definition. They tell how many shards the index had
 * @param servedToTheEnd whether it was a voter beyond doubt when its index was deleted
 * @param seal that of its shards. Empty from a build below wire level 10
 */
@Since(9)
public record PreparedReplica(
        UUID group,
        int firstShard,
        List<Long> seqNos,
        Optional<IndexInfo> definition,
        Mapping mapping,
        List<List<String>> voters,
        Holdings logged,
        Holdings acknowledged,
        List<String> flaws,
        Map<String, Integer> someIds,
        boolean servedToTheEnd,

        @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
        Optional<Seal> seal) {
    /** So many ids fit a larger number of shards than the index had once in 2^64 times. */
    public static final int ENOUGH_IDS = 64;

    /** The number after its last shard's. */
    public int endShard() {
        return firstShard + seqNos.size();
    }

    public boolean isSound() {
        return flaws.isEmpty();
    }

    /**
     * Whether another index may have taken the writes to its name, as beside the hidden index of a reshape. The seal says so, and else its
     * definition, which can have missed a switch just before the deletion.
     */
    public boolean mayHaveFollowed() {
        return seal.filter(last ->
                        definition.map(IndexInfo::uuid).orElse(last.index()).equals(last.index()))
                .map(Seal::isClosed)
                .orElseGet(() -> definition
                        .map(IndexInfo::name)
                        .filter(Followers::isHidden)
                        .isPresent());
    }

    /** Whether it is proved to have each write that the other may have acknowledged. */
    public boolean contains(PreparedReplica other) {
        return group.equals(other.group)
                ? other.acknowledged.areIn(logged.lineage(), logged.readThrough())
                : other.seqNos.stream().allMatch(seqNo -> seqNo < 0);
    }
}
