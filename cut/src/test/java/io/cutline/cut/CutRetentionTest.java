package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.LocalShards;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.relay.Tree;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica of index b keeps for a query on another node, in simulated time. Neither node leads anything. */
class CutRetentionTest {
    private static final String REPLICA = "n5";
    private static final String HOLDER = "n6";

    private final CutWorld world =
            new CutWorld(1, CutWorld.Bug.NONE, new CutWorld.Shape(7, Tree.DEFAULT, new int[] {0}, new int[] {2}));
    private final IndexInfo b = world.state.requireIndex("b");
    private final CutWorld.Group group = world.groups.getLast();
    private final ModelShard replica = new ModelShard(world, this::newest);
    private LocalShards.Room room = new LocalShards.Room(1000, 1000);
    private boolean readable = true;
    private CutLease lease;
    private long held;

    private long newest() {
        return group.log().committed().size() - 1L;
    }

    @BeforeEach
    void takeACut() {
        world.shards.put(REPLICA, new LocalShards() {
            @Override
            public Optional<Shard> shard(UUID index, int epoch, int shard) {
                return opened(b, shard).filter(_ -> readable && index.equals(b.uuid()));
            }

            @Override
            public Optional<Shard> opened(IndexInfo index, int shard) {
                return Optional.of(replica.shard).filter(_ -> index.uuid().equals(b.uuid()));
            }

            @Override
            public Room room() {
                return room;
            }
        });
        writeEachSecond();
        world.sim.run(Duration.ofSeconds(10));
        lease = world.cuts(HOLDER).acquire(world.wanted(false, "b")).join();
        held = lease.cut().seqNos(b)[0];
    }

    /** Evenly, since stories turn a number of rows into a time. */
    private void writeEachSecond() {
        world.write(group);
        world.sim.after(Duration.ofSeconds(1), this::writeEachSecond);
    }

    private void assertKeptFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            world.sim.run(Duration.ofSeconds(1));
            assertThat(replica.leased()).as("after %d s", second).isLessThanOrEqualTo(held);
        }
    }

    private void assertDroppedAfter(int seconds) {
        world.sim.run(Duration.ofSeconds(seconds));
        assertThat(replica.leased()).isGreaterThan(held);
    }

    private void list(String node, boolean up) {
        Map<String, NodeInfo> nodes = new TreeMap<>(world.state.nodes());
        nodes.put(node, new NodeInfo(node, "", "", "", "", up, false));
        world.state = world.state.withNodes(nodes);
    }

    /** It has had no time to lease its cut, and a failover delays the news. */
    private void pauseHolder() {
        world.node(HOLDER).pause();
        assertKeptFor(10);
        list(HOLDER, false);
        assertKeptFor(50);
    }

    @Test
    void aYoungCutIsKeptHoweverOldItsNumbersAndForAWhileAfterTheNext() {
        lease.close();
        assertKeptFor(30);
        assertDroppedAfter(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaThatIsCutOffOrPausedKeepsWhatItWasAskedTo(boolean paused) {
        world.sim.run(Duration.ofSeconds(40));
        if (paused) {
            world.node(REPLICA).pause();
        } else {
            world.sim.network().isolate(REPLICA, world.nodes);
        }
        assertKeptFor(60);
        world.node(REPLICA).resume();
        world.sim.network().heal();
        assertKeptFor(60);
        lease.close();
        assertDroppedAfter(45);
    }

    @Test
    void aReplicaThatIsRecoveringKeepsWhatItIsAskedTo() {
        readable = false;
        world.start(REPLICA);
        world.sim.run(Duration.ofSeconds(5));
        assertKeptFor(90);
    }

    @Test
    void aCutThatAnAcceptedLossHasVoidedHidesNoLaterLease() {
        IndexInfo next = b.inNextEpoch();
        world.state = world.state.withIndex(next);
        world.sim.run(Duration.ofSeconds(5));
        try (CutLease later =
                world.cuts(HOLDER).acquire(world.wanted(false, "b")).join()) {
            held = later.cut().seqNos(next)[0];
            assertKeptFor(120);
        }
    }

    @Test
    void aHolderThatWasPausedFindsItsCutAgain() {
        pauseHolder();
        list(HOLDER, true);
        assertKeptFor(5);
        world.node(HOLDER).resume();
        assertKeptFor(60);
        lease.close();
        assertDroppedAfter(45);
    }

    @Test
    void aHolderThatStaysAwayIsWaitedForTenMinutesWhoeverElseGoesMeanwhile() {
        pauseHolder();
        list("n1", false);
        assertKeptFor(540);
        assertDroppedAfter(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void aReplicaThatRestartsKeepsWhatASilentHolderMayNeed(int secondsCutOff) {
        pauseHolder();
        world.sim.network().isolate(REPLICA, world.nodes);
        world.start(REPLICA);
        assertKeptFor(secondsCutOff);
        world.sim.network().heal();
        assertKeptFor(300);
        list(HOLDER, true);
        world.node(HOLDER).resume();
        assertKeptFor(60);
        lease.close();
        assertDroppedAfter(45);
    }

    @Test
    void soDoesOneThatRestartsOutOfItsHoldersReach() {
        world.sim.run(Duration.ofSeconds(40));
        world.sim.network().isolate(REPLICA, world.nodes);
        world.start(REPLICA);
        assertKeptFor(120);
        world.sim.network().heal();
        assertKeptFor(120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHeldCutThatOutgrowsTheRoomIsGivenUpAndAYoungerOneIsNot(boolean onDisk) {
        assertKeptFor(100);
        try (CutLease younger =
                world.cuts(HOLDER).acquire(world.wanted(false, "b")).join()) {
            long rows = newest() - held + 20;
            replica.bytesPerRow = onDisk ? 1 << 20 : 0;
            room = onDisk
                    ? new LocalShards.Room(room.rows(), rows << 20)
                    : new LocalShards.Room(rows / KeptHistory.MARGIN, 0);
            assertKeptFor(15);
            assertDroppedAfter(10);
            held = younger.cut().seqNos(b)[0];
            assertKeptFor(60);
            assertDroppedAfter(60);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLastCutOfAnIndexIsKeptOnlyWhileThereIsRoom(boolean ofAnother) {
        lease.close();
        world.declining.add((ofAnother ? world.groups.getFirst() : group).id());
        world.sim.run(Duration.ofSeconds(2));
        held = newest();
        assertKeptFor(120);

        room = new LocalShards.Room(60 / KeptHistory.MARGIN, room.diskBytes());

        assertDroppedAfter(10);
    }

    @Test
    void aHeldCutThatIsOnlySuspectedOfFillingTheDiskIsWeighedAndKept() {
        replica.bytesPerRow = 10;
        assertKeptFor(60);
        assertThat(replica.weighedThrough).isNegative();
        replica.otherBytes = 1L << 40;
        assertKeptFor(120);
        assertThat(replica.weighedThrough).isGreaterThan(held);
    }

    @Test
    void nothingIsKeptForASilentHolderThatMemoryHasNoRoomFor() {
        pauseHolder();
        room = new LocalShards.Room(newest() - held - 1, room.diskBytes());
        assertDroppedAfter(2);
    }

    @Test
    void nothingIsKeptForASilentHolderOnceHalfTheSpareDiskHasGone() {
        pauseHolder();
        room = new LocalShards.Room(room.rows(), 501);
        assertKeptFor(5);
        room = new LocalShards.Room(room.rows(), 500);
        assertDroppedAfter(2);
    }
}
