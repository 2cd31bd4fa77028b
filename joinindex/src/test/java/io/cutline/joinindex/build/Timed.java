package io.cutline.joinindex.build;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import org.apache.lucene.util.IOSupplier;

/** Times and prints the steps of a benchmark. */
final class Timed {
    private Timed() {}

    static <T> T timed(String what, IOSupplier<T> work) {
        long start = System.nanoTime();
        double cpuBefore = cpuSeconds();
        try {
            return work.get();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            print("%s: %.1f s, %.1f CPU-s", what, (System.nanoTime() - start) / 1e9, cpuSeconds() - cpuBefore);
        }
    }

    static double cpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }
}
