package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.access.Limit;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.keys.KeyNumbering;
import io.cutline.exec.keys.Translator;
import io.cutline.exec.task.KeyList;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What travels for a join on a stored keyword. Each supplier has two orders, and the coordinator has no shard. */
class NumberedKeysTest {
    private static final int SUPPLIERS = 8_000;
    private static final int WANTED = 3_000;
    private static final int ORDERS = 2 * SUPPLIERS;
    private static final Plan WANTED_KEYS =
            new Plan.Project(scan("suppliers", WANTED), List.of(new Expr.Ref(0, Type.TEXT)));
    private static final Plan ALL_ORDERS = scan("orders", ORDERS);
    private static final Plan INNER = count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS));
    private static final Plan GROUPS =
            count(new Plan.Aggregate(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS), List.of(2), List.of(Plans.COUNT)));

    @TempDir
    Path folder;

    private TestCluster cluster;

    private void start(EngineSettings settings) throws IOException {
        cluster = new TestCluster(folder, settings.with(KeyNumbering.AUTO));
        for (var size : Map.of("orders", ORDERS, "suppliers", SUPPLIERS).entrySet()) {
            cluster.create(size.getKey(), Plans.MAPPING, 3, 1000);
            cluster.load(
                    size.getKey(),
                    IntStream.range(0, size.getValue())
                            .mapToObj(i -> List.<Object>of("supplier-" + i % SUPPLIERS + ".example", i))
                            .toList());
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** Gives the bytes that were sent and received. */
    private long run(Plan plan, long expected) {
        try (Execution execution = cluster.start("n3", plan)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(expected));
            return execution.stats().bytesShipped();
        }
    }

    @Test
    void aKeyTakesAtMostFourBytesEachWayForEveryKindOfJoin() throws IOException {
        start(TestCluster.SETTINGS);
        // Once from its shard, and once to each of three workers, which may each name it in their replies.
        long most = 4L * WANTED * (1 + 3);

        assertThat(run(INNER, 2 * WANTED)).isLessThan(most);
        assertThat(run(GROUPS, WANTED)).isLessThan(most);
        assertThat(run(count(join(Kind.SEMI, ALL_ORDERS, WANTED_KEYS)), 2 * WANTED))
                .isLessThan(most);
        assertThat(run(count(join(Kind.ANTI, ALL_ORDERS, WANTED_KEYS)), ORDERS - 2 * WANTED))
                .isLessThan(most);
        assertThat(run(count(join(Kind.LEFT, ALL_ORDERS, WANTED_KEYS)), ORDERS)).isLessThan(most);
        assertThat(run(count(join(Kind.SEMI, WANTED_KEYS, ALL_ORDERS)), WANTED)).isLessThan(most);
        assertThat(run(count(join(Kind.ANTI, WANTED_KEYS, ALL_ORDERS)), 0)).isLessThan(most);
        assertThat(run(count(join(Kind.LEFT, WANTED_KEYS, ALL_ORDERS)), 2 * WANTED))
                .isLessThan(most);
    }

    @Test
    void theGroupsOfADividedJoinComeBackAsNumbers() throws IOException {
        start(TestCluster.SETTINGS.withTaskRows(500));

        assertThat(run(GROUPS, WANTED)).isLessThan(run(INNER, 2 * WANTED) + 2 * 4L * WANTED);
    }

    @Test
    void theRowsOfAJoinToAFarLargerIndexAreFoundByNumbersAndNotByFilters() throws IOException {
        start(TestCluster.SETTINGS.withTaskRows(20));
        Plan few = join(Kind.INNER, ALL_ORDERS, scan("suppliers", 280));

        try (Execution execution = cluster.start("n3", few)) {
            assertThat(TestCluster.rows(execution)).hasSize(2 * 280);
            assertThat(String.join("\n", execution.analysis()))
                    .contains("as numbers")
                    .doesNotContain("in a filter");
        }
    }

    @Test
    void keysGoAsTextIfNobodySpellsTheirNumbers() throws IOException {
        start(TestCluster.SETTINGS.withTaskRows(500));
        cluster.network.loseReplies((_, reply) -> reply instanceof Translator.Answer);

        run(INNER, 2 * WANTED);
        run(GROUPS, WANTED);

        assertThat(cluster.count("cutline.key_lists.untranslated")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keysThatFindNoRoomAreRefusedBeforeTheyAreTranslated(boolean byARelay) throws IOException {
        start(TestCluster.SETTINGS.with(new Branching(1, 2)));
        List<Relay.Request> sent = new CopyOnWriteArrayList<>();
        cluster.network.watchRequests((_, request) -> {
            if (request instanceof Relay.Request relayed
                    && !relayed.scan().keys().isEmpty()) {
                sent.add(relayed);
            }
        });
        run(INNER, 2 * WANTED);
        cluster.awaitIdle();
        Relay.Request was = sent.getFirst();
        var scan = new ScanRequest(
                UUID.randomUUID(),
                was.scan().fragment(),
                was.scan().keys(),
                Optional.empty(),
                was.scan().cursors(),
                false,
                60_000,
                1,
                Priority.NORMAL,
                false,
                Optional.of(new Limit(Limit.Resource.QUERY_MEMORY, 4 * WANTED, "tight")));
        long translated = cluster.count("cutline.keys.translated");

        Transport caller = cluster.transport("n3");
        var reply = byARelay
                ? caller.call(
                        "n0",
                        Rpc.of("join.relay", Rpc.Lane.QUERY, Relay.Request.class, ScanReply.class),
                        new Relay.Request(scan, was.index(), was.uuid(), was.shape(), was.merge()),
                        Duration.ofMinutes(1))
                : caller.call("n0", WorkerCalls.SCAN, scan, Duration.ofMinutes(1));

        assertThatThrownBy(reply::join).hasMessageContaining("role [tight]");
        assertThat(cluster.count("cutline.keys.translated")).isEqualTo(translated);
        cluster.awaitIdle();
    }

    @Test
    void aNodeThatDiesOnceItsKeysHaveArrivedIsNotNeededToSpellThem() throws IOException {
        start(TestCluster.SETTINGS);
        List<KeyList> sent = new CopyOnWriteArrayList<>();
        cluster.network.watchRequests((_, request) -> {
            if (request instanceof ScanRequest scan && !scan.keys().isEmpty()) {
                cluster.network.kill("n0");
                sent.addAll(scan.keys());
            }
        });

        run(INNER, 2 * WANTED);

        assertThat(sent).isNotEmpty().hasOnlyElementsOfType(KeyList.Numbered.class);
    }
}
