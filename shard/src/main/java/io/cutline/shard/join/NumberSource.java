package io.cutline.shard.join;

import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Renumbering;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks the {@link Numberings} of some replica of each range's shard. No call blocks, and each ends in time, with one answer for each range. */
public interface NumberSource extends ClassSource {
    /** The numbers from one up to another. An answer may stop short. */
    record Range(NumberingName name, int from, int to) {}

    /** Whether its index is gone, as far as this node knows. Only a cache may be dropped on this word. */
    default boolean isDeleted(Origin origin) {
        return false;
    }

    CompletableFuture<List<Optional<KeysByNumber>>> spell(List<Range> ranges);

    CompletableFuture<List<Optional<Renumbering>>> renumbering(List<Range> ranges);
}
