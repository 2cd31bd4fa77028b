package io.cutline.joinindex.build;

import io.cutline.core.cpu.CpuScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOFunction;

/**
 * The threads that build a projection.
 *
 * @param checkpoint they run it between short steps. It may let other work run, or give the build up
 */
record Crew(int threads, Runnable checkpoint) {
    Crew atMost(int most) {
        return new Crew(Math.min(threads, most), checkpoint);
    }

    /** As {@link #forEach}, and gives the results in order. */
    <T> List<T> map(int count, IOFunction<Integer, T> work) {
        AtomicReferenceArray<T> results = new AtomicReferenceArray<>(count);
        forEach(count, number -> {
            try {
                results.set(number, work.apply(number));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return IntStream.range(0, count).mapToObj(results::get).toList();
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
