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
public record WarmHints(
        UUID index,
        List<Join> joins,
        List<WarmSet.Depth> columns,

        @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
        List<Numbered> numbered) {
    public WarmHints(UUID index, List<Join> joins, List<WarmSet.Depth> columns) {
        this(index, joins, columns, List.of());
    }

    /** A column that an origin keeps in the order of a key's numbers. */
    @Since(value = 10, early = true)
    public record Numbered(Column key, Column column) {}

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
