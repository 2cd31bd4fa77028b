package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Semi and anti joins read a key's rows only until one matches, wherever among them that one lies. */
class ExistenceTest {
    private static final int KEYS = 5;
    private static final int ROWS = 6000;
    private static final Expr NUMBER = new Expr.Ref(1, Type.INTEGER);
    private static final List<Column> COLUMNS =
            Plans.MAPPING.fields().stream().map(Mapping.Field::column).toList();

    @TempDir
    Path folder;

    @ParameterizedTest(name = "cap {0}, fan-out {1}")
    @CsvSource({"65000, 0", "3, 2"})
    void aKeyIsReadOnlyUntilItMatches(int cap, int fanOut) throws IOException {
        List<List<Object>> facts = IntStream.range(0, ROWS)
                .mapToObj(n -> Arrays.<Object>asList(n % 97 == 0 ? null : "k" + n % KEYS, (long) n))
                .toList();
        List<List<Object>> keys = IntStream.range(0, 30)
                .mapToObj(n -> Arrays.<Object>asList(n == 0 ? null : "k" + n % (KEYS + 3), (long) n))
                .toList();
        EngineSettings settings = TestCluster.SETTINGS
                .with(KeyNumbering.ON)
                .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        try (TestCluster cluster = new TestCluster(folder, settings, ProjectionMode.ON)) {
            cluster.create("facts", Plans.MAPPING, 3, cap);
            cluster.create("keys", Plans.MAPPING, 1, cap);
            cluster.load("facts", facts);
            cluster.load("keys", keys);
            Reference reference = new Reference(Map.of("facts", facts, "keys", keys));
            Expr most = compare(Op.GE, 10);
            await().until(() -> visited(cluster, reference, Plan.Join.Kind.ANTI, most) < ROWS / 4);

            // A list over the cap that is negated is checked by the worker, after the shards.
            List<Expr> list = new ArrayList<>(List.of(NUMBER));
            LongStream.range(200, ROWS).forEach(n -> list.add(new Expr.Literal(Type.INTEGER, n)));
            Expr notListed = Exprs.not(new Expr.Call(Op.IN, Type.BOOLEAN, list));
            for (Expr filter :
                    List.of(most, compare(Op.LT, 5), compare(Op.LT, 200), compare(Op.GE, ROWS - 200), notListed)) {
                visited(cluster, reference, Plan.Join.Kind.SEMI, filter);
                visited(cluster, reference, Plan.Join.Kind.ANTI, filter);
            }
            cluster.awaitIdle();
        }
    }

    private static Expr compare(Op op, long value) {
        return Exprs.compare(op, NUMBER, new Expr.Literal(Type.INTEGER, value));
    }

    /** Checks the join's rows, and gives the facts that it visited. */
    private static long visited(TestCluster cluster, Reference reference, Plan.Join.Kind kind, Expr filter) {
        Plan keys = Plans.scan("keys", 100);
        Plan facts = new Plan.Scan("facts", COLUMNS, filter, List.of(0));
        // The reference would not try so many pairs.
        Plan distinct = new Plan.Aggregate(facts, List.of(0), List.of());
        try (Execution execution = cluster.start("n3", Plans.join(kind, keys, facts))) {
            assertThat(TestCluster.rows(execution))
                    .containsExactlyInAnyOrderElementsOf(reference.run(Plans.join(kind, keys, distinct)));
            return execution.stats().docsVisited().get("facts");
        }
    }
}
