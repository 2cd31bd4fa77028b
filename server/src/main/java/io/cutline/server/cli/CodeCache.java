package io.cutline.server.cli;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryNotificationInfo;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import javax.management.NotificationEmitter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the JVM keeps compiled code. With the launcher's flags only a full collection frees dead code, and a JVM whose cache is full
 * compiles no more. See journal/the-longest-pause.md.
 */
final class CodeCache {
    private static final Logger LOG = LoggerFactory.getLogger(CodeCache.class);
    private static final double NEARLY_FULL = 0.85;

    private CodeCache() {}

    static void collectWhenNearlyFull() {
        whenFullerThan(NEARLY_FULL, () -> {
            LOG.warn("The JVM's code cache is nearly full, so the node pauses to free it");
            System.gc();
        });
    }

    /** Runs the action each time that a part of the cache with compiled methods comes to hold that share of its room. */
    static void whenFullerThan(double share, Runnable action) {
        List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().matches("CodeCache|CodeHeap .*profiled nmethods.*"))
                .toList();
        ((NotificationEmitter) ManagementFactory.getMemoryMXBean())
                .addNotificationListener(
                        (_, _) -> action.run(),
                        event -> event.getType().equals(MemoryNotificationInfo.MEMORY_THRESHOLD_EXCEEDED),
                        null);
        pools.forEach(
                pool -> pool.setUsageThreshold((long) (share * pool.getUsage().getMax())));
    }
}
