package io.cutline.shard;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Compares the Bloom filter with a 16-bit binary fuse filter, on 2,000,000 numbers. Run its main method. */
final class FilterBenchmark {
    private static final int KEYS = 2_000_000;
    private static final int PROBES = 10_000_000;

    private FilterBenchmark() {}

    public static void main(String[] args) {
        Vector keys = new LongVector(Type.BIGINT, LongStream.range(0, KEYS).toArray(), null);
        for (int run = 0; run < 7; run++) {
            long start = cpuNanos();
            BloomFilter bloom = new BloomFilter(KEYS);
            bloom.addAll(keys);
            report("bloom", cpuNanos() - start, bloom.sizeInBytes(), bloom::mayContain);
            start = cpuNanos();
            long[] hashes = new long[KEYS];
            Values.hashInto(keys, hashes);
            Fuse fuse = new Fuse(hashes);
            report("fuse", cpuNanos() - start, 2 * fuse.prints.length, fuse::mayContain);
        }
    }

    private static void report(String name, long buildNanos, int bytes, LongPredicate filter) {
        long members = LongStream.range(0, KEYS).map(Values::mix).filter(filter).count();
        long start = cpuNanos();
        int passed = 0;
        for (long stranger = KEYS; stranger < KEYS + PROBES; stranger++) {
            passed += filter.test(Values.mix(stranger)) ? 1 : 0;
        }
        System.out.printf(
                "%s: %,d bytes, built in %.0f ms, %.1f ns a test, %,d members and %,d strangers pass%n",
                name, bytes, buildNanos / 1e6, (double) (cpuNanos() - start) / PROBES, members, passed);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Three slots in adjacent segments, filled by peeling. The hashes must be distinct. */
    private static final class Fuse {
        private static final int SEGMENT = 1 << 14;

        private final short[] prints;
        private final long firstSlots;

        Fuse(long[] given) {
            int segments = (int) (given.length * 1.14 / SEGMENT) + 1;
            prints = new short[segments * SEGMENT];
            firstSlots = (segments - 2L) * SEGMENT;
            byte[] counts = new byte[prints.length];
            long[] sums = new long[prints.length];
            for (long hash : bySegment(given)) {
                for (int i = 0; i < 3; i++) {
                    counts[slot(hash, i)]++;
                    sums[slot(hash, i)] ^= hash;
                }
            }
            int[] peeled = peel(counts, sums, given.length);
            for (int at = peeled.length - 1; at >= 0; at--) {
                prints[peeled[at]] = difference(sums[peeled[at]]);
            }
        }

        /** Roughly sorted, so that counting stays in the CPU's cache. */
        private static long[] bySegment(long[] hashes) {
            int[] starts = new int[257];
            Arrays.stream(hashes).forEach(hash -> starts[1 + (int) (hash >>> 56)]++);
            Arrays.parallelPrefix(starts, Integer::sum);
            long[] sorted = new long[hashes.length];
            Arrays.stream(hashes).forEach(hash -> sorted[starts[(int) (hash >>> 56)]++] = hash);
            return sorted;
        }

        private int[] peel(byte[] counts, long[] sums, int keys) {
            int[] peeled = new int[keys];
            int done = 0;
            int[] alone = new int[counts.length];
            for (int start = 0; start < counts.length; start++) {
                alone[0] = start;
                for (int waiting = 1; waiting > 0; ) {
                    int slot = alone[--waiting];
                    if (counts[slot] == 1) {
                        peeled[done++] = slot;
                        for (int i = 0; i < 3; i++) {
                            int other = slot(sums[slot], i);
                            sums[other] ^= other == slot ? 0 : sums[slot];
                            if (--counts[other] == 1) {
                                alone[waiting++] = other;
                            }
                        }
                    }
                }
            }
            if (done < keys) {
                throw new IllegalStateException("these hashes need another seed");
            }
            return peeled;
        }

        private int slot(long hash, int i) {
            int first = (int) (((hash >>> 32) * firstSlots) >>> 32);
            return (first + i * SEGMENT) ^ (i == 0 ? 0 : (int) (hash >>> (14 * (i - 1))) & (SEGMENT - 1));
        }

        private short difference(long hash) {
            return (short) (Values.mix(hash) ^ prints[slot(hash, 0)] ^ prints[slot(hash, 1)] ^ prints[slot(hash, 2)]);
        }

        boolean mayContain(long hash) {
            return difference(hash) == 0;
        }
    }
}
