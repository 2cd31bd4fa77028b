package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FittingFieldsTest {
    private static final Column FIRST = new Mapping.Field("first", FieldType.DATE).column();
    private static final Column NUMBER = new Mapping.Field("number", FieldType.LONG).column();
    private static final Column LATE = new Mapping.Field("late", FieldType.DATE).column();
    private static final ColumnDigests COLUMNS = ColumnDigests.of(List.of(FIRST, NUMBER, LATE));
    private static final long[] PARSED_FROM = {0, 5, 5};

    @Test
    void whatAnEarlierBuildFoundOfALateDateIsForgottenOnce() {
        FittingFields earlier = FittingFields.decode(COLUMNS, PARSED_FROM, "0\n7\n7");
        assertThat(List.of(FIRST, NUMBER, LATE))
                .map(column -> earlier.fitsAt(column, 9))
                .containsExactly(true, true, false);

        Mapping mapping =
                new Mapping(List.of(Mapping.Field.of(FIRST), Mapping.Field.of(NUMBER), Mapping.Field.of(LATE)));
        FittingFields now = earlier.under(mapping, mapping, COLUMNS, PARSED_FROM, 10);
        assertThat(now.fitsAt(LATE, 9)).isFalse();
        now.noteFitting(LATE, 9);

        assertThat(FittingFields.decode(COLUMNS, PARSED_FROM, now.encode(9)).fitsAt(LATE, 9))
                .isTrue();
    }

    /** That build wrote 0 for every field of an index that its user had declared to have always been dynamic. */
    @Test
    void whatAnEarlierBuildTookOnTrustIsForgottenOnce() {
        FittingFields earlier = FittingFields.decode(COLUMNS, PARSED_FROM, "0\n0\n0");

        assertThat(List.of(FIRST, NUMBER, LATE))
                .map(column -> earlier.fitsAt(column, 9))
                .containsExactly(true, false, false);
    }

    @Test
    void whatAReaderOfAnEmptyShardFoundIsReadBack() {
        long[] parsedFrom = {0};
        ColumnDigests one = ColumnDigests.of(List.of(FIRST));
        FittingFields fitting = FittingFields.unknown(one, 1)
                .under(Mapping.EMPTY, new Mapping(List.of(Mapping.Field.of(FIRST))), one, parsedFrom, 0);
        fitting.noteFitting(FIRST, -1);

        assertThat(FittingFields.decode(one, parsedFrom, fitting.encode(3)).fitsAt(FIRST, 3))
                .isTrue();
    }

    /** A restore sends the documents that do not fit a field before it maps that, and says last that the index was always dynamic. */
    @Test
    void aRestoredSubFieldIsNotTakenToHaveComeWithItsValues() {
        Mapping.Field amount = new Mapping.Field("amount", FieldType.TEXT);
        Mapping.Field number = new Mapping.Field("amount.number", FieldType.LONG, Map.of(FieldOption.SUB_FIELD, ""));
        Mapping restored = new Mapping(List.of(amount, number), Map.of("", Mapping.Dynamic.TRUE), "", 0, 1).asFirst();
        ColumnDigests both = ColumnDigests.of(List.of(amount.column(), number.column()));
        long[] parsedFrom = {5, 5};

        for (FittingFields before : List.of(
                FittingFields.unknown(ColumnDigests.of(List.of()), 0),
                FittingFields.decode(both, parsedFrom, "0\n0"))) {
            FittingFields now = before.under(Mapping.EMPTY, restored, both, parsedFrom, 5);
            assertThat(now.fitsAt(number.column(), 9)).isFalse();
        }
    }

    @Test
    void onlyAFieldThatComesToADynamicShardIsTakenToFit() {
        Mapping.Field late = Mapping.Field.of(NUMBER);
        Mapping.Field next = Mapping.Field.of(LATE);
        Map<String, Mapping.Dynamic> dynamic = Map.of("", Mapping.Dynamic.TRUE);
        Mapping before = new Mapping(List.of(late));
        Mapping declared = new Mapping(List.of(late), dynamic, "", 0, 1).asFirst();
        Mapping grown = new Mapping(List.of(late, next), dynamic, "", 0, 2).asFirst();
        ColumnDigests one = ColumnDigests.of(List.of(NUMBER));

        FittingFields fitting = FittingFields.unknown(ColumnDigests.of(List.of()), 0)
                .under(Mapping.EMPTY, before, one, new long[] {5}, 5)
                .under(before, declared, one, new long[] {5}, 6)
                .under(declared, grown, ColumnDigests.of(List.of(NUMBER, LATE)), new long[] {5, 7}, 7);

        assertThat(fitting.fitsAt(NUMBER, 9)).isFalse();
        assertThat(fitting.fitsAt(LATE, 9)).isTrue();
    }

    @Test
    void aNestedFieldNeverComesWithItsValues() {
        Mapping.Field lines = new Mapping.Field("lines", FieldType.NESTED);
        Map<String, Mapping.Dynamic> dynamic = Map.of("", Mapping.Dynamic.TRUE);
        Mapping before = new Mapping(List.of(), dynamic, "", 0, 1).asFirst();
        Mapping after = new Mapping(List.of(lines), dynamic, "", 0, 2).asFirst();
        ColumnDigests one = ColumnDigests.of(List.of(lines.column()));
        long[] parsedFrom = {5};

        FittingFields mapped =
                FittingFields.unknown(ColumnDigests.of(List.of()), 0).under(before, after, one, parsedFrom, 5);

        assertThat(mapped.fitsAt(lines.column(), 9)).isFalse();
        assertThat(FittingFields.decode(one, parsedFrom, "0").fitsAt(lines.column(), 9))
                .isFalse();
    }
}
