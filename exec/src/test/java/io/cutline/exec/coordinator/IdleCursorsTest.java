package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.descending;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryUse;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that take some rows, and then think. */
@Timeout(300)
class IdleCursorsTest {
    private static final int ROWS = 200_000;
    private static final long NODE_BYTES = 96 << 20;
    private static final long LITTLE_BYTES = 700 << 10;
    private static final List<Long> EVERY_NUMBER =
            LongStream.range(0, ROWS).boxed().toList();

    @TempDir
    Path folder;

    private final List<Reader> readers = new ArrayList<>();
    private TestCluster cluster;

    private final class Reader {
        final Execution execution;
        final List<Long> numbers = new ArrayList<>();

        Reader(Plan plan) {
            execution = cluster.start("n0", plan);
            readers.add(this);
            read(1);
        }

        Reader read(int rows) {
            for (long goal = (long) numbers.size() + rows; numbers.size() < goal; ) {
                Optional<Batch> batch = execution.next();
                if (batch.isEmpty()) {
                    break;
                }
                IntStream.range(0, batch.get().rows())
                        .forEach(row -> numbers.add((Long) batch.get().column(1).get(row)));
            }
            return this;
        }

        List<Long> all() {
            return read(Integer.MAX_VALUE).numbers;
        }
    }

    private void start(long diskBytes, int maxTerms) throws IOException {
        var spill = new Spill.Limits(NODE_BYTES / 2, diskBytes, 0);
        cluster = new TestCluster(folder, new EngineSettings(NODE_BYTES, NODE_BYTES, 2, 1 << 19).with(spill));
        cluster.create("rows", Plans.MAPPING, 3, maxTerms);
        cluster.load(
                "rows",
                IntStream.range(0, ROWS)
                        .mapToObj(i -> List.<Object>of("key" + i, i))
                        .toList());
    }

    @AfterEach
    void everythingIsFreed() {
        try {
            readers.forEach(reader -> reader.execution.close());
            cluster.awaitIdle();
            assertThat(cluster.gauge("cutline.cursors.idle")).isZero();
        } finally {
            cluster.close();
        }
    }

    private void awaitIdleWithAtMost(long bytes) {
        await().atMost(Duration.ofSeconds(20)).untilAsserted(() -> {
            assertThat(cluster.gauge("cutline.cursors.idle")).isEqualTo(readers.size());
            assertThat(cluster.queryBytes()).isLessThanOrEqualTo(bytes);
        });
    }

    private static boolean isIdle(Reader reader) {
        return ((QueryRun) reader.execution).isReaderIdle();
    }

    @Test
    void aScanHoldsNoPageAndGoesOnAtItsCut() throws IOException {
        start(1 << 30, 65_000);
        Reader reader = new Reader(scan("rows", ROWS));
        awaitIdleWithAtMost(LITTLE_BYTES);
        List<Object> changed = List.of("changed", -1);
        cluster.write(
                "rows",
                IntStream.range(0, 5_000)
                        .mapToObj(i -> cluster.put("rows", "" + i * 40, changed))
                        .toList());
        for (int pause = 0; pause < 2; pause++) {
            reader.read(ROWS / 4);
            awaitIdleWithAtMost(LITTLE_BYTES);
        }
        assertThat(reader.all().stream().sorted().toList()).isEqualTo(EVERY_NUMBER);
    }

