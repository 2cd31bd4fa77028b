package io.cutline.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cut.Cut;
import io.cutline.exec.Execution;
import io.cutline.exec.coordinator.RandomPlans;
import io.cutline.exec.coordinator.RandomPlansTest;
import io.cutline.exec.coordinator.Reference;
import io.cutline.exec.coordinator.TestCluster;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.Write;
import io.cutline.view.operator.MaterializedView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random plans, repeated on any node under random writes to all their indices, must give the reference's rows at every cut. */
@Timeout(600)
class ViewPropertyTest {
    private static final long SEED = Long.getLong("seed", System.nanoTime());
    private static final int PLANS = Integer.getInteger("plans", 120);
    private static final int ROUNDS = 12;
    private static final Map<String, Integer> SIZES = new TreeMap<>(Map.of("big", 300, "middle", 80, "tiny", 9));

    /** The indices as the reference has them, at one cut. */
    private record Moment(Cut cut, Reference reference) {}

    @TempDir
    Path folder;

    private final Map<String, Map<String, List<Object>>> data = new HashMap<>();
    private final AtomicInteger patched = new AtomicInteger();

    @ParameterizedTest(name = "cap {0}, pages of {1} bytes, {2}% of replies lost, {3} bytes for reuse")
    @CsvSource({"65000, 8000000, 0, 2000000000", "3, 1, 3, 2000000000", "65000, 8000000, 0, 3000000"})
    void patchedAnswersAreThoseOfTheReference(int cap, long pageBytes, int lostPercent, long memory)
            throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap + memory), List.copyOf(SIZES.keySet()));
        try (ViewCluster cluster =
                        new ViewCluster(folder, TestCluster.settings(pageBytes), new ViewSettings(memory, 2, true));
                ExecutorService clients = Executors.newFixedThreadPool(3)) {
            for (var size : SIZES.entrySet()) {
                data.put(size.getKey(), new HashMap<>());
                cluster.create(size.getKey(), RandomPlans.MAPPING, 1 + data.size() % 3, cap);
                write(cluster, random, size.getKey(), size.getValue());
            }
            Random faults = new Random(SEED);
            cluster.network.loseReplies((_, _) -> faults.nextInt(100) < lostPercent);
            List<Plan> plans = IntStream.iterate(0, i -> i + 1)
                    .mapToObj(i -> i % 2 == 0 ? random.aroundShrunkJoins(1 + i % 4 / 2) : random.plan(1 + i % 3))
                    .filter(MaterializedView::supports)
                    .limit(PLANS)
                    .toList();
            Moment before = moment(cluster);
            for (int round = 0; round < ROUNDS; round++) {
                Moment now = writeSome(cluster, random);
                repeatSome(cluster, random, plans, List.of(before, now, now, now, now, now, now, now), clients);
                before = now;
            }
            assertThat(patched).as("patched answers, -Dseed=" + SEED).hasValueGreaterThan(memory > 1 << 30 ? PLANS : 0);
            assertThat(cluster.viewBytes()).isLessThanOrEqualTo(2.0 * memory);
            cluster.awaitIdle();
        }
    }

    /** Each plan is asked up to twice at once, so some fall several cuts behind, and some are asked at a cut they have passed. */
    private void repeatSome(
            ViewCluster cluster, RandomPlans random, List<Plan> plans, List<Moment> moments, Executor clients) {
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (Plan plan : plans) {
            for (int times = random.random().nextInt(3); times > 0; times--) {
                String node = random.any(TestCluster.NODES.subList(1, 4));
                Moment moment = random.any(moments);
                checks.add(CompletableFuture.runAsync(() -> check(cluster, node, plan, moment), clients));
            }
        }
        checks.forEach(CompletableFuture::join);
    }

    private void check(ViewCluster cluster, String node, Plan plan, Moment moment) {
        List<List<Object>> expected;
        try {
            expected = moment.reference().run(plan);
        } catch (Reference.TooLarge _) {
            return;
        }
        try (Execution execution = cluster.repeat(node, plan, List.of(), moment.cut())) {
            List<List<Object>> actual = TestCluster.rows(execution);
            assertThat(RandomPlansTest.comparable(actual, plan))
                    .as(() -> "-Dseed=" + SEED + "\n" + String.join("\n", execution.analysis()))
                    .isEqualTo(RandomPlansTest.comparable(expected, plan));
            if (execution.stats().reuse() == Execution.Reuse.PATCHED) {
                patched.incrementAndGet();
            }
        }
    }

    /** Then writes more, so that every replica is ahead of the cut. */
    private Moment writeSome(ViewCluster cluster, RandomPlans random) throws IOException {
        for (var size : SIZES.entrySet()) {
            write(
                    cluster,
                    random,
                    size.getKey(),
                    random.any(List.of(0, 1, 3, size.getValue() / 8, size.getValue() / 2)));
        }
        Moment moment = moment(cluster);
        write(cluster, random, random.any(random.indices()), 3);
        if (random.random().nextInt(3) == 0) {
            cluster.commit(random.any(TestCluster.NODES));
        }
        return moment;
    }

    /** Inserts, replaces, deletes, and changes one field, which leaves many plans' rows as they were. */
    private void write(ViewCluster cluster, RandomPlans random, String index, int count) throws IOException {
        Map<String, List<Object>> rows = data.get(index);
        List<Write> writes = new ArrayList<>();
        for (List<Object> fresh : random.rows(count)) {
            String id = "" + random.random().nextInt(SIZES.get(index) * 3 / 2);
            List<Object> old = rows.remove(id);
            if (old != null && random.random().nextInt(3) == 0) {
                writes.add(new Write.Delete(id, Optional.empty()));
                continue;
            }
            List<Object> row = new ArrayList<>(old != null && random.random().nextBoolean() ? old : fresh);
            int field = random.random().nextInt(row.size() - 1);
            row.set(field, fresh.get(field));
            row.set(row.size() - 1, id);
            rows.put(id, row);
            writes.add(cluster.put(index, id, row));
        }
        cluster.write(index, writes);
    }

    private Moment moment(ViewCluster cluster) {
        Map<String, List<List<Object>>> rows = new HashMap<>();
        data.forEach((index, byId) -> rows.put(index, List.copyOf(byId.values())));
        return new Moment(cluster.cut(), new Reference(rows));
    }
}
