package io.cutline.metadata;

import com.google.common.collect.ImmutableSortedSet;
import io.cutline.core.wire.Since;
import java.util.List;

/**
 * The names of deleted indices, and how far their terms went. It may take a new name for one of them, and never the reverse.
 *
 * @param hashes of the names, in order. Once there are {@link #MOST}, every name counts as one of them
 * @param lastEpoch the highest {@link IndexInfo#lastEpoch} of any
 */
@Since(10)
public record DeletedNames(List<Integer> hashes, int lastEpoch) {
    public static final int MOST = 1000;
    static final DeletedNames NONE = new DeletedNames(List.of(), 0);

    public boolean mayInclude(String name) {
        return hashes.size() >= MOST || hashes.contains(name.hashCode());
    }

    DeletedNames with(IndexInfo deleted) {
        return new DeletedNames(
                mayInclude(deleted.name())
                        ? hashes
                        : ImmutableSortedSet.<Integer>naturalOrder()
                                .addAll(hashes)
                                .add(deleted.name().hashCode())
                                .build()
                                .asList(),
                Math.max(lastEpoch, deleted.lastEpoch()));
    }
}
