package io.cutline.core.expr.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.AggregateCall.Kind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
