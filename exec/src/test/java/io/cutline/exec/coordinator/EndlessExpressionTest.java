package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A query is in the middle of one value, which would take hours. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndlessExpressionTest {
    private static final Expr ENDLESS =
            Exprs.compare(Op.LIKE, repeat("x", 4_000_000), text("%" + "x_".repeat(500_000) + "y%xx"));

    @TempDir
    Path folder;

    static Stream<Named<Plan>> itSharesItsCoresAndEndsEverywhereWhenCancelled() {
        Plan all = Plans.scan("facts", 100);
        return Stream.of(
                Named.of("on the workers", new Plan.Filter(all, ENDLESS)),
                Named.of("on the coordinator", new Plan.Filter(Plans.count(all), ENDLESS)));
    }

    @ParameterizedTest
    @MethodSource
    void itSharesItsCoresAndEndsEverywhereWhenCancelled(Plan plan) throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            cluster.create("facts", Plans.MAPPING, 3, 100);
            cluster.load(
                    "facts",
                    LongStream.range(0, 60)
                            .mapToObj(n -> List.<Object>of("s", n))
                            .toList());
            Execution endless = cluster.start("n0", plan);
            var rows = CompletableFuture.supplyAsync(() -> TestCluster.rows(endless), Thread::startVirtualThread);
            // It is charged for its long texts.
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.queryBytes() > 8_000_000);

            try (Execution light = cluster.start("n0", Plans.count(Plans.scan("facts", 100)))) {
                assertThat(TestCluster.rows(light)).containsExactly(List.of(60L));
            }
            endless.cancel(ErrorCode.CANCELLED.error("enough"));
            assertThatThrownBy(rows::join).hasMessageContaining("enough");
            endless.close();
            cluster.awaitIdle();
        }
    }

    private static Expr repeat(String text, long times) {
        return Exprs.call(Op.REPEAT, Type.TEXT, text(text), new Expr.Literal(Type.INTEGER, times));
    }

    private static Expr text(String value) {
        return new Expr.Literal(Type.TEXT, value);
    }
}
