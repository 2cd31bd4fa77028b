package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.Effort;
import io.cutline.core.expr.value.Zone;
import io.cutline.sql.Session;
import io.cutline.sql.bind.StatementZones;
import io.cutline.sql.catalog.BaseTables;
import io.cutline.sql.parse.Lexer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowPlanningTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final String DOUBLING = IntStream.range(0, 60)
            .mapToObj(i -> "w%d AS (SELECT FROM w%d a, w%<d b)".formatted(i + 1, i))
            .collect(Collectors.joining(", ", "EXISTS (WITH w0 AS (SELECT), ", " SELECT FROM w60)"));

    /** To find out whether two subqueries are the same, the binder goes down every path of both. */
    private static final String ENDLESS = "SELECT " + DOUBLING + ", " + DOUBLING.replace('w', 'v');

    private final FakeNode node = new FakeNode();
    private final SqlService service = node.service();

    @Test
    void endlessStatementsHoldUpNoOthersAndEndAtTheirTimeout() {
        int threads = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
        List<CompletableFuture<Void>> endless = Stream.generate(
                        () -> CompletableFuture.runAsync(() -> prepare(ENDLESS), Thread::startVirtualThread))
                .limit(threads)
                .toList();
        await().atMost(PATIENCE).until(() -> node.timers() == threads && threadsThatPlan() >= threads);

        prepare("SELECT 1");

        node.pass(Duration.ofMinutes(5));
        endless.forEach(each -> assertThatThrownBy(each::join).hasMessageContaining("statement_timeout"));
        await().atMost(PATIENCE).until(() -> threadsThatPlan() == 0);
    }

    /** The cache binds a query's constants on the session's own thread, and so does EXPLAIN. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT count(*) FROM orders", "EXPLAIN SELECT count(*) FROM orders"})
    void workOnTheSessionsOwnThreadEndsWhenItIsCancelled(String query) {
        try (Session session = service.open(Map.of())) {
            node.whileBinding = () -> {
                session.cancel();
                Effort.check();
            };
            assertThatThrownBy(() -> session.run(query).next()).hasMessageContaining("user request");
        }
        assertThat(node.holdsNothing()).isTrue();
    }

    @Test
    void multiplyingGroupingSetsReachesTheCheckpoint() {
        String cube = "SELECT FROM (VALUES (1, 2)) v (a, b) GROUP BY CUBE (a" + ", a".repeat(11) + ")";
        int keys = 100;

        // Each further key is added to 4,096 sets.
        assertThat(checkpointsOf(cube + ", b".repeat(keys)) - checkpointsOf(cube))
                .isGreaterThan(keys);
    }

    private int checkpointsOf(String query) {
        AtomicInteger count = new AtomicInteger();
        Effort.under(count::incrementAndGet, () -> {
            var _ = Compiled.of(
                    Lexer.statements(query).getFirst(),
                    List.of(),
                    new StatementZones(Zone.UTC),
                    node.state(),
                    BaseTables.NONE,
                    false,
                    _ -> {});
        });
        return count.get();
    }

    private void prepare(String query) {
        try (Session session = service.open(Map.of())) {
            session.prepare(query, List.of());
        }
    }

    private static long threadsThatPlan() {
        return Thread.getAllStackTraces().values().stream()
                .filter(stack -> Arrays.stream(stack)
                        .anyMatch(frame -> frame.getClassName().startsWith("io.cutline.plan.algebra")))
                .count();
    }
}
