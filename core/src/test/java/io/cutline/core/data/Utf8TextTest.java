package io.cutline.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Text that is held as UTF-8 behaves as the same strings do. */
class Utf8TextTest {
    private final Random random = new Random(1);

    @Test
    void gatheringSlicingAndJoiningKeepTheValuesAndMakeNoStrings() {
        for (int round = 0; round < 300; round++) {
            List<String> values = texts(2 + random.nextInt(600));
            Vector column = asUtf8(values);
            int[] rows = random.ints(random.nextInt(700), -1, values.size()).toArray();
            int from = random.nextInt(values.size());
            int to = random.nextInt(from, values.size() + 1);

            assertHolds(
                    column.gather(rows, rows.length),
                    Arrays.stream(rows)
                            .mapToObj(row -> row < 0 ? null : values.get(row))
                            .toList());
            assertHolds(column.slice(from, to), values.subList(from, to));
            assertHolds(Vector.CODEC.decode(Vector.CODEC.encode(column)), values);
            assertHolds(Vector.CODEC.decode(Vector.CODEC.encode(Vector.of(Type.TEXT, values))), values);
            assertHolds(
                    concat(column, Vector.of(Type.TEXT, List.of("string")), ObjectVector.ofFew(List.of("coded"))),
                    Stream.concat(values.stream(), Stream.of("string", "coded")).toList());
        }
    }

    @Test
    void aWideValueMakesTheWholeColumnStrings() {
        List<String> values = new ArrayList<>(texts(50));
        values.add(20, "é".repeat(Utf8Text.LONGEST / 2 + 1));
        Vector strings = Vector.of(Type.TEXT, values);
        Vector joined = concat(asUtf8(values.subList(0, 20)), strings.slice(20, 21), asUtf8(values.subList(21, 51)));

        assertThat(ObjectVector.encoded(strings)).isNull();
        for (Vector column : List.of(Vector.CODEC.decode(Vector.CODEC.encode(strings)), joined)) {
            assertThat(ObjectVector.utf8Of(column)).isNull();
            assertThat(((ObjectVector) column).values()).containsExactlyElementsOf(values);
        }
    }

    @Test
    void aRepeatedValueIsSentOnce() {
        List<String> values = IntStream.range(0, 1000)
                .mapToObj(row -> "a value of some length " + row % 3)
                .toList();

        assertThat(Vector.CODEC.encode(asUtf8(values)).length).isLessThan(1200);
    }

    @Test
    void itIsChargedAsTheStringsThatItMayBecome() {
        List<String> values = texts(500);

        assertThat(asUtf8(values).sizeInBytes())
                .isGreaterThanOrEqualTo(Vector.of(Type.TEXT, values).sizeInBytes());
    }

    private static void assertHolds(Vector column, List<String> values) {
        assertThat(ObjectVector.utf8Of(column)).isNotNull();
        assertThat(IntStream.range(0, column.size()).mapToObj(column::get)).containsExactlyElementsOf(values);
        assertThat(((ObjectVector) column).values()).containsExactlyElementsOf(values);
    }

    private static Vector concat(Vector... parts) {
        return Batch.concat(
                        List.of(Type.TEXT),
                        Stream.of(parts)
                                .map(part -> new Batch(part.size(), List.of(part)))
                                .toList())
                .column(0);
    }

    private static Vector asUtf8(List<String> values) {
        return new ObjectVector(ObjectVector.encoded(Vector.of(Type.TEXT, values)));
    }

    /** With NULLs beside empty texts, repeats, and the longest that it holds. */
    private List<String> texts(int count) {
        return Stream.generate(() -> switch (random.nextInt(6)) {
                    case 0 -> null;
                    case 1 -> "";
                    case 2 -> "x".repeat(Utf8Text.LONGEST);
                    case 3 -> "é😀\0".repeat(random.nextInt(6));
                    default -> Long.toString(random.nextLong() >>> random.nextInt(64));
                })
                .limit(count)
                .toList();
    }
}
