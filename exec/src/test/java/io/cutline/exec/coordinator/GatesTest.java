package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What lies behind a shut gate is not run, in whichever way it would have been. */
class GatesTest {
    private static final Expr NUMBER = new Expr.Ref(1, Type.INTEGER);
    private static final Expr FAILS = Exprs.compare(Op.GE, Exprs.call(Op.DIVIDE, Type.INTEGER, NUMBER, NUMBER), NUMBER);

    @TempDir
    Path folder;

    static Stream<Named<Plan>> itFailsOnlyIfTheGateIsOpen() {
        Plan groups = new Plan.Aggregate(
                join(Kind.INNER, scan("facts", 900), new Plan.Filter(scan("first", 20), FAILS)),
                List.of(0),
                List.of(Plans.COUNT));
        return Stream.of(
                Named.of("fewer rows than the gate has", new Plan.Filter(scan("first", 2), FAILS)),
                Named.of(
                        "the top groups",
                        new Plan.Sort(
                                groups,
                                List.of(new SortKey(1, true, true)),
                                new Expr.Literal(Type.BIGINT, 0L),
                                new Expr.Literal(Type.BIGINT, 3L))),
                Named.of("a table that is filled beside another", Plans.star(FAILS)));
    }

    @ParameterizedTest
    @MethodSource
    void itFailsOnlyIfTheGateIsOpen(Plan failing) throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON))) {
            Plans.loadStar(cluster);

            assertThat(rows(cluster, failing, Op.LT)).isEmpty();
            assertThatThrownBy(() -> rows(cluster, failing, Op.LE)).hasMessageContaining("division by zero");
            cluster.awaitIdle();
        }
    }

    /** The gate has the facts whose numbers compare so with themselves. It is expected to have hundreds. */
    private static List<List<Object>> rows(TestCluster cluster, Plan input, Op comparison) {
        Plan reached = new Plan.Filter(scan("facts", 900), Exprs.compare(comparison, NUMBER, NUMBER));
        try (Execution run = cluster.start("n0", new Plan.Join(Kind.SEMI, input, reached, List.of(), Expr.TRUE))) {
            return TestCluster.rows(run);
        }
    }
}
