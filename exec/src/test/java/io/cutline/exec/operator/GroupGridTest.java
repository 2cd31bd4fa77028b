package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupGridTest {
    private static final int ROWS = 600;

    /** Numbers rows in the order first seen, and counts those that it is asked about. */
    private static final class PlainGroups implements Function<Batch, int[]> {
        private final Map<List<Object>, Integer> known = new HashMap<>();
        private int asked;

        @Override
        public int[] apply(Batch keys) {
            asked += keys.rows();
            return IntStream.range(0, keys.rows())
                    .map(row -> known.computeIfAbsent(keys.row(row), _ -> known.size()))
                    .toArray();
        }
    }

    /** The values spread from batch to batch, and change their form, until they are too many. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void rowsGetTheNumbersThatTheyWouldWithoutIt(long seed) {
        Random random = new Random(seed);
        List<Type> types = Stream.generate(() -> List.of(Type.BIGINT, Type.BIGINT, Type.DOUBLE, Type.TEXT)
                        .get(random.nextInt(4)))
                .limit(1 + seed % 3)
                .toList();
        GroupKeys keys = new GroupKeys(types);
        PlainGroups plain = new PlainGroups();
        for (int batch = 0; batch < 40; batch++) {
            int values = 2 + batch * batch * batch / 8;
            List<Vector> columns = new ArrayList<>();
            for (Type type : types) {
                columns.add(column(type, values, batch > 3 && random.nextInt(4) == 0, random));
            }
            Batch rows = new Batch(ROWS, columns);
            assertThat(keys.add(rows)).as("batch %d", batch).isEqualTo(plain.apply(rows));
        }
    }

    private static Vector column(Type type, int values, boolean otherwise, Random random) {
        List<Object> all = new ArrayList<>();
        for (int value : random.ints(ROWS, -1, values).toArray()) {
            long number = otherwise ? (1 - value) * 86_400_000_000L : value;
            all.add(
                    value < 0
                            ? null
                            : type == Type.TEXT
                                    ? "v" + value
                                    : type == Type.DOUBLE ? (Object) (value / 2.0) : (Object) number);
        }
        return type == Type.TEXT && otherwise
                ? ObjectVector.ofFew(all.stream()
                        .map(text -> text == null ? "none" : (String) text)
                        .toList())
                : Vector.of(type, all);
    }

    @Test
    void itAsksOnceForEachGroup() {
        Vector days = Vector.of(
                Type.BIGINT,
                IntStream.range(0, ROWS)
                        .mapToObj(row -> row % 3 * 86_400_000_000L)
                        .toList());
        Vector flags = Vector.of(
                Type.BOOLEAN,
                IntStream.range(0, ROWS).mapToObj(row -> row % 2 == 0).toList());
        GroupGrid grid = new GroupGrid(2);
        PlainGroups plain = new PlainGroups();
        for (int batch = 0; batch < 3; batch++) {
            int[] numbers = grid.numbers(new Batch(ROWS, List.of(days, flags)), plain);
            assertThat(Arrays.copyOf(numbers, 8)).containsExactly(0, 1, 2, 3, 4, 5, 0, 1);
        }
        assertThat(plain.asked).isEqualTo(6);
    }
}
