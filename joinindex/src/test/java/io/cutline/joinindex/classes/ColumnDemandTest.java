package io.cutline.joinindex.classes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.shard.join.ClassDemand.Shape;
import io.cutline.shard.join.ClassDemand.Use;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnDemandTest {
    private final ColumnDemand demand = new ColumnDemand();

    private static Use picked(String name, int values) {
        return new Use(new Column(name, Type.TEXT), values, Math.log(values), 0);
    }

    private static Use ranged(String name, int values) {
        return new Use(new Column(name, Type.TEXT), values, 0, 1);
    }

    private void ask(int times, Use... uses) {
        IntStream.range(0, times).forEach(_ -> demand.add(new Shape(List.of(uses), 1)));
    }

    private static List<String> names(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }

    @Test
    void columnsThatArePickedFromComeBeforeRangesAndOneOfManyValuesIsLeftOut() {
        ask(60, ranged("grade", 42), picked("land", 41));
        ask(15, picked("flag", 3), picked("trade", 51));
        ask(5, ranged("staff", 5000));

        assertThat(names(demand.after(List.of()))).containsExactly("land", "trade", "flag", "grade");
    }

    @Test
    void aNewColumnGoesAtTheEnd() {
        ask(60, ranged("grade", 42), picked("land", 41));
        List<Column> first = demand.after(List.of());
        ask(60, picked("trade", 51));

        assertThat(names(demand.after(first))).containsExactly("land", "grade", "trade");
    }

    @Test
    void aSteadyMixOfMoreColumnsThanFitSettlesAndANewMixReplacesIt() {
        Random random = new Random(1);
        List<Column> chosen = List.of();
        for (int tick = 0; tick < 3000; tick++) {
            for (int query = 0; query < 20; query++) {
                ask(1, picked("c" + random.nextInt(12), 30), ranged("c" + (12 + random.nextInt(2)), 10));
            }
            demand.advance();
            List<Column> next = demand.after(chosen);
            if (!next.equals(chosen)) {
                assertThat(tick).as("the last change of columns").isLessThan(10);
                chosen = next;
            }
        }
        for (int tick = 0; tick < 300; tick++) {
            ask(20, picked("other", 1000), ranged("further", 100));
            demand.advance();
        }

        assertThat(names(demand.after(chosen))).containsExactly("other", "further");
    }
}
