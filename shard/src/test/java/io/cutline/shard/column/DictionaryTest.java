package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Collisions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DictionaryTest {
    /** More than are kept as strings. */
    private static final int VALUES = 140_000;

    /** "Aa" and "BB" have the same hash code, and so has whatever follows both. */
    private static final List<String> STARTS = List.of("Aa", "BB", "é", "\uD83D\uDE00", "");

    private final Dictionary dictionary = new Dictionary(new AtomicLong(1 << 30));

    @Test
    void stringsAndBytesFindTheSameCodesAndNoHashIsTrusted() throws IOException {
        List<String> values = new ArrayList<>(List.of(""));
        IntStream.range(1, VALUES).forEach(i -> values.add(STARTS.get(i % STARTS.size()) + i / STARTS.size()));
        values.subList(0, VALUES / 2).forEach(dictionary::intern);
        int[] inOrder = IntStream.range(0, VALUES).toArray();

        for (int pass = 0; pass < 2; pass++) {
            int[] codes = new int[VALUES];
            Iterator<String> each = values.iterator();
            assertThat(dictionary.internAll(() -> new BytesRef(each.next()), codes))
                    .isTrue();
            assertThat(codes).isEqualTo(inOrder);
        }

        assertThat(dictionary.findEach(values.toArray())).isEqualTo(inOrder);
        assertThat(values.stream().mapToInt(dictionary::intern).toArray()).isEqualTo(inOrder);
        assertThat(IntStream.of(inOrder).mapToObj(dictionary::value).toList()).isEqualTo(values);
        assertThat(IntStream.of(inOrder).map(dictionary::hash).toArray())
                .isEqualTo(values.stream().mapToInt(String::hashCode).toArray());
        // The first has the same hash code as "Aa7" and "BB7".
        assertThat(dictionary.findEach(new Object[] {"C#7", "é", "Aa"})).containsOnly(Dictionary.NONE);
    }

    @Test
    @Timeout(value = Collisions.SECONDS_ALLOWED, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void valuesWithOneHashCodeTakeNoLongerThanOthers() {
        List<String> values = Collisions.strings();
        int[] codes = values.stream().mapToInt(dictionary::intern).toArray();

        assertThat(codes).isEqualTo(IntStream.range(0, values.size()).toArray());
        assertThat(dictionary.findEach(values.toArray())).isEqualTo(codes);
    }
}
