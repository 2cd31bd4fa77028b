package io.cutline.core.expr.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Decimals;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.AggregateCall.Kind;
import io.cutline.core.expr.SortKey;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccumulatorTest {
    private static final int GROUPS = 5;

    private record Row(int group, Long value, Boolean admitted) {}

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void mergedPartsGiveTheAggregateOfTheWhole(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The last group stays empty. Sums of full-width longs wrap many times, in both directions.
        List<Row> rows = Stream.generate(() -> new Row(
                        random.nextInt(-1, GROUPS - 1),
                        random.nextInt(6) == 0 ? null : random.nextLong(),
                        random.nextInt(6) == 0 ? null : random.nextBoolean()))
                .limit(600)
                .toList();

        for (int group = 0; group < GROUPS; group++) {
            List<Long> values = admitted(rows, group);
            assertThat(inParts(Kind.COUNT, Type.BIGINT, rows).get(group)).isEqualTo((long) values.size());
            assertThat(inParts(Kind.MIN, Type.BIGINT, rows).get(group))
                    .isEqualTo(values.stream().min(Long::compare).orElse(null));
            assertThat(inParts(Kind.MAX, Type.BIGINT, rows).get(group))
                    .isEqualTo(values.stream().max(Long::compare).orElse(null));
            assertThat(inParts(Kind.SUM, Type.NUMERIC, rows).get(group))
                    .isEqualTo(values.stream()
                            .map(BigDecimal::valueOf)
                            .reduce(BigDecimal::add)
                            .orElse(null));
        }
    }

    @ParameterizedTest(name = "parts of {0}")
    @ValueSource(ints = {1, 3, 4})
    void largeValuesThatLieCloseTogetherKeepTheDigitsOfTheirVariance(int rowsInPart) {
        AggregateCall call = new AggregateCall(Kind.VAR_POP, Type.DOUBLE, List.of(0), false, -1);
        Accumulator whole = Accumulator.of(call, List.of(Type.DOUBLE));
        Stream.of(0, 1, 3, 8)
                .map(x -> 1.7e15 + x)
                .gather(Gatherers.windowFixed(rowsInPart))
                .forEach(some -> {
                    Accumulator part = Accumulator.of(call, List.of(Type.DOUBLE));
                    part.add(new Batch(some.size(), List.of(Vector.of(Type.DOUBLE, some))), new int[some.size()], 1);
                    whole.merge(part.state(1), new int[1], 1);
                });
        assertThat((Double) whole.result(1).get(0)).isCloseTo(9.5, within(1e-14));
    }

    @Test
    void aSumOfTypeBigintThatDoesNotFitIsAnError() {
        List<Row> rows = List.of(new Row(0, Long.MAX_VALUE, true), new Row(0, 1L, true));

        assertThatThrownBy(() -> inParts(Kind.SUM, Type.BIGINT, rows)).hasMessage("bigint out of range");
    }

    private static List<Long> admitted(List<Row> rows, int group) {
        return rows.stream()
                .filter(row -> row.group() == group && row.value() != null && Objects.equals(row.admitted(), true))
                .map(Row::value)
                .toList();
    }

    private static Vector inParts(Kind kind, Type type, List<Row> rows) {
        AggregateCall call = new AggregateCall(kind, type, List.of(0), false, 1);
        List<Type> types = List.of(Type.BIGINT, Type.BOOLEAN);
        Accumulator whole = Accumulator.of(call, types);
        for (int from = 0; from < rows.size(); from += 50) {
            List<Row> some = rows.subList(from, Math.min(rows.size(), from + 50));
            Vector values = Vector.of(Type.BIGINT, some.stream().map(Row::value).toList());
            Vector filter =
                    Vector.of(Type.BOOLEAN, some.stream().map(Row::admitted).toList());
            Accumulator part = Accumulator.of(call, types);
            part.add(
                    new Batch(some.size(), List.of(values, filter)),
                    some.stream().mapToInt(Row::group).toArray(),
                    GROUPS);
            whole.merge(part.state(GROUPS), IntStream.range(0, GROUPS).toArray(), GROUPS);
        }
        return whole.result(GROUPS);
    }

    @ParameterizedTest(name = "values of {0} bits")
    @ValueSource(ints = {20, 55, 56, 57, 58, 64})
    void fewGroupsGiveWhatTheRowsDoOneByOne(int bits) {
        Random random = new Random(bits);
        for (Kind kind : List.of(Kind.COUNT, Kind.SUM, Kind.MIN, Kind.MAX)) {
            var call = new AggregateCall(kind, kind == Kind.SUM ? Type.NUMERIC : Type.BIGINT, List.of(0), false, -1);
            Accumulator together = Accumulator.of(call, List.of(Type.BIGINT));
            Accumulator byRows = Accumulator.of(call, List.of(Type.BIGINT));
            for (int rows : new int[] {255, 256, 1024, 20}) {
                long sign = rows == 256 ? -1 : 0;
                long[] values = random.longs(rows)
                        .map(value -> (value >>> (Long.SIZE - bits)) ^ sign)
                        .toArray();
                int[] groups = random.ints(rows, 0, 8).map(lot -> lot / 7).toArray();
                Batch batch = new Batch(rows, List.of(new LongVector(Type.BIGINT, values, null)));
                together.add(batch, FewGroups.of(groups, GROUPS));
                byRows.add(batch, groups, GROUPS);
            }
            for (int group = 0; group < GROUPS; group++) {
                assertThat(together.result(GROUPS).get(group))
                        .isEqualTo(byRows.result(GROUPS).get(group));
            }
        }
    }

    @Test
    void decimalsAndDoublesGiveWhatTheirBoxedValuesDo() {
        Random random = new Random(1);
        int[] groups = random.ints(400, 0, GROUPS - 1).toArray();
        double[] odd = {Double.NaN, Double.NEGATIVE_INFINITY, 0.0, -0.0};
        Vector doubles = new DoubleVector(
                Arrays.stream(groups)
                        .mapToDouble(group -> group > 0 ? odd[group - random.nextInt(2)] : random.nextGaussian())
                        .toArray(),
                null);
        long[] units = random.longs(groups.length, -999, 999).toArray();
        Vector decimals = new ObjectVector(new Decimals(new LongVector(Type.BIGINT, units, null), 2));
        for (Vector values : List.of(doubles, decimals)) {
            for (Kind kind : List.of(Kind.MIN, Kind.MAX, Kind.SUM)) {
                var call = new AggregateCall(kind, values.type(), List.of(0), false, -1);
                Accumulator together = Accumulator.of(call, List.of(values.type()));
                Accumulator byRows = Accumulator.of(call, List.of(values.type()));
                together.add(new Batch(groups.length, List.of(values)), FewGroups.of(groups, GROUPS));
                for (int row = 0; row < groups.length; row++) {
                    Vector one = Vector.of(values.type(), List.of(values.get(row)));
                    // Windows hand over one array for all their batches.
                    byRows.add(new Batch(1, List.of(one)), Arrays.copyOfRange(groups, row, row + 100), GROUPS);
                }
                for (int group = 0; group < GROUPS; group++) {
                    assertThat(String.valueOf(together.result(GROUPS).get(group)))
                            .isEqualTo(String.valueOf(byRows.result(GROUPS).get(group)));
                }
            }
        }
    }

    /** Each way to hold a set meets each other in some merge. */
    @ParameterizedTest(name = "{0} values")
    @ValueSource(ints = {1, 4, 5, 17, 300, 1500, 65_536})
    void distinctOffsetsAreCountedOnceHoweverTheyAreDivided(int values) {
        Random random = new Random(values);
        var call = new AggregateCall(Kind.DISTINCT_OFFSETS, Type.BIGINT, List.of(0), false, -1);
        Accumulator whole = Accumulator.of(call, List.of(Type.BIGINT));
        List<Row> seen = new ArrayList<>();
        for (int rows : new int[] {3, 2, 40, 1, 3000, 9, 700, 30_000, 5}) {
            List<Row> some = Stream.generate(() -> new Row(
                            random.nextInt(-1, GROUPS - 1),
                            random.nextInt(9) == 0 ? null : random.nextLong(values) * 40_503 % 65_536 - 65_536,
                            true))
                    .limit(rows)
                    .toList();
            Accumulator part = Accumulator.of(call, List.of(Type.BIGINT));
            Vector column = Vector.of(Type.BIGINT, some.stream().map(Row::value).toList());
            part.add(
                    new Batch(rows, List.of(column)),
                    some.stream().mapToInt(Row::group).toArray(),
                    GROUPS);
            whole.merge(part.state(GROUPS), IntStream.range(0, GROUPS).toArray(), GROUPS);
            seen.addAll(some);
            for (int group = 0; group < GROUPS; group++) {
                assertThat(whole.state(GROUPS).getFirst().get(group))
                        .isEqualTo(admitted(seen, group).stream().distinct().count());
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"BIGINT", "DOUBLE"})
    void numbersThatAreTheirOwnOrderAreGatheredInIt(Type type) {
        Random random = new Random(1);
        var call = new AggregateCall(
                Kind.ARRAY_AGG, type.array(), List.of(0), false, -1, false, List.of(new SortKey(0, false, false)));
        Accumulator whole = Accumulator.of(call, List.of(type));
        List<List<Object>> expected = List.of(new ArrayList<>(), new ArrayList<>());
        for (int rows : new int[] {1, 700, 2}) {
            int[] groups = random.ints(rows, 0, 2).toArray();
            List<Object> values = random.longs(rows, -50, 50)
                    .mapToObj(value -> type == Type.DOUBLE ? (Object) (value / 4.0) : (Object) value)
                    .toList();
            IntStream.range(0, rows).forEach(row -> expected.get(groups[row]).add(values.get(row)));
            Accumulator part = Accumulator.of(call, List.of(type));
            part.add(new Batch(rows, List.of(Vector.of(type, values))), groups, 2);
            whole.merge(part.state(2), new int[] {0, 1}, 2);
        }
        for (int group = 0; group < 2; group++) {
            assertThat(((SqlArray) whole.result(2).get(group)).stream())
                    .containsExactlyElementsOf(
                            expected.get(group).stream().sorted().toList());
        }
    }

    @Test
    void runsOfRowsSumAsTheRowsDoOneByOne() {
        Random values = new Random(1);
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.NUMERIC, List.of(0), false, -1);
        Accumulator byRuns = Accumulator.of(sum, List.of(Type.BIGINT));
        Accumulator byRows = Accumulator.of(sum, List.of(Type.BIGINT));
        GroupRuns runs = new GroupRuns(new int[] {0, 1, 1, 40, 100}, new int[] {1, 0, 0, 1});
        for (long sign : new long[] {0, Long.MIN_VALUE, Long.MIN_VALUE, 0, 0}) {
            long[] added = values.longs(100).map(value -> value >>> 1 | sign).toArray();
            Batch rows = new Batch(added.length, List.of(new LongVector(Type.BIGINT, added, null)));
            byRuns.add(rows, runs, 2);
            byRows.add(rows, runs.ofEachRow(), 2);
            assertThat(byRuns.result(2).get(0)).isEqualTo(byRows.result(2).get(0));
            assertThat(byRuns.result(2).get(1)).isEqualTo(byRows.result(2).get(1));
        }
    }
}
