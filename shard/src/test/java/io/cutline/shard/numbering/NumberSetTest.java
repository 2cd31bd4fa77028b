package io.cutline.shard.numbering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.simulation.Seeds;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NumberSetTest {
    private static final Extent EXTENT =
            new Extent(new NumberingName(new UUID(1, 1), 0, "key", 1, 0, 0), Integer.MAX_VALUE, 0, Optional.empty());

    @Test
    void givesBackItsNumbersAndCodesWholeOrInPiecesUnderACap() {
        Seeds.run(200, 500, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            int[] numbers = numbers(random);
            int[] codes = codes(random, numbers.length);
            NumberSet set = NumberSet.of(EXTENT, numbers, codes);
            assertThat(set.numbers()).isEqualTo(numbers);
            assertThat(set.codes()).isEqualTo(codes);

            int cap = 1 + random.nextInt(5000);
            List<NumberSet> pieces = set.split(cap);
            assertThat(pieces).allMatch(piece -> piece.size() <= cap);
            assertThat(pieces.stream()
                            .flatMapToInt(piece -> Arrays.stream(piece.numbers()))
                            .toArray())
                    .isEqualTo(numbers);
            assertThat(pieces.stream()
                            .flatMapToInt(piece -> Arrays.stream(piece.codes()))
                            .toArray())
                    .isEqualTo(codes);
        });
    }

    @Test
    void keepsMappedCodesAndItsNewestKeysOnTheWire() {
        Seeds.run(50, seed -> {
            RandomGenerator random = new SplittableRandom(seed);
            int[] numbers = numbers(random);
            int[] map = random.ints(1 + random.nextInt(300), 0, 1 + random.nextInt(200))
                    .toArray();
            int[] codes = Arrays.stream(codes(random, numbers.length))
                    .map(code -> Math.floorMod(code, map.length))
                    .toArray();
            NumberSet plain = NumberSet.of(EXTENT, numbers, codes);
            var newest = new KeysByNumber(
                    EXTENT.name(), 5, new int[] {1, KeysByNumber.NULL, 0, 2}, new byte[] {'a', 'b', 'c'});
            var sent = new NumberSet(EXTENT, plain.size(), plain.edgeBytes(), plain.codeBytes(), Optional.of(newest))
                    .withCodes(map);

            NumberSet set = NumberSet.CODEC.decode(NumberSet.CODEC.encode(sent));
            assertThat(set.numbers()).isEqualTo(numbers);
            assertThat(set.codes())
                    .isEqualTo(Arrays.stream(codes).map(code -> map[code]).toArray());
            Vector keys = set.newest().orElseThrow().startingAt(6).toVector(Type.TEXT);
            assertThat(IntStream.range(0, keys.size()).mapToObj(keys::get)).containsExactly(null, "", "bc");
        });
    }

    /** Stretches of every density, half of which end where a word or a chunk does. */
    private static int[] numbers(RandomGenerator random) {
        IntStream.Builder numbers = IntStream.builder();
        int next = 0;
        for (int stretch = random.nextInt(12); stretch > 0; stretch--) {
            double density = List.of(0.0, 0.002, 0.05, 0.5, 0.95, 1.0).get(random.nextInt(6));
            int unit = List.of(1, 1, 64, 4096).get(random.nextInt(4));
            int end = Math.ceilDiv(next + random.nextInt(1 << random.nextInt(16)), unit) * unit;
            for (; next < end; next++) {
                if (random.nextDouble() < density) {
                    numbers.add(next);
                }
            }
        }
        return numbers.build().toArray();
    }

    private static int[] codes(RandomGenerator random, int count) {
        int first = random.nextInt(1 << random.nextInt(30));
        if (random.nextInt(5) == 0) {
            return IntStream.range(first, first + count).toArray();
        }
        int spread = 1 << random.nextInt(31);
        int run = 1 << random.nextInt(10);
        int[] codes = new int[count];
        Arrays.setAll(codes, i -> i > 0 && random.nextInt(run) > 0 ? codes[i - 1] : first + random.nextInt(spread));
        return codes;
    }

    @Test
    void aRunTakesAFewBytesALoneNumberOneAndNothingMuchMoreThanABit() {
        assertThat(bytesOf(IntStream.range(5000, 900_000))).isLessThan(12);
        assertThat(bytesOf(IntStream.range(0, 10_000).map(i -> 100 * i))).isEqualTo(10_000);
        assertThat(bytesOf(IntStream.range(0, 400_000).map(i -> 2 * i))).isLessThan(102_000);
    }

    private static int bytesOf(IntStream stream) {
        int[] numbers = stream.toArray();
        NumberSet set = NumberSet.of(EXTENT, numbers, new int[numbers.length]);
        return set.edgeBytes().length + set.codeBytes().length;
    }

    /** Files and other nodes hold digests, so a change to the hashes that they are made of must be noticed. */
    @Test
    void digestsNeverChange() {
        byte[] key = {'a', 'b'};
        long digest = KeysByNumber.digestAfter(KeysByNumber.digestAfter(0, key, 0, 2), key, 0, KeysByNumber.NULL);
        assertThat(KeysByNumber.digestAfter(digest, key, 0, 0)).isEqualTo(-3476827339815557531L);
    }
}
