package io.cutline.core.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How a group's mapping grows by those that writes bring along. */
class MappingTest {
    private static final Mapping.Field CITY = new Mapping.Field("city", FieldType.TEXT);
    private static final Mapping.Field SUB_FIELD =
            new Mapping.Field("city.keyword", FieldType.KEYWORD, Map.of(FieldOption.SUB_FIELD, ""));
    private static final Mapping PLAIN = new Mapping(List.of(CITY));
    private static final Mapping REVISED = PLAIN.keepingDeletes(86_400_000)
            .with(new Mapping(List.of(), Map.of(Mapping.ROOT, Mapping.Dynamic.STRICT), "{}", 0, 0));

    @Test
    void aLaterRevisionIsTakenOnThoughItBringsNoField() {
        assertThat(PLAIN.including(REVISED)).isEqualTo(REVISED);
        assertThat(Mapping.EMPTY.including(REVISED)).isEqualTo(REVISED);
        assertThat(REVISED.isNewerThan(PLAIN)).isTrue();
    }

    @Test
    void anEarlierRevisionBringsOnlyItsFieldsAndSubFields() {
        assertThat(REVISED.including(PLAIN.with(List.of(SUB_FIELD)))).isEqualTo(REVISED.with(List.of(SUB_FIELD)));
    }

    @Test
    void aFieldThatClashesIsLeftOut() {
        Mapping.Field below = new Mapping.Field("city.name", FieldType.KEYWORD);
        Mapping.Field asArray = new Mapping.Field("city", FieldType.TEXT, Map.of(FieldOption.ARRAY, ""));

        assertThat(PLAIN.including(new Mapping(List.of(below)))).isEqualTo(PLAIN);
        assertThat(PLAIN.including(new Mapping(List.of(asArray)))).isEqualTo(PLAIN);
    }

    @Test
    void onlyFieldsCountForHowOneStarts() {
        assertThat(PLAIN.startsWith(REVISED)).isTrue();
        assertThat(REVISED.startsWith(PLAIN.with(List.of(SUB_FIELD)))).isFalse();
    }
}
