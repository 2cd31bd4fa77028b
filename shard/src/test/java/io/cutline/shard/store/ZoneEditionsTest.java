package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.date.DateText;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK gives Oslo the history of Berlin, which had no summer time in 1960. The shipped rules know that Oslo had. */
class ZoneEditionsTest {
    private static final String NOON = "1960-07-01T12:00:00[Europe/Oslo]";
    private static final ZoneId OSLO = ZoneId.of("Europe/Oslo");
    private static final Instant BY_JDK =
            ZonedDateTime.of(1960, 7, 1, 12, 0, 0, 0, OSLO).toInstant();
    private static final Instant SHIPPED = Instant.parse("1960-07-01T10:00:00Z");

    private static final Mapping.Field ELEMENTS = date("stops.at").within(List.of("stops"));
    private static final Mapping.Field DEFAULTED = new Mapping.Field(
            "none", FieldType.DATE, Map.of(FieldOption.COERCE, "", FieldOption.NULL_VALUE, '"' + NOON + '"'));
    private static final Mapping MAPPING =
            new Mapping(List.of(date("at"), DEFAULTED, new Mapping.Field("stops", FieldType.NESTED), ELEMENTS));

    @TempDir
    Path folder;

    @Test
    void eachRowKeepsTheRulesOfItsEntryHoweverItIsRead() throws IOException {
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            for (ZoneEdition edition : ZoneEdition.values()) {
                byte[] source = "{'at': @, 'late': @, 'none': null, 'stops': [{'at': @, 'late': @}]}"
                        .replace("@", "'" + NOON + "'")
                        .replace('\'', '"')
                        .getBytes(StandardCharsets.UTF_8);
                one.shard.apply(
                        new Shard.Stamp(one.shard.appliedLogIndex() + 1, 1, 0, edition == ZoneEdition.JDK ? 7 : 8),
                        MAPPING,
                        List.of(new Write.Create(edition.name(), source)));
            }
            assertBothEditions(one);
            one.settle(1);
            assertBothEditions(one);
        }
        try (OneShard reopened = new OneShard(folder, OneShard.ROOMY)) {
            assertBothEditions(reopened);
        }
    }

    @Test
    void aSearchGoesByTheShippedRulesUnderTheUsualName() {
        DateText text = new DateText("uuuu-MM-dd HH:mm[ VV]", OSLO);

        assertThat(text.parse("1960-07-01 12:00", false)).contains(SHIPPED);
        assertThat(text.format(SHIPPED)).isEqualTo("1960-07-01 12:00 Europe/Oslo");
        assertThat(text.parse("1960-07-01 12:00 " + text.zone(), false)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAmbiguousDateIsRefusedOnlyIfItIsNew(boolean ignoresMalformed) throws IOException {
        var at = new Mapping.Field(
                "at",
                FieldType.DATE,
                ignoresMalformed
                        ? Map.of(FieldOption.COERCE, "", FieldOption.IGNORE_MALFORMED, "")
                        : Map.of(FieldOption.COERCE, ""));
        Mapping mapping = new Mapping(List.of(at));
        byte[] source = json("{'at': @, 'late': @, 'n': 0}".replace("@", "'2024-11-03T01:30[America/New_York]'"));
        byte[] plain = json("{'at': @, 'late': @, 'n': 0}".replace("@", "'2024-11-03T05:30Z'"));
        try (OneShard one = new OneShard(folder, OneShard.ROOMY)) {
            one.shard.apply(new Shard.Stamp(0, 1, 0, 7), mapping, List.of(new Write.Create("earlier", source)));

            List<WriteResult> results = one.shard.apply(
                    new Shard.Stamp(1, 1, 0),
                    mapping,
                    List.of(
                            new Write.Create("plain", plain),
                            new Write.Update("earlier", json("{'n': 1}"), Optional.empty(), Optional.empty()),
                            new Write.Create("copied", source).readInRound(1),
                            new Write.Create("new", source)));

            assertThat(results).map(WriteResult.Applied.class::isInstance).containsExactly(true, true, true, false);
            long guessed = 1000 * Instant.parse("2024-11-03T05:30:00Z").toEpochMilli();
            var both = new ScanSpec(List.of(at.column(), date("late").column()), Expr.TRUE, List.of(), List.of(0, 1));
            assertThat(one.rows(both, one.shard.maxSeqNo())).hasSize(3).containsOnly(List.of(guessed, guessed));
        }
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    }

    private static void assertBothEditions(OneShard one) {
        for (Mapping.Field field : List.of(
                date("at"),
                date("late"),
                DEFAULTED,
                ELEMENTS,
                date("stops.late").within(List.of("stops")))) {
            List<Column> columns = List.of(field.column());
            assertThat(one.rows(new ScanSpec(columns, Expr.TRUE, List.of(), List.of(0)), one.shard.maxSeqNo()))
                    .as(field.name())
                    .containsExactly(List.of(1000 * BY_JDK.toEpochMilli()), List.of(1000 * SHIPPED.toEpochMilli()));
        }
    }

    private static Mapping.Field date(String name) {
        return new Mapping.Field(name, FieldType.DATE, Map.of(FieldOption.COERCE, ""));
    }
}
