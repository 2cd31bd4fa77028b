package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Utf8IndexTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itFindsTheFirstRowOfATextInAnyForm() {
        List<String> rows = texts(700);
        Vector column = asBytes(rows);
        var index = new Utf8Index(column, ObjectVector.utf8Of(column));
        assertThat(index.add(Batches.range(0, rows.size()))).isEqualTo(firstsOf(rows, rows));

        List<String> keys = texts(900);
        assertThat(index.find(asBytes(keys))).isEqualTo(firstsOf(keys, rows)).contains(-1);
        assertThat(ObjectVector.utf8Of(column)).as("no string was made").isNotNull();
        assertThat(index.find(asStrings(keys))).isEqualTo(firstsOf(keys, rows));
        List<String> few = keys.stream().filter(Objects::nonNull).distinct().toList();
        assertThat(index.find(ObjectVector.ofFew(few))).isEqualTo(firstsOf(few, rows));
    }

    /** Nodes agree on this hash, and a Bloom filter that differed would lose rows. */
    @Test
    void bytesHaveTheHashOfTheirStrings() {
        List<String> texts = texts(500);
        long[] ofBytes = new long[texts.size()];
        long[] ofStrings = new long[texts.size()];
        Arrays.fill(ofBytes, 7);
        Arrays.fill(ofStrings, 7);
        Values.hashInto(asBytes(texts), ofBytes);
        Values.hashInto(asStrings(texts), ofStrings);
        assertThat(ofBytes).isEqualTo(ofStrings);
    }

    private List<String> texts(int count) {
        String[] starts = {"", "a", "\u00e9", "\ud83d\ude00", "longer than two words of eight bytes"};
        return Stream.generate(() -> switch (random.nextInt(30)) {
                    case 0 -> null;
                    case 1 -> "";
                    default -> starts[random.nextInt(starts.length)] + random.nextInt(150);
                })
                .limit(count)
                .toList();
    }

    private static int[] firstsOf(List<String> keys, List<String> rows) {
        return keys.stream().mapToInt(rows::indexOf).toArray();
    }

    private static Vector asStrings(List<String> texts) {
        return new ObjectVector(Type.TEXT, texts.toArray());
    }

    private static Vector asBytes(List<String> texts) {
        return new ObjectVector(ObjectVector.encoded(asStrings(texts)));
    }
}