    /** What it had read of the dead node's shards goes on at other replicas, from the rewound cursors. */
    @Test
    void aScanGivesEachRowOnceThoughANodeDiesWhileItLiesIdle() throws IOException {
        start(1 << 30, 65_000);
        Reader reader = new Reader(scan("rows", ROWS)).read(ROWS / 4);
        awaitIdleWithAtMost(LITTLE_BYTES);
        cluster.network.kill("n1");
        reader.read(ROWS / 4);
        assertThat(reader.all().stream().sorted().toList()).isEqualTo(EVERY_NUMBER);
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 1_000_000})
    void aJoinGivesEachRowOnceHoweverItsKeysAreBatched(int maxTerms) throws IOException {
        start(1 << 30, maxTerms);
        int keys = 90_000;
        Plan plan = join(Plan.Join.Kind.INNER, scan("rows", ROWS), scan("rows", keys));
        Reader reader = new Reader(plan);
        awaitIdleWithAtMost(NODE_BYTES);
        reader.read(keys / 3);
        awaitIdleWithAtMost(NODE_BYTES);
        assertThat(reader.all().stream().sorted().toList()).isEqualTo(EVERY_NUMBER.subList(0, keys));
    }

    @Test
    void aReaderGetsSmallPiecesOfWideBatches() throws IOException {
        start(1 << 30, 65_000);
        cluster.create("wide", Plans.MAPPING, 3, 65_000);
        cluster.load(
                "wide",
                IntStream.range(0, 3_000)
                        .mapToObj(i -> List.<Object>of(i + "x".repeat(2_000), i))
                        .toList());
        Reader reader = new Reader(scan("wide", ROWS)).read(100);
        assertThat(reader.execution.next().orElseThrow().sizeInBytes()).isLessThanOrEqualTo(128 << 10);
        awaitIdleWithAtMost(LITTLE_BYTES);
    }

    @Test
    void rowsStayChargedAfterACancelUntilTheReaderLetsGoOfThem() throws IOException {
        start(1 << 30, 65_000);
        Execution execution = new Reader(scan("rows", ROWS)).execution;
        Batch inHand = execution.next().orElseThrow();
        execution.unread(inHand);
        assertThat(execution.next()).containsSame(inHand);
        execution.cancel(ErrorCode.CANCELLED.error("it lay idle"));
        await().until(() -> execution.heldBytes() == inHand.heldBytes());
        execution.unread(inHand);
        assertThat(execution.heldBytes()).isZero();
    }

    @Test
    void aSortMovesToDiskAndKeepsItsOrder() throws IOException {
        start(1 << 30, 65_000);
        Reader reader = new Reader(descending(scan("rows", ROWS), 1));
        awaitIdleWithAtMost(LITTLE_BYTES);
        assertThat(cluster.gauge("cutline.query.spill")).isPositive();
        assertThat(reader.all()).isEqualTo(EVERY_NUMBER.reversed());
    }

    @Test
    void withNoRoomOnDiskTheRowsWaitInMemory() throws IOException {
        start(100_000, 65_000);
        Reader reader = new Reader(scan("rows", ROWS));
        awaitIdleWithAtMost(NODE_BYTES);
        assertThat(reader.all().stream().sorted().toList()).isEqualTo(EVERY_NUMBER);
    }

    @Test
    void thoseThatFillTheNodeWithBuildSidesGiveWayToRunningQueries() throws IOException {
        start(1 << 30, 65_000);
        int keys = 30_000;
        // Small enough never to be spilled, and with too many rows to finish into the spool.
        Plan wide = new Plan.Join(Plan.Join.Kind.FULL, scan("rows", ROWS), scan("rows", keys), List.of(), Expr.TRUE);
        while (cluster.engine("n0").pool().child(MemoryUse.QUERIES).revokedBytes() == 0) {
            Reader reader = new Reader(wide);
            await().pollInterval(Duration.ofMillis(20)).until(() -> isIdle(reader));
        }
        Plan pairs = count(join(Plan.Join.Kind.INNER, scan("rows", ROWS), scan("rows", keys)));
        assertThat(TestCluster.rows(cluster.start("n0", pairs))).containsExactly(List.of((long) keys));
        List<String> failures = new ArrayList<>();
        for (Reader reader : readers) {
            try {
                reader.read(1);
            } catch (CutlineException e) {
                failures.add(e.getMessage());
            }
            // Reading wakes it. All awake at once could fill the node, and the last would rightly be refused.
            reader.execution.close();
        }
        assertThat(failures)
                .isNotEmpty()
                .hasSizeLessThan(readers.size())
                .allMatch(message -> message.contains("idle") && message.contains("cutline.node_query_memory"));
    }
}
