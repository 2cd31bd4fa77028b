package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import java.util.List;

/**
 * The rows of some shards that pass a filter, by the numbers of their keys.
 *
 * @param values the output columns. A number's code is its row here. Numbers share rows where the columns have few values
 * @param sets one for each shard that answered, in the readers' order
 * @param declined the shards that have no numbering here at their reader's sequence number, and must be scanned for their keys
 */
public record Selection(Batch values, List<NumberSet> sets, List<Integer> declined) {
    public long size() {
        return sets.stream().mapToLong(NumberSet::size).sum();
    }
}
