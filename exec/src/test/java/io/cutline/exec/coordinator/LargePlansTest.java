package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.WindowCall;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.PlanSize;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the engine makes of a plan can be far larger than the statement that was charged for it. */
class LargePlansTest {
    private static final Expr TEXT = new Expr.Literal(Type.TEXT, "€".repeat(400));
    private static final Plan ONE_ROW = new Plan.Values(List.of(Type.TEXT), List.of(List.of(TEXT)));

    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder, new EngineSettings(16 << 20, 64 << 20, 2, 1 << 20));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void theConstantsThatBindingComputesAreChargedFirst() {
        Expr doubled = Exprs.compare(Op.GT, new Expr.Ref(0, Type.TEXT), Exprs.call(Op.APPEND, Type.TEXT, TEXT, TEXT));

        assertThat(rowsWhere(Collections.nCopies(100, doubled))).isEmpty();
        assertThatThrownBy(() -> rowsWhere(Collections.nCopies(20_000, doubled)))
                .hasMessageContaining("query_memory");
        cluster.awaitIdle();
    }

    @Test
    void soAreThoseInAndBelowSetFunctionsWindowsAndRecursion() {
        Expr large = new Expr.Call(
                Op.COALESCE, Type.TEXT, Collections.nCopies(20_000, Exprs.call(Op.APPEND, Type.TEXT, TEXT, TEXT)));
        Plan below = new Plan.Project(ONE_ROW, List.of(large));
        var cutoff = new Plan.Window.Cutoff(WindowCall.Kind.RANK, large);

        assertThat(List.of(
                        new Plan.Expand(below, List.of()),
                        new Plan.Expand(ONE_ROW, List.of(large)),
                        new Plan.Window(below, List.of(), List.of(), List.of(), Optional.empty()),
                        new Plan.Window(ONE_ROW, List.of(), List.of(), List.of(), Optional.of(cutoff)),
                        new Plan.Recursive(0, below, new Plan.WorkTable(0, below.types()), false),
                        new Plan.Recursive(0, ONE_ROW, below, false)))
                .allMatch(plan -> PlanSize.of(plan, List.of()).heapBytes() > 16 << 20);
    }

    @Test
    void aLongExplanationIsCutShort() {
        Expr below = Exprs.compare(Op.LT, new Expr.Ref(0, Type.TEXT), TEXT);
        Plan arm = new Plan.Filter(ONE_ROW, Exprs.or(Collections.nCopies(100, below)));
        Plan union = new Plan.UnionAll(Collections.nCopies(200, arm));

        List<String> lines = cluster.engine("n0").explain(cluster.query(union, cluster.cut()));

        assertThat(lines.stream().mapToInt(String::length).sum()).isLessThan(2 << 20);
        assertThat(lines.getLast()).contains("left out");
    }

    private List<List<Object>> rowsWhere(List<Expr> alternatives) {
        try (Execution run = cluster.start("n0", new Plan.Filter(ONE_ROW, Exprs.or(alternatives)))) {
            return TestCluster.rows(run);
        }
    }
}
