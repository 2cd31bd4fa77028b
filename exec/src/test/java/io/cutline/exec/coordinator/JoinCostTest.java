package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a light join costs besides its rows, in counts. */
@Timeout(120)
class JoinCostTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int RUNS = 100;
    private static final int KEYS = 50;

    /** On all nodes together, and mostly before the JIT has removed any. */
    private static final long MOST_BYTES = 550_000;

    /** @param handedOver the calls that another thread than the reader's sent, for which one had to wake the other */
    private record Cost(long calls, long handedOver, long plansMade, long bytes) {}

    @TempDir
    Path folder;

    private final Queue<Thread> senders = new ConcurrentLinkedQueue<>();

    @Test
    void aStatementThatRunsAgainCostsTwoCallsAndNoPlanning() throws IOException {
        // However slow the machine, its runs count as brief.
        try (var _ = Tuning.apply(Tuning.of(Map.of("run_history.brief_runs", 0), _ -> false));
                TestCluster cluster =
                        new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), ProjectionMode.ON)) {
            fill(cluster, "few", KEYS);
            fill(cluster, "many", 40 * KEYS);
            Expr below = Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Param(0, Type.INTEGER));
            Plan few = new Plan.Scan(
                    "few", Lists.map(Plans.MAPPING.fields(), Mapping.Field::column), below, List.of(0, 1));
            Plan plan = Plans.count(Plans.join(Kind.INNER, Plans.scan("many", 40 * KEYS), few));
            cluster.network.watchRequests((_, _) -> senders.add(Thread.currentThread()));

            List<Cost> costs = new ArrayList<>();
            // While the machine is slow, scans spread over more nodes.
            for (int run = 0; run < RUNS || (run < 20 * RUNS && least(costs, Cost::calls) > 2); run++) {
                costs.add(costOf(cluster, plan, 10 + run % 5));
            }

            assertThat(least(costs, Cost::calls)).isLessThanOrEqualTo(2);
            assertThat(least(costs, Cost::handedOver)).isZero();
            assertThat(least(costs, Cost::plansMade)).isZero();
            assertThat(least(costs, Cost::bytes)).isLessThan(MOST_BYTES);
        }
    }

    private Cost costOf(TestCluster cluster, Plan plan, long keys) {
        var query = new Engine.Query(
                plan,
                List.of(new Expr.Literal(Type.INTEGER, keys)),
                cluster.indices(),
                cluster.cut(),
                Engine.DynamicFilterMode.AUTO);
        long reused = cluster.count("cutline.programs", "plan", "reused");
        senders.clear();
        long before = THREADS.getTotalThreadAllocatedBytes();
        List<List<Object>> rows;
        try (Execution execution = cluster.engine("n0").start(query)) {
            rows = TestCluster.rows(execution);
        }
        long bytes = THREADS.getTotalThreadAllocatedBytes() - before;
        assertThat(rows).containsExactly(List.of(40 * keys));
        return new Cost(
                senders.size(),
                senders.stream()
                        .filter(sender -> !sender.equals(Thread.currentThread()))
                        .count(),
                cluster.count("cutline.programs", "plan", "reused") > reused ? 0 : 1,
                bytes);
    }

    /** The first runs, hedges, upkeep and a slow machine can only add. */
    private static long least(List<Cost> costs, ToLongFunction<Cost> count) {
        return costs.stream().mapToLong(count).min().orElseThrow();
    }

    private static void fill(TestCluster cluster, String index, int rows) throws IOException {
        cluster.create(index, Plans.MAPPING, 3, 65_000);
        cluster.load(
                index,
                LongStream.range(0, rows)
                        .mapToObj(n -> List.<Object>of("k" + n % KEYS, n))
                        .toList());
    }
}
