package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.shard.column.RowSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemtableTermsTest {
    private final MemtableTerms terms = new MemtableTerms(true);

    private static String words(int from, int to) {
        return IntStream.range(from, to).mapToObj(n -> "W" + n).collect(Collectors.joining(" "));
    }

    private int[] find(List<String> texts, int from, String... wanted) {
        RowSet rows = new RowSet();
        terms.collect(texts::get, Set.of(wanted), from, texts.size(), rows);
        return rows.takeAll();
    }

    @Test
    void aLongTextIsFoundThoughItIsNotIndexed() {
        List<String> texts = List.of(words(0, 3), words(2, 100_000), words(5, 6));
        assertThat(find(texts, 0, "w2")).containsExactly(0, 1);
        assertThat(find(texts, 0, "w99999", "w5")).containsExactly(1, 2);
        assertThat(find(texts, 2, "w5")).containsExactly(2);
        assertThat(find(texts, 0, "w0")).containsExactly(0);
        assertThat(terms.bytes()).isBetween(1L, 1_000L);
    }

    @Test
    void theIndexStopsGrowingAndEveryRowIsStillFound() {
        List<String> texts = IntStream.range(0, 400)
                .mapToObj(row -> words(1_000 * row, 1_000 * (row + 1)))
                .toList();
        assertThat(find(texts, 0, "w7", "w200000", "w399999")).containsExactly(0, 200, 399);
        assertThat(terms.bytes()).isLessThan(20 << 20);
    }
}
