package io.cutline.joinindex.build;

import io.cutline.joinindex.slab.Homes;
import io.cutline.joinindex.slab.NumberDirectory;
import io.cutline.joinindex.slab.Sight;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Sought;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a projection has for a scan. Its memory is not freed until this is closed, once. Any thread may read it.
 *
 * @param sight the numbers of the readers whose rows it has
 * @param members the member for each of those, in turn
 * @param others the rest of the readers
 * @param columns how it holds each field that the scan needs
 */
public record ProjectedRows(
        Slabs.Held slabs,
        Sight sight,
        List<Integer> members,
        List<ShardReader> others,
        Map<SharedField, Stored> columns,
        KeyIds ids,
        AidWishes wishes)
        implements AutoCloseable {
    /** Says what a scan wants of a projection. It is called once that has the readers' writes, and again if homes have moved meanwhile. Empty declines. */
    public interface Search {
        Optional<Sought> in(Homes homes, KeyIds ids);

        /** For a search that needs more than the homes. */
        default Optional<Sought> in(Scope scope) {
            return in(scope.slabs().homes(), scope.ids());
        }
    }

    /**
     * What a search may look at.
     *
     * @param numbers null if the scan only shares the rows of another origin
     */
    public record Scope(
            Slabs slabs,
            KeyIds ids,
            NumberDirectory numbers,
            Sight sight,
            Map<SharedField, Stored> columns,
            AidWishes wishes) {}

    @Override
    public void close() {
        slabs.close();
    }
}
