package io.cutline.core.cpu;

/** How long a node's light tasks, and its heavy ones, are now waiting for a core. Each is zero if none waits. */
public record QueueDelay(long lightNanos, long heavyNanos) {
    public static final QueueDelay NONE = new QueueDelay(0, 0);
}
