package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Collisions;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Codes and postings share arrays with builders that go on. What a scan took earlier must still equal a plain list, as must their packed forms. */
class PostingsTest {
    private record Taken(Codes codes, Postings postings) {}

    @ParameterizedTest(name = "codes and seed {0}")
    @ValueSource(longs = {1, 4096, 1L << 33, Long.MAX_VALUE / 500})
    void whatWasTakenIgnoresLaterRows(long spacing) {
        RandomGenerator random = new SplittableRandom(spacing);
        LongSupplier code = () -> spacing * random.nextInt(-500, 500);
        Codes.Builder codes = new Codes.Builder(1, null);
        ChainedPostings.Builder postings = new ChainedPostings.Builder(null);
        List<Long> plain = new ArrayList<>();
        List<Taken> taken = new ArrayList<>();
        for (int row = 0; row < 3000; row++) {
            if (random.nextInt(10) == 0) {
                plain.add(null);
                codes.addNull();
            } else {
                plain.add(code.getAsLong());
                codes.add(plain.getLast());
            }
            if (random.nextInt(20) == 0) {
                taken.add(new Taken(codes.build(), postings.catchUp(codes.build())));
            }
        }
        for (int i = 0; i < 20; i++) {
            taken.add(new Taken(codes.pack(), SortedPostings.of(codes.pack())));
        }
        for (Taken early : taken) {
            long[] wanted =
                    LongStream.generate(code).limit(1 << random.nextInt(8)).toArray();
            check(early, plain.subList(0, early.codes().size()), wanted);
        }
    }

    /** Times the golden ratio, which is a common hash, they all have the same high bits. */
    @Test
    @Timeout(value = Collisions.SECONDS_ALLOWED, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void numbersChosenToCollideTakeNoLongerThanOthers() {
        long inverse = BigInteger.valueOf(0x9E3779B97F4A7C15L)
                .modInverse(BigInteger.TWO.pow(Long.SIZE))
                .longValue();
        List<Long> plain =
                LongStream.range(0, 1 << 20).mapToObj(n -> n * inverse).toList();
        Codes.Builder codes = new Codes.Builder(plain.size(), null);
        plain.forEach(codes::add);

        Postings postings = new ChainedPostings.Builder(null).catchUp(codes.build());

        check(new Taken(codes.build(), postings), plain, new long[] {1, inverse, plain.getLast()});
    }

    private static void check(Taken taken, List<Long> plain, long[] wanted) {
        Set<Long> plainWanted = Arrays.stream(wanted).boxed().collect(Collectors.toSet());
        int[] expected = IntStream.range(0, plain.size())
                .filter(row -> plainWanted.contains(plain.get(row)))
                .toArray();
        CodeSet set = new CodeSet(wanted);

        int[] scanned = new int[plain.size()];
        int count = set.select(taken.codes(), 0, plain.size(), scanned);
        assertThat(Arrays.stream(scanned, 0, count)
                        .filter(row -> !taken.codes().isNull(row))
                        .toArray())
                .isEqualTo(expected);

        RowSet listed = new RowSet();
        Postings.Lists chains = taken.postings().find(set);
        taken.postings().collect(chains, 0, Integer.MAX_VALUE, listed);
        assertThat(listed.takeAll()).isEqualTo(expected);
        assertThat(chains.count())
                .isEqualTo(
                        Arrays.stream(expected).mapToLong(plain::get).distinct().count());
    }
}
