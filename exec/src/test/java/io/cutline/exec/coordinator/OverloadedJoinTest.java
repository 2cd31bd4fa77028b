package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Fragments;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other work leaves no node the memory to open its join index. */
class OverloadedJoinTest {
    private static final int SUPPLIERS = 400;
    private static final int ORDERS = 2 * SUPPLIERS;
    private static final Plan JOIN = count(join(Kind.INNER, scan("orders", ORDERS), scan("suppliers", 300)));

    @TempDir
    Path folder;

    private TestCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.ON),
                ProjectionMode.ON,
                (_, _) -> new Refusing(),
                UnaryOperator.identity());
        load("suppliers", SUPPLIERS);
        load("orders", ORDERS);
    }

    private void load(String index, int rows) throws IOException {
        cluster.create(index, Plans.MAPPING, 3, 1000);
        cluster.load(
                index,
                IntStream.range(0, rows)
                        .mapToObj(i -> List.<Object>of("supplier-" + i % SUPPLIERS, i))
                        .toList());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private List<List<Object>> run() {
        try (Execution execution = cluster.engine("n3").start(cluster.query(JOIN, cluster.cut()))) {
            return TestCluster.rows(execution);
        }
    }

    @Test
    void aJoinOfSmallIndicesGoesByFiltersInstead() {
        assertThat(run()).containsExactly(List.of(600L));
    }

    @Test
    void aJoinOfLargeIndicesIsRefusedSinceFiltersWouldTakeFarMore() {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("query_run.many_documents", 10), _ -> false))) {
            assertThatThrownBy(this::run)
                    .isInstanceOfSatisfying(
                            CutlineException.class,
                            refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED));
        }
    }

    @Test
    void aLargeJoinThatUsesNoJoinIndexShrinksInstead(@TempDir Path other) throws IOException {
        cluster.close();
        cluster = new TestCluster(other, TestCluster.SETTINGS.with(KeyNumbering.OFF));
        load("suppliers", SUPPLIERS);
        load("orders", 20 * SUPPLIERS);
        AtomicInteger refusals = new AtomicInteger();
        cluster.network.watchRequests((_, request) -> {
            if (request instanceof ScanRequest scan && probes(scan)) {
                refusals.incrementAndGet();
                throw ErrorCode.OVERLOADED.error("other work leaves no room for the table");
            }
        });
        Plan pairs = count(join(Kind.INNER, scan("orders", 20 * SUPPLIERS), scan("suppliers", 300)));
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("query_run.many_documents", 10), _ -> false));
                Execution execution = cluster.start("n3", pairs)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(6000L));
        }
        assertThat(refusals).hasPositiveValue();
    }

    private static boolean probes(ScanRequest scan) {
        return scan.fragment().stream()
                .flatMap(packed -> Fragments.in(packed).steps().stream())
                .anyMatch(Step.Probe.class::isInstance);
    }

    private static final class Refusing implements JoinIndices {
        @Override
        public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
            return (_, _, _, _) -> {
                throw ErrorCode.OVERLOADED.error("other work fills the memory");
            };
        }
    }
}
