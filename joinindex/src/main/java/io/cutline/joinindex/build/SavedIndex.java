package io.cutline.joinindex.build;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.joinindex.slab.SavedSlab;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.NumberingName;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * What a node has saved of one index's join indices. Each string is the name of a file beside it.
 *
 * @param mark a shard's saved rows are its own only if its folder has this {@linkplain ShardFolder mark}
 * @param shards all that the node had
 */
public record SavedIndex(UUID mark, int[] shards, List<Keywords> dictionaries, List<Learnt> learnt, List<Join> joins) {
    /** A field's dictionary, in pieces. */
    public record Keywords(Column column, int size, List<String> pieces) {}

    /**
     * @param codes the pieces of the keys' own dictionary, unless they are text
     * @param classes empty unless a large join index went by any
     */
    public record Learnt(
            Column column,
            Origin origin,
            List<String> codes,
            List<Numbers> numberings,
            @Since(9) @Added(tag = 0, skippable = true) Optional<Classes> classes) {}

    /** Which classes to ask the origin for. Their members are not saved. */
    @Since(9)
    public record Classes(int history, List<Column> columns) {}

    /** @param later has the digests too */
    public record Numbers(NumberingName name, String sorted, String later) {}

    /**
     * @param driving a position among the learnt, as the links are
     * @param rows empty if they are so few that they are as quickly copied from the shards again
     */
    public record Join(
            int driving, List<Integer> links, List<Column> read, List<Column> filtered, Optional<SlabFiles> rows) {}

    /** @param ordered the positions of the slabs whose keys lie in order, which are the first */
    public record SlabFiles(List<Held> columns, List<Shard> members, int[] ordered, List<SavedSlab> slabs) {}

    public record Held(Column column, boolean asText) {}

    /** The slabs have every row that the shard had at this number, and none that is later. */
    public record Shard(int shard, int member, long seqNo) {}
}
