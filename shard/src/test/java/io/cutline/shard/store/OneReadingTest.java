package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.shard.Misfit;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A date means the same by a write, an update and a late field, and an entry does what it did at its wire level. */
class OneReadingTest {
    private static final String AMBIGUOUS = "{'at': '2024-01-15 10:00 IST'}";
    private static final String CLEAR = "{'at': '2024-01-15 10:00 UTC'}";
    private static final Mapping.Field AT = date(Map.of(FieldOption.FORMAT, "yyyy-MM-dd HH:mm [z][zzzz]"));
    private static final Mapping MAPPED = new Mapping(List.of(AT));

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

    @ParameterizedTest
    @ValueSource(ints = {8, 9, 10})
    void aLongNameAfterAnOptionalShortOneIsRefusedAtLevelEight(int level) throws IOException {
        assertThat(applies(level, MAPPED, create("a", "{'at': '2024-01-15 10:00 Japan Standard Time'}")))
                .isEqualTo(level > 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void anUpdateMaySendNoAmbiguousDateFromLevelTenOn(int level) throws IOException {
        assertThat(applies(level, MAPPED, create("a", CLEAR))).isTrue();

        assertThat(applies(level, MAPPED, update("a", AMBIGUOUS))).isEqualTo(level < 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 10})
    void anObjectWithNoFieldsTakesNoValueFromLevelTenOn(int level) throws IOException {
        Map<String, Mapping.Dynamic> strict = Map.of("", Mapping.Dynamic.STRICT, "a.q", Mapping.Dynamic.STRICT);
        Mapping mapping = new Mapping(List.of(AT), strict, "", 0, 0);
        assertThat(applies(level, mapping, create("a", "{'a': {'q': {}}, 'a.q': null}")))
                .isTrue();

        for (String source : List.of("{'a': {'q': 19.99}}", "{'a.q': [{}, 'x']}")) {
            assertThat(applies(level, mapping, create(source, source))).isEqualTo(level < 10);
            assertThat(applies(level, mapping, update("a", source))).isEqualTo(level < 10);
            assertThat(applies(
                            level, mapping, create("copy of " + source, source).readInRound(1)))
                    .isTrue();
        }
    }

    @Test
    void aFieldThatIsNotReadTakesAnyValue() throws IOException {
        Map<String, Mapping.Dynamic> strict = Map.of("", Mapping.Dynamic.STRICT, "blob", Mapping.Dynamic.FALSE);

        assertThat(applies(10, new Mapping(List.of(AT), strict, "", 0, 0), create("a", "{'blob': 'aGk='}")))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAmbiguousDateDoesNotFitALateField(boolean isArray) throws IOException {
        Mapping.Field late =
                isArray ? date(Map.of(FieldOption.FORMAT, "yyyy-MM-dd HH:mm z", FieldOption.ARRAY, "")) : AT;
        Mapping mapped = new Mapping(List.of(late));
        applies(10, Mapping.EMPTY, create("a", AMBIGUOUS));
        assertThat(misfitIn(late)).contains("a");

        assertThat(applies(10, mapped, update("a", "{'n': 1}"))).isTrue();
        assertThat(misfitIn(late)).contains("a");

        restart();
        assertThat(misfitIn(late)).contains("a");

        applies(10, mapped, update("a", CLEAR));
        assertThat(misfitIn(late)).isEmpty();
    }

    @Test
    void aFieldThatIsAsOldAsItsShardKeepsTheGuessOfACopy() throws IOException {
        applies(10, MAPPED, create("a", AMBIGUOUS).readInRound(1));
        assertThat(applies(10, MAPPED, update("a", "{'n': 1}"))).isTrue();
        restart();

        assertThat(misfitIn(AT)).isEmpty();
        assertThat(valueOf(AT)).isNotNull();
    }

    @Test
    void aLateFieldThatIgnoresMalformedValuesStillMindsAnAmbiguousDate() throws IOException {
        Mapping.Field lenient =
                date(Map.of(FieldOption.FORMAT, "yyyy-MM-dd HH:mm z", FieldOption.IGNORE_MALFORMED, ""));
        applies(10, Mapping.EMPTY, create("word", "{'at': 'soon'}"), create("object", "{'at': {'day': 1}}"));
        assertThat(misfitIn(lenient)).isEmpty();

        applies(10, Mapping.EMPTY, create("a", AMBIGUOUS));

        assertThat(misfitIn(lenient)).contains("a");
    }

    private Object valueOf(Mapping.Field field) {
        ScanSpec spec = new ScanSpec(List.of(field.column()), Expr.TRUE, List.of(), List.of(0));
        return one.rows(spec, one.shard.maxSeqNo()).getFirst().getFirst();
    }

    private Optional<String> misfitIn(Mapping.Field field) {
        try (ShardReader reader = Scans.open(one.shard, one.shard.maxSeqNo())) {
            return reader.findMisfit(field.column()).map(Misfit::id);
        }
    }

    private void restart() throws IOException {
        one.settle(1);
        close();
        open();
    }

    private boolean applies(int level, Mapping mapping, Write... writes) throws IOException {
        Shard.Stamp stamp = new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0, level);
        return one.shard.apply(stamp, mapping, List.of(writes)).getFirst() instanceof WriteResult.Applied;
    }

    private static Write.Create create(String id, String source) {
        return new Write.Create(id, json(source));
    }

    private static Write update(String id, String patch) {
        return new Write.Update(id, json(patch), Optional.empty(), Optional.empty());
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    private static Mapping.Field date(Map<FieldOption, String> options) {
        return new Mapping.Field("at", FieldType.DATE, options);
    }
}
