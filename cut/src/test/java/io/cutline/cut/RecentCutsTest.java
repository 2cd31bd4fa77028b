package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.LocalShards;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading a cut again by its id, on other nodes, in simulated time. The nodes are too many to all be neighbours. */
class RecentCutsTest {
    private final CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.DEEP);
    private final IndexInfo b = world.state.requireIndex("b");
    private final CutWorld.Group group = world.groups.get(2);
    private final ModelShard replica =
            new ModelShard(world, () -> group.log().committed().size() - 1L);
    private CutLease first;

    @BeforeEach
    void takeACut() {
        world.shards.put("n5", new LocalShards() {
            @Override
            public Optional<Shard> shard(UUID index, int epoch, int shard) {
                return Optional.of(replica.shard).filter(_ -> index.equals(b.uuid()) && shard == 0);
            }

            @Override
            public Optional<Shard> opened(IndexInfo index, int shard) {
                return shard(index.uuid(), index.epoch(), shard);
            }
        });
        world.every(Duration.ofMillis(500), () -> world.write(group));
        world.sim.run(Duration.ofSeconds(5));
        first = world.cuts("n9").acquire(world.wanted(false, "b")).join();
    }

    private CompletableFuture<CutLease> recall(String node, long id) {
        CompletableFuture<CutLease> recalled = world.cuts(node).recall(id);
        world.sim.run(Duration.ofMillis(50));
        recalled.thenAccept(CutLease::close);
        return recalled;
    }

    private void assertReadableOn(String node) {
        CompletableFuture<CutLease> recalled = recall(node, first.cut().id());
        assertThat(recalled).as(node).isCompleted();
        assertThat(recalled.join().cut().seqNos(b)).isEqualTo(first.cut().seqNos(b));
        assertThat(recalled.join().ageMillis()).isBetween(first.ageMillis() - 200, first.ageMillis() + 200);
        assertThat(replica.leased()).isLessThanOrEqualTo(first.cut().seqNos(b)[0]);
    }

    private void assertRefused(long id) {
        assertThat(recall("n7", id).exceptionNow()).hasMessageContaining("which is not kept");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 60})
    void everyNodeHasItThirtySecondsAfterTheAnswer(int querySeconds) {
        world.sim.run(Duration.ofSeconds(querySeconds));
        first.close();
        world.sim.run(Duration.ofSeconds(30));
        world.nodes.forEach(this::assertReadableOn);
    }

    @Test
    void aJumpOfAPeersClockAgesItButDoesNotEndIt() {
        first.close();
        world.tellEveryNode(_ -> Duration.ofHours(1).toNanos());

        assertThat(recall("n3", first.cut().id()))
                .isCompletedWithValueMatching(
                        lease -> lease.ageMillis() > Duration.ofHours(1).toMillis());
    }

    @Test
    void eachReadRenewsItAndThenItGoes() {
        first.close();
        for (String node : List.of("n3", "n8", "n0")) {
            world.sim.run(Duration.ofSeconds(30));
            assertReadableOn(node);
        }
        world.sim.run(Duration.ofSeconds(75));
        assertRefused(first.cut().id());
        assertThat(replica.leased()).isGreaterThan(first.cut().seqNos(b)[0]);
    }

    @Test
    void itIsKeptForAsLongAsWasAskedAndThenGoes() {
        first.close();
        world.cuts("n9").keep(first.cut().id(), "slow", Duration.ofMinutes(3));
        world.cuts("n9").keep(first.cut().id(), "done", Duration.ZERO);
        world.sim.run(Duration.ofMinutes(3));
        world.nodes.forEach(this::assertReadableOn);
        world.sim.run(Duration.ofSeconds(75));
        assertRefused(first.cut().id());
    }

    @Test
    void itsOnlyHolderMayLetItGoEarly() {
        first.close();
        world.cuts("n9").keep(first.cut().id(), "only", Duration.ofMinutes(5));
        world.cuts("n9").keep(first.cut().id(), "only", Duration.ZERO);
        world.sim.run(Duration.ofSeconds(75));
        assertRefused(first.cut().id());
        assertThat(replica.leased()).isGreaterThan(first.cut().seqNos(b)[0]);
    }

    @Test
    void aNodeThatHasStartedSinceAsksItsNeighbours() {
        first.close();
        world.start("n9");
        world.sim.run(Duration.ofSeconds(5));
        assertReadableOn("n9");
    }

    @Test
    void aCutThatOnlyAnAssemblerHasIsFoundThoughThatIsListedAsDown() {
        CutWorld flat = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT);
        flat.sim.run(Duration.ofSeconds(2));
        int logged = flat.metadata.committed().size();
        flat.sim.runUntil(() -> flat.metadata.committed().size() > logged, Duration.ofSeconds(1));
        flat.sim.run(Duration.ofMillis(2));
        flat.sim.network().isolate("n0", flat.nodes);
        flat.metadata.elect("n1", "n2");
        Map<String, NodeInfo> nodes = new TreeMap<>(flat.state.nodes());
        nodes.put("n0", nodes.get("n0").asDown());
        flat.state = flat.state.withNodes(nodes);
        flat.sim.run(Duration.ofSeconds(3));
        long lone =
                flat.cuts("n0").acquire(flat.wanted(false, "a")).join().cut().id();
        assertThat(lone).isEqualTo(logged + 1);
        flat.sim.network().heal();

        CompletableFuture<CutLease> recalled = flat.cuts("n3").recall(lone);
        flat.sim.run(Duration.ofSeconds(1));

        assertThat(recalled).isCompletedWithValueMatching(lease -> lease.cut().id() == lone);
    }

    @Test
    void aCutThatIsOnItsWayIsWaitedForAndAnyOtherIsRefusedAtOnce() {
        long soon = first.cut().id() + 3;
        CompletableFuture<CutLease> recalled = world.cuts("n7").recall(soon);
        world.sim.run(Duration.ofSeconds(1));
        assertThat(recalled.resultNow().cut().id()).isEqualTo(soon);
        assertRefused(0);
        assertRefused(Long.MAX_VALUE);
    }
}
