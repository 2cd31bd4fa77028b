package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node says that its join index is worth waiting for, and none ever has it. */
@Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PatienceTest {
    private static final int SUPPLIERS = 4_000;
    private static final int WANTED = 3_000;
    private static final int ORDERS = 2 * SUPPLIERS;
    private static final Plan JOIN = join(Kind.INNER, scan("orders", ORDERS), scan("suppliers", WANTED));
    private static final long PATIENCE_MILLIS = 700;

    @TempDir
    Path folder;

    private TestCluster cluster;
    private final Set<Origin> soughtOrigins = ConcurrentHashMap.newKeySet();

    private final AtomicInteger waitsLeft = new AtomicInteger(Integer.MAX_VALUE);
    private volatile boolean hasAnotherEdition;

    private void start(EngineSettings settings, UnaryOperator<Numberings> numberings) throws IOException {
        cluster = new TestCluster(
                folder, settings.with(KeyNumbering.ON), ProjectionMode.ON, (_, _) -> new Unbuilt(), numberings);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workersStopWaitingForTheirIndex(boolean throughRelays) throws IOException {
        start(
                TestCluster.SETTINGS.with(throughRelays ? new Branching(1, 2) : Branching.FLAT),
                UnaryOperator.identity());
        assertThat(analysisOf(JOIN, 2 * WANTED)).contains("went by its keys", "had no join index");
    }

    @Test
    void originsStopWaitingForTheirFirstNumbers() throws IOException {
        NumberScanner declining = Reflection.newProxy(
                NumberScanner.class,
                (_, _, args) -> new Selection(
                        new Batch(0, List.of()),
                        List.of(),
                        Lists.map((List<?>) args[0], reader -> ((ShardReader) reader).shard())));
        start(
                TestCluster.SETTINGS,
                real -> Reflection.newProxy(Numberings.class, (_, method, args) -> switch (method.getName()) {
                    case "isWorthAwaiting" -> true;
                    case "scanner" -> declining;
                    default -> method.invoke(real, args);
                }));
        assertThat(analysisOf(JOIN, 2 * WANTED)).contains("went by its keys", "had no numbers");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFewOrdersStopWaitingToLocateTheirSuppliers(boolean divided) throws IOException {
        start(TestCluster.SETTINGS.withTaskRows(500), UnaryOperator.identity());
        int orders = divided ? 1500 : 10;
        String analysis = analysisOf(join(Kind.LEFT, scan("orders", orders), scan("suppliers", SUPPLIERS)), orders);
        assertThat(analysis.contains("Task 1 of")).isEqualTo(divided);
        assertThat(soughtOrigins).isNotEmpty();
    }

    /** The index is worth waiting for until it has been asked so often. Without patience nobody would ask. */
    @Test
    void aReplayWaitsThoughAClientsQueryWouldNot() throws IOException {
        start(TestCluster.SETTINGS, UnaryOperator.identity());
        waitsLeft.set(3);
        try (Execution execution = replay(JOIN)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(2L * WANTED));
        }
        assertThat(waitsLeft).hasNegativeValue();
    }

    @Test
    void aReplayOnANewEditionLooksNoKeysUpWithoutItsJoinIndex() throws IOException {
        start(TestCluster.SETTINGS, UnaryOperator.identity());
        hasAnotherEdition = true;
        try (Execution execution = replay(join(Kind.LEFT, scan("orders", 10), scan("suppliers", SUPPLIERS)))) {
            assertThatThrownBy(() -> TestCluster.rows(execution)).hasMessageContaining("this edition");
        }
    }

    private Execution replay(Plan join) {
        var query = cluster.query(count(join), cluster.cut()).withPatience(0);
        AtomicReference<Execution> execution = new AtomicReference<>();
        CpuScheduler.asUpkeep(() -> execution.set(cluster.engine("n3").start(query)));
        return execution.get();
    }

    private String analysisOf(Plan join, long rows) {
        var query = cluster.query(count(join), cluster.cut()).withPatience(PATIENCE_MILLIS);
        try (Execution execution = cluster.engine("n3").start(query)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(rows));
            return String.join("\n", execution.analysis());
        }
    }

    private final class Unbuilt implements JoinIndices, Readiness {
        @Override
        public Readiness readiness() {
            return this;
        }

        @Override
        public boolean isWorthAwaiting(UUID index) {
            return !hasAnotherEdition && waitsLeft.getAndDecrement() > 0;
        }

        @Override
        public List<ProjectionState> states() {
            var key = Plans.MAPPING.fields().getFirst().column();
            var state = new ProjectionState(
                    new UUID(1, 1),
                    key,
                    Optional.of(new Origin(new UUID(2, 2), 3, key)),
                    ProjectionState.Stage.READY,
                    List.of(),
                    List.of(),
                    0,
                    0,
                    0,
                    Optional.empty());
            return hasAnotherEdition ? List.of(state) : List.of();
        }

        @Override
        public boolean isWorthAwaiting(Origin origin) {
            soughtOrigins.add(origin);
            return !hasAnotherEdition;
        }
    }
}
