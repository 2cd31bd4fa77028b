package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.List;
import java.util.Optional;

/**
 * The rows of some shards that pass a filter, by the numbers of their keys.
 *
 * @param values the output columns. A number's code is its row here. Numbers share rows where the columns have few values
 * @param sets one for each shard that answered, in the readers' order
 * @param declined the shards that have no numbering here at their reader's sequence number, and must be scanned for their keys
 * @param classes present in place of all the rest, if the rows could be given so
 * @param summary likewise, if one was asked for
 */
public record Selection(
        Batch values,
        List<NumberSet> sets,
        List<Integer> declined,
        @Since(9) @Added(tag = 0) Optional<ClassSelection> classes,

        @Since(value = 10, early = true) @Added(tag = 1, skippable = true)
        Optional<ClassSummary> summary) {
    public Selection(Batch values, List<NumberSet> sets, List<Integer> declined) {
        this(values, sets, declined, Optional.empty(), Optional.empty());
    }

    public Selection(ClassSelection classes) {
        this(new Batch(0, List.of()), List.of(), List.of(), Optional.of(classes), Optional.empty());
    }

    public Selection(ClassSummary summary) {
        this(new Batch(0, List.of()), List.of(), List.of(), Optional.empty(), Optional.of(summary));
    }

    public long size() {
        return sets.stream().mapToLong(NumberSet::size).sum();
    }
}
