package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Packed codes equal the plain ones, and take about the bits that their values need. */
class PackingTest {
    private static final int ROWS = 64_000;

    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void packedColumnsAndTheirCommonPackingGiveBackEveryCode() {
        OffHeapCache offHeap = new OffHeapCache(MemoryPool.alone(MemoryUse.OFF_HEAP_COLUMNS, 1 << 30));
        for (int round = 0; round < 2000; round++) {
            Packing.Builder common = new Packing.Builder();
            List<Codes> parts = new ArrayList<>();
            IntToLongFunction values = anyValues();
            for (int part = random.nextInt(1, 4); part > 0; part--) {
                values = random.nextInt(3) == 0 ? anyValues() : values;
                Codes.Builder builder = column(random.nextInt(1 << random.nextInt(11)), values, random.nextInt(4));
                parts.add(builder.build());
                assertSame(builder.pack(), parts.getLast());
                assertSame(builder.pack().offHeap(offHeap), parts.getLast());
                (random.nextBoolean() ? builder.pack() : builder.build()).showTo(common);
            }
            Packing packing = common.build();
            for (Codes part : parts) {
                long[] codes = present(part);
                assertThat(LongStream.of(codes)
                                .map(packing::encode)
                                .allMatch(n -> Packing.bitsFor(n) <= packing.bits()))
                        .isTrue();
                assertThat(LongStream.of(codes)
                                .map(packing::encode)
                                .map(packing::decode)
                                .toArray())
                        .isEqualTo(codes);
            }
        }
    }

    @Test
    void oneCodeIsFoundInNarrowColumnsWithoutUnpackingThem() {
        OffHeapCache offHeap = new OffHeapCache(MemoryPool.alone(MemoryUse.OFF_HEAP_COLUMNS, 1 << 30));
        int narrow = 0;
        for (int round = 0; round < 3000; round++) {
            long step = random.nextInt(1, 4);
            int values = random.nextInt(1, 2 << random.nextInt(9)) + 1;
            IntToLongFunction few = _ -> step * random.nextInt(values) - 7;
            Codes.Builder builder = column(random.nextInt(1, 400), round % 4 == 0 ? anyValues() : few, round % 3);
            Codes plain = builder.build();
            Codes packed =
                    random.nextBoolean() ? builder.pack() : builder.pack().offHeap(offHeap);
            long code = plain.get(random.nextInt(plain.size())) + (round % 5 == 0 ? random.nextInt(-2, 3) : 0);
            int from = random.nextInt(plain.size());
            int to = random.nextInt(from, plain.size()) + 1;
            int[] rows = new int[to - from];
            int count = packed.keepByNull(false, rows, new CodeSet(new long[] {code}).select(packed, from, to, rows));
            assertThat(IntStream.of(rows).limit(count).toArray())
                    .isEqualTo(IntStream.range(from, to)
                            .filter(row -> !plain.isNull(row) && plain.get(row) == code)
                            .toArray());
            narrow += packed.comparesPacked() ? 1 : 0;
        }
        assertThat(narrow).isGreaterThan(1000);
    }

    @Test
    void theUsualColumnsAreShort() {
        long day = 86_400_000;
        assertThat(bitsPerRow(row -> row)).as("sequence numbers").isLessThan(9);
        assertThat(bitsPerRow(row -> 1000 * (row * day / 100 + random.nextLong(day))))
                .as("milliseconds, as microseconds, in rough order")
                .isLessThan(32);
        assertThat(bitsPerRow(_ -> Coding.of(random.nextInt(10, 51) / 10.0)))
                .as("doubles with few values")
                .isLessThan(9);
    }

    private double bitsPerRow(IntToLongFunction values) {
        return 8.0 * column(ROWS, values, 0).pack().bytes() / ROWS;
    }

    private IntToLongFunction anyValues() {
        long base = random.nextBoolean() ? random.nextLong() : random.nextLong() >> random.nextInt(64);
        long step = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(64);
        int shift = random.nextInt(64);
        long[] few = random.longs(random.nextInt(1, 300)).toArray();
        return switch (random.nextInt(4)) {
            case 0 -> _ -> base + step * (random.nextLong() >>> shift);
            case 1 -> row -> base + step * (row + random.nextInt(4));
            case 2 -> _ -> few[random.nextInt(few.length)] >> shift;
            default -> _ -> List.of(Long.MIN_VALUE, Long.MAX_VALUE, 0L, base).get(random.nextInt(4));
        };
    }

    private Codes.Builder column(int rows, IntToLongFunction values, int thirdsNull) {
        Codes.Builder builder = new Codes.Builder(1, null);
        for (int row = 0; row < rows; row++) {
            if (random.nextInt(3) < thirdsNull) {
                builder.addNull();
            } else {
                builder.add(values.applyAsLong(row));
            }
        }
        return builder;
    }

    private static int[] rowsWithValues(Codes codes) {
        return IntStream.range(0, codes.size())
                .filter(row -> !codes.isNull(row))
                .toArray();
    }

    private static long[] present(Codes codes) {
        return IntStream.of(rowsWithValues(codes)).mapToLong(codes::get).toArray();
    }

    private static void assertSame(Codes packed, Codes plain) {
        int[] rows = rowsWithValues(packed);
        assertThat(rows).isEqualTo(rowsWithValues(plain));
        long[] read = new long[rows.length];
        packed.read(rows, rows.length, read, 0);
        assertThat(read).isEqualTo(present(plain)).isEqualTo(present(packed));
    }
}
