package io.cutline.core.cpu;

import io.cutline.core.wire.Added;

/**
 * How long a node's light tasks, and its heavy ones, are now waiting for a core. Each is zero if none waits. A wait in
 * {@link CpuScheduler#queueFor} counts as heavy.
 *
 * @param bottleneckNanos among small nodes, how much longer than elsewhere a light task waits on even the best replica of some shard
 */
public record QueueDelay(
        long lightNanos,
        long heavyNanos,
        @Added(tag = 0, skippable = true) long bottleneckNanos) {
    public static final QueueDelay NONE = new QueueDelay(0, 0);

    public QueueDelay(long lightNanos, long heavyNanos) {
        this(lightNanos, heavyNanos, 0);
    }
}
