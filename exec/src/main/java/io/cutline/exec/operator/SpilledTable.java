package io.cutline.exec.operator;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.BuildKey;
import io.cutline.shard.BloomFilter;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A table that is on disk, in {@link Partitions} by its keys. */
public record SpilledTable(List<Type> types, List<BuildKey> keys, List<SpillRun> partitions) implements BuildSide {
    public long rows() {
        return partitions.stream().mapToLong(SpillRun::rows).sum();
    }

    /** The values of one key column. Empty if a NULL in it can match, which a filter cannot say. */
    public Optional<BloomFilter> filter(int key, long expectedKeys, Context context) {
        BloomFilter filter = new BloomFilter(expectedKeys);
        BuildKey chosen = keys.get(key);
        Branch adding = new Branch(rows -> {
            Vector values = rows.column(chosen.column());
            filter.addAll(values);
            return !chosen.nullsMatch() || IntStream.range(0, values.size()).noneMatch(values::isNull);
        });
        replay(context, adding);
        return adding.wanted() ? Optional.of(filter) : Optional.empty();
    }

    @Override
    public int width() {
        return types.size();
    }

    @Override
    public boolean mayMatch() {
        return true;
    }

    @Override
    public void replay(Context context, Sink sink) {
        for (SpillRun partition : partitions) {
            if (!context.emit(partition, sink)) {
                return;
            }
        }
    }
}
