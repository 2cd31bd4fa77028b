package io.cutline.shard.join;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.shard.column.WarmSet;
import io.cutline.shard.numbering.Extent;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What queries have lately asked of one node's shards of a large index. The nodes that may have to stand in for it prepare for the same. */
public record WarmHints(UUID index, List<Join> joins, List<WarmSet.Depth> columns) {
    /** @param keys the first drives */
    public record Join(List<Key> keys, List<Column> read, List<Column> filtered) {}

    /** @param classes what sets have asked for since the last hints */
    public record Key(
            Column column,
            Origin origin,
            List<Extent> extents,
            @Since(9) @Added(tag = 0, skippable = true) Optional<ClassDemand> classes) {
        public Key(Column column, Origin origin, List<Extent> extents) {
            this(column, origin, extents, Optional.empty());
        }
    }
}
