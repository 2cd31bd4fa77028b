package io.cutline.server;

import io.cutline.core.rpc.ThreadScheduler;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Has busy nodes collect their young generations at the same moments. A query waits for every node that it touches, so it
 * meets far fewer pauses if they all pause together. The beat is the arrival of cuts, which needs no clocks to agree.
 *
 * <p>G1 has no call for a young collection. So this uses up eden, with arrays that are never cleared and cost next to
 * nothing.
 */
final class CollectionsInStep implements AutoCloseable {
    /** Ten cuts take a second. */
    private static final long EVERY_CUTS = Long.getLong("cutline.collect_every_cuts", 10);

    private static final long LEAST_EDEN_BYTES = 100 << 20;
    /** Lets the node that sends the cut finish sending it. */
    private static final Duration DELAY = Duration.ofMillis(3);
    /** A much larger array would seldom fit the thread's allocation buffer, and outside it is cleared after all. */
    private static final int FILLER_BYTES = 16 << 10;

    private static final int FILLERS_AT_ONCE = 32;
    /** Null unless the launcher has exported its package. */
    private static final MethodHandle UNCLEARED_ARRAY = findUnclearedArray();

    private final ThreadScheduler thread = new ThreadScheduler("collections");
    private final Optional<MemoryPoolMXBean> eden = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("G1 Eden Space"))
            .findAny();
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the allocation.
    private Object filler;

    /** Does nothing under another collector. */
    void onCut(long id) {
        if (EVERY_CUTS > 0 && id % EVERY_CUTS == 0 && UNCLEARED_ARRAY != null) {
            eden.ifPresent(pool -> thread.schedule(DELAY, () -> collectIfBusy(pool.getUsage())));
        }
    }

    private void collectIfBusy(MemoryUsage eden) {
        if (eden.getUsed() < LEAST_EDEN_BYTES) {
            return;
        }
        long before = collections();
        for (long left = eden.getCommitted();
                left > 0 && collections() == before;
                left -= FILLERS_AT_ONCE * FILLER_BYTES) {
            for (int i = 0; i < FILLERS_AT_ONCE; i++) {
                allocateFiller();
            }
        }
    }

    private long collections() {
        long count = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            count += collector.getCollectionCount();
        }
        return count;
    }

    private void allocateFiller() {
        try {
            filler = (Object) UNCLEARED_ARRAY.invokeExact(FILLER_BYTES);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static MethodHandle findUnclearedArray() {
        try {
            Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
            MethodHandle allocate = MethodHandles.lookup()
                    .findVirtual(
                            unsafe,
                            "allocateUninitializedArray",
                            MethodType.methodType(Object.class, Class.class, int.class));
            return MethodHandles.insertArguments(
                    allocate, 0, unsafe.getMethod("getUnsafe").invoke(null), byte.class);
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
