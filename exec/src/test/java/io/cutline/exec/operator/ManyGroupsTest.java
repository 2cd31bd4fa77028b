package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillFolder;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Enough groups to be partitioned, spilled, or not worth grouping on a worker. A map says what they should be. */
class ManyGroupsTest {
    private static final int ROWS = 300_000;
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.TEXT, Type.BIGINT);
    private static final Step.Aggregate WHOLE = new Step.Aggregate(
            Phase.WHOLE,
            TYPES,
            List.of(1, 0),
            List.of(
                    new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1),
                    new AggregateCall(AggregateCall.Kind.MAX, Type.BIGINT, List.of(2), false, -1)));

    private final Memory node = Memory.ofNode(1L << 30);

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"100000, 500", "100000, 24", "100000000, 500", "100000000, 24"})
    void theGroupsAreRightAndTheirMemoryIsGivenBack(int keys, long softMegabytes) {
        Batch input = rows(keys);
        for (boolean inTwoPhases : List.of(false, true)) {
            try (Spill spill = new SpillFolder(folder).forQuery(new Spill.Limits(softMegabytes << 20, 1 << 30, 0))) {
                Memory query = node.forQuery(softMegabytes << 20, softMegabytes << 21);
                Context coordinator = new Context(query, () -> {}, _ -> null, Optional.of(spill));
                List<Batch> found = inTwoPhases
                        ? run(WHOLE.fromStates(), coordinator, run(WHOLE.in(Phase.PARTIAL), worker(), List.of(input)))
                        : run(WHOLE, coordinator, List.of(input));

                Map<List<Object>, List<Object>> unseen = expected(input);
                found.forEach(batch -> IntStream.range(0, batch.rows())
                        .mapToObj(batch::row)
                        .forEach(row -> {
                            if (!row.subList(2, 4).equals(unseen.remove(row.subList(0, 2)))) {
                                throw new AssertionError("a wrong or repeated group: " + row);
                            }
                        }));
                assertThat(unseen.size()).isZero();
                assertThat(spill.writtenBytes() > 0).isEqualTo(softMegabytes < 100);
                assertThat(node.used()).isZero();
            }
        }
    }

    @Test
    void aWorkerStopsGroupingRowsThatDoNotRepeat() {
        Context worker = worker();
        AtomicInteger given = new AtomicInteger();
        worker.emit(
                rows(100_000_000),
                worker.open(List.of(WHOLE.in(Phase.PARTIAL)), states -> given.addAndGet(states.rows()) > 0));

        assertThat(given.get()).isGreaterThan(ROWS * 9 / 10);
        assertThat(worker.memory().used()).isZero();
    }

    @Test
    void aGroupThatFailsOnAnotherThreadFailsTheQuery() {
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(2), false, -1);
        var step = new Step.Aggregate(Phase.WHOLE, TYPES, List.of(1, 0), List.of(sum));
        long[] huge = new long[ROWS];
        Arrays.fill(huge, Long.MAX_VALUE);
        Batch input = rows(100_000).with(2, new LongVector(Type.BIGINT, huge, null));
        List<Batch> states = run(step.in(Phase.PARTIAL), worker(), List.of(input));

        assertThatThrownBy(() -> run(step.fromStates(), worker(), states)).hasMessageContaining("out of range");
    }

    private Context worker() {
        return new Context(node.part(), () -> {}, _ -> null, Optional.empty());
    }

    private static List<Batch> run(Step step, Context context, List<Batch> input) {
        List<Batch> output = new ArrayList<>();
        Runnable work = () -> {
            Sink first = context.open(List.of(step), output::add);
            input.forEach(rows -> context.emit(rows, first));
            first.finish();
        };
        CompletableFuture.runAsync(work, new CpuScheduler(4).executor(Priority.NORMAL))
                .join();
        return output;
    }

    /** The two texts have one hash. Keys are NULL only in the second half, once the tables have got used to having none. */
    private static Batch rows(int keys) {
        SplittableRandom random = new SplittableRandom(keys);
        List<List<Object>> columns = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int row = 0; row < ROWS; row++) {
            boolean mayBeNull = row > ROWS / 2;
            columns.get(0).add(mayBeNull && random.nextInt(100) == 0 ? null : Values.mix(random.nextInt(keys)));
            columns.get(1).add(mayBeNull && random.nextInt(100) == 0 ? null : random.nextBoolean() ? "Aa" : "BB");
            columns.get(2).add(random.nextInt(5) == 0 ? null : random.nextLong());
        }
        return new Batch(
                ROWS,
                IntStream.range(0, 3)
                        .mapToObj(at -> Vector.of(TYPES.get(at), columns.get(at)))
                        .toList());
    }

    private static Map<List<Object>, List<Object>> expected(Batch input) {
        Map<List<Object>, List<Object>> groups = new HashMap<>();
        for (int row = 0; row < input.rows(); row++) {
            List<Object> values = input.row(row);
            List<Object> state =
                    groups.computeIfAbsent(Arrays.asList(values.get(1), values.get(0)), _ -> Arrays.asList(0L, null));
            state.set(0, (Long) state.get(0) + 1);
            if (values.get(2) instanceof Long value && !(state.get(1) instanceof Long most && most > value)) {
                state.set(1, value);
            }
        }
        return groups;
    }
}
