package io.cutline.cluster.data;

import io.cutline.core.wire.Since;
import java.util.List;
import java.util.Optional;

/**
 * What one replica's shards have been after some recent entries.
 *
 * @param samples newest first
 * @param durableIndex how far in the log a snapshot of it would reach
 */
@Since(value = 10, early = true)
public record Digests(List<Sample> samples, long durableIndex) {
    public static final Digests NONE = new Digests(List.of(), -1);

    @Since(value = 10, early = true)
    public record Sample(LogLineage.Mark entry, long digest) {}

    public Optional<LogLineage.Mark> newest() {
        return samples.stream().findFirst().map(Sample::entry);
    }

    public Optional<Sample> after(LogLineage.Mark entry) {
        return samples.stream().filter(sample -> sample.entry().equals(entry)).findAny();
    }
}
