package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.Words;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.PartsReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No table of Lucene's is given more than a few thousand values of one hash, each of which would pass all before it. */
class LuceneCollisionsTest {
    private static final Mapping MAPPING = new Mapping(
            List.of(new Mapping.Field("key", FieldType.KEYWORD), new Mapping.Field("body", FieldType.TEXT)));
    private static final int BITS = 13;
    private static final int MOST_IN_A_TABLE = 4_000;
    private static final int LONGEST_OVERFLOW = 14_000;
    private static final List<String> COLLIDING = words("lⰴaa'l", "ăѩaav0");

    @TempDir
    Path folder;

    private OneShard one;

    @BeforeEach
    void open() throws IOException {
        one = new OneShard(folder, OneShard.ROOMY);
    }

    @AfterEach
    void close() {
        one.close();
    }

    @Test
    void theseAreWordsAndCollideInLucene() {
        assertThat(Words.split(String.join(" ", COLLIDING))).isEqualTo(COLLIDING);
        assertThat(COLLIDING.stream().map(word -> new BytesRef(word).hashCode()).distinct())
                .hasSize(1);
    }

    @Test
    void idsNeverReachLucenesTables() throws IOException {
        flush(COLLIDING, word -> index(word, "body", "same"));

        try (Directory files = LuceneShardStore.map(folder);
                DirectoryReader lucene = DirectoryReader.open(files)) {
            assertThat(FieldInfos.getMergedFieldInfos(lucene))
                    .filteredOn(field -> field.getIndexOptions() != IndexOptions.NONE
                            || field.getDocValuesType() == DocValuesType.SORTED)
                    .map(field -> field.name)
                    .containsExactly("f.body");
        }
        assertThat(rowsWith(Column.ID.name(), COLLIDING.getLast())).isOne();
    }

    @Test
    void keywordsAndWordsThatCollideEachEndASegment() throws IOException {
        flush(COLLIDING, word -> index(word + 1 + word.hashCode(), "key", word));
        flush(COLLIDING, word -> index(word + 2 + word.hashCode(), "body", word + " rest"));

        assertThat(parts()).allMatch(part -> part.rows() < MOST_IN_A_TABLE);
        assertThat(rowsWith("body", "rest")).isEqualTo(COLLIDING.size());
    }

    @Test
    void otherValuesEndNoneHoweverOftenTheyAreRepeated() throws IOException {
        flush(words("abcdefgh", "ijklmnop"), word -> index(word, "body", word + " the same".repeat(10)));

        assertThat(parts().stream().filter(part -> part.rows() > 0)).hasSize(1);
    }

    @Test
    void oneTextFullOfThemIsIndexedInPartAndStillFoundByEveryWord() throws IOException {
        flush(
                List.of("other", "first " + String.join(" ", COLLIDING) + " last"),
                text -> index("d" + text.length(), "body", text));

        try (Directory files = LuceneShardStore.map(folder);
                DirectoryReader lucene = DirectoryReader.open(files)) {
            for (LeafReaderContext leaf : lucene.leaves()) {
                assertThat(leaf.reader().terms("f.body").size()).isLessThan(MOST_IN_A_TABLE);
            }
        }
        for (String word : List.of("other", "first", COLLIDING.getLast(), "last")) {
            assertThat(rowsWith("body", word)).as(word).isOne();
        }
        assertThat(rowsWith("body", "absent")).isZero();
    }

    /** Lucene's seed is the time at which the process started, so a client can work out where a value will lie. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 10_000})
    void valuesThatOnlyLieSideBySideInLucenesTableEndASegmentToo(int slots) throws IOException {
        List<String> neighbours = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "v" + n)
                .filter(value -> (new BytesRef(value).hashCode() & 0x1FFFF) < slots)
                .limit(40_000)
                .toList();
        AtomicInteger ids = new AtomicInteger();
        flush(neighbours, value -> index("d" + ids.incrementAndGet(), "key", value));

        assertThat(parts()).allMatch(part -> part.rows() < slots + LONGEST_OVERFLOW);
    }

    private void flush(List<String> values, Function<String, Write> document) throws IOException {
        Shard.Stamp stamp = new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0);
        assertThat(one.shard.apply(stamp, MAPPING, values.stream().map(document).toList()))
                .allMatch(WriteResult.Applied.class::isInstance);
        one.shard.commit();
    }

    private List<Part> parts() {
        try (PartsReader reader = (PartsReader) Scans.open(one.shard, one.shard.maxSeqNo())) {
            return new ArrayList<>(reader.parts());
        }
    }

    private int rowsWith(String column, String term) throws IOException {
        int rows = 0;
        for (Part part : parts()) {
            RowSet found = new RowSet();
            part.collectTerms(column, Set.of(term), 0, part.rows(), found);
            rows += found.takeAll().length;
        }
        return rows;
    }

    private static Write index(String id, String field, String value) {
        String source = "{\"" + field + "\":\"" + value + "\"}";
        return new Write.Index(id, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    /** Every word that has one of these two pieces in each place. */
    private static List<String> words(String zero, String one) {
        return IntStream.range(0, 1 << BITS)
                .mapToObj(n -> IntStream.range(0, BITS)
                        .mapToObj(bit -> (n >> bit & 1) == 0 ? zero : one)
                        .collect(Collectors.joining()))
                .toList();
    }
}
