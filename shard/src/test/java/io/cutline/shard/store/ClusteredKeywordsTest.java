package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.Values;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.column.Dictionary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusteredKeywordsTest {
    private static final int ROWS = 20_000;
    private static final int COLOURS = 7;
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("n", FieldType.LONG),
            new Mapping.Field("colour", FieldType.KEYWORD)));

    @TempDir
    Path folder;

    /** The long keys are too much text to hold at once, and are clustered in two pieces. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1000})
    void rowsOfOneColourGetNeighbouringCodesAndKeepTheirKeys(int padding) throws IOException {
        try (OneShard one = new OneShard(folder, new Limits(1 << 29, 1 << 29, 1 << 29, Duration.ofSeconds(60)))) {
            one.shard.apply(
                    new Shard.Stamp(1, 1, 0),
                    MAPPING,
                    IntStream.range(0, ROWS).mapToObj(n -> document(n, padding)).toList());
            one.settle(100);

            var all = new ScanSpec(OneShard.COLUMNS, Expr.TRUE, List.of(), List.of(2, 1));
            assertThat(one.rows(all, ROWS - 1))
                    .hasSize(ROWS)
                    .allMatch(row -> Objects.equals(row.get(1), key((int) (long) row.get(0), padding)));

            Dictionary dictionary = one.store.dictionaries().of(OneShard.INDEX, OneShard.COLUMNS.get(1));
            int[] codes = IntStream.range(0, ROWS)
                    .filter(n -> colour(n) == 3 && key(n, padding) != null)
                    .map(n -> dictionary.intern(key(n, padding)))
                    .sorted()
                    .distinct()
                    .toArray();
            assertThat(IntStream.range(1, codes.length).filter(i -> codes[i] > codes[i - 1] + 1))
                    .as("breaks in the codes of one colour")
                    .hasSize(padding == 0 ? 0 : 1);
        }
    }

    /** Some rows have none, and some share theirs with the row before. */
    private static String key(int n, int padding) {
        return n % 100 == 0 ? null : Values.mix(twin(n)) + "x".repeat(padding);
    }

    private static int twin(int n) {
        return n % 50 == 7 ? n - 1 : n;
    }

    private static int colour(int n) {
        return twin(n) % COLOURS;
    }

    private static Write document(int n, int padding) {
        String source = "{\"key\": %s, \"n\": %d, \"colour\": %s}"
                .formatted(quoted(key(n, padding)), n, quoted(colour(n) == 0 ? null : "c" + colour(n)));
        return new Write.Index("d" + n, source.getBytes(StandardCharsets.UTF_8), Optional.empty());
    }

    private static String quoted(String text) {
        return text == null ? "null" : '"' + text + '"';
    }
}
