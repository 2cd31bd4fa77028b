package io.cutline.shard.numbering;

import static io.cutline.shard.numbering.Shape.Use.OUTPUT;
import static io.cutline.shard.numbering.Shape.Use.PICKS_VALUES;
import static io.cutline.shard.numbering.Shape.Use.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OrderChoiceTest {
    private static final Column CITY = new Column("city", Type.TEXT);
    private static final Column MAKE = new Column("make", Type.TEXT);
    private static final Column ACTIVE = new Column("active", Type.BOOLEAN);
    private static final Column JOINED = new Column("joined", Type.TIMESTAMPTZ);
    private static final Column PLATE = new Column("plate", Type.TEXT);
    private static final Map<Column, Integer> DISTINCT =
            Map.of(CITY, 60, MAKE, 30, ACTIVE, 2, JOINED, 900_000, PLATE, 1_000_000);

    private static final Shape RECENT_IN_CITY = new Shape(Map.of(CITY, PICKS_VALUES, JOINED, RANGE, MAKE, OUTPUT));
    private static final Shape ACTIVE_OF_MAKE = new Shape(Map.of(MAKE, PICKS_VALUES, ACTIVE, PICKS_VALUES));

    private static OrderChoice among(Map<Shape, Double> scans) {
        return new OrderChoice(scans, 1_000_000, DISTINCT::get);
    }

    @Test
    void valuesComeFirstThenOutputsAndRangesLast() {
        assertThat(among(Map.of(RECENT_IN_CITY, 1.0)).best()).endsWith(JOINED).contains(CITY, MAKE);
        assertThat(among(Map.of(RECENT_IN_CITY, 2.0, ACTIVE_OF_MAKE, 1.0)).best())
                .containsExactly(CITY, MAKE, ACTIVE, JOINED);
    }

    @Test
    void textOfVeryManyValuesIsNoPartOfAnOrder() {
        assertThat(among(Map.of(new Shape(Map.of(PLATE, RANGE, CITY, PICKS_VALUES)), 1.0))
                        .best())
                .containsExactly(CITY);
    }

    @Test
    void anOrderStaysUnlessAnotherIsMuchBetter() {
        List<Column> current = List.of(CITY, MAKE, ACTIVE, JOINED);
        OrderChoice choice = among(Map.of(ACTIVE_OF_MAKE, 1.0));
        assertThat(choice.best()).hasSize(2);
        assertThat(choice.after(current, false)).isEqualTo(current);
        assertThat(choice.after(List.of(JOINED), false)).hasSize(3).endsWith(JOINED);
    }

    @Test
    void aSmallerGainWillDoWhenTheRowsAreSortedAnyway() {
        List<Column> current = List.of(CITY, MAKE, JOINED);
        OrderChoice choice = among(Map.of(RECENT_IN_CITY, 9.0, ACTIVE_OF_MAKE, 1.0));
        assertThat(choice.after(current, false)).isEqualTo(current);
        assertThat(choice.after(current, true)).contains(ACTIVE);
    }
}
