package io.cutline.shard.projection;

import io.cutline.core.cpu.CpuScheduler;
import java.util.function.IntConsumer;

/**
 * The threads that build a projection.
 *
 * @param checkpoint they run it between short steps. It may let other work run, or give the build up
 */
record Crew(int threads, Runnable checkpoint) {
    Crew atMost(int most) {
        return new Crew(Math.min(threads, most), checkpoint);
    }

    /** Runs the work for each number below {@code count}. It returns once none of it is running, and then throws the first failure. */
    void forEach(int count, IntConsumer work) {
        CpuScheduler.forEach(count, work, share -> {
            for (int helper = 1; helper < Math.min(threads, count); helper++) {
                Thread.ofPlatform().name("projection-build").daemon().start(share);
            }
        });
    }
}
