package io.cutline.cluster.admin;

import static io.cutline.core.wire.WireLevel.LEAST_SHARED;
import static io.cutline.core.wire.WireLevel.NEWEST;
import static io.cutline.core.wire.WireLevel.OLDEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.recovery.ReplicaCalls.NodeReport;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.transport.NettyTransport;
import io.cutline.raft.CheckedFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real transports and folders, which play builds of two levels. */
class UpgradeTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final UUID CLUSTER = new UUID(0, 1);
    private static final Rpc<Rpc.Empty, NodeReport> REPORT =
            Rpc.of("replicas.node", Rpc.Lane.CONTROL, Rpc.Empty.class, NodeReport.class);
    private static final Rpc<Rpc.Empty, Integer> LEVEL =
            Rpc.of("level", Rpc.Lane.CONTROL, Rpc.Empty.class, Integer.class);

    @TempDir
    Path root;

    private final ThreadScheduler scheduler = new ThreadScheduler("survey");
    private final Map<String, NodeInfo> listed = new TreeMap<>();
    private final List<Node> nodes = new ArrayList<>();
    private final List<Discovery> discoveries = new ArrayList<>();

    private final class Node {
        final WireLevel level;
        final DataFolder folder;
        final NettyTransport transport;
        final Upgrade upgrade;
        final NodeInfo info;

        Node(String name, int build) throws IOException {
            this(name, build, LEAST_SHARED);
        }

        /** @param startsAt is raised to the format of its folder, if it has one */
        Node(String name, int build, int startsAt) throws IOException {
            level = new WireLevel(startsAt, build);
            folder = DataFolder.open(root.resolve(name), name, level);
            transport = new NettyTransport(
                    name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty(), level);
            transport.serve(
                    REPORT,
                    (_, _) -> CompletableFuture.completedFuture(
                            new NodeReport(1, Map.of(), List.of(), build, List.of(), Optional.empty())));
            transport.serve(LEVEL, (_, _) -> CompletableFuture.completedFuture(level.inForce()));
            upgrade = new Upgrade(
                    transport, level, folder, UpgradeTest.this::state, new StatusCollector(transport, scheduler));
            info = new NodeInfo(name, "127.0.0.1:" + transport.port(), "", "", "", true, false);
            nodes.add(this);
        }

        /** The level that was in force for the other as it handled the call. */
        int call(Node other) {
            transport.learn(other.info.name(), other.info.transport());
            return transport
                    .call(other.info.name(), LEVEL, Rpc.Empty.INSTANCE, PATIENCE)
                    .join();
        }

        /** It connects first, since a survey is not patient. */
        void finishWith(Node... others) {
            List.of(others).forEach(this::call);
            upgrade.finish().join();
        }

        int format() throws IOException {
            return CheckedFile.formatOf(root.resolve(info.name()).resolve("node"));
        }

        Discovery discover(Node seed) throws IOException {
            Discovery discovery = new Discovery(info, List.of(seed.info.transport()), true, transport, folder);
            discoveries.add(discovery);
            discovery.start(Optional::empty);
            return discovery;
        }

        void stop() {
            transport.close();
            folder.close();
        }
    }

    private CompletableFuture<ClusterState> state() {
        GroupInfo voters = GroupInfo.unstarted(CLUSTER, 0, 0, List.of("a", "b"));
        return CompletableFuture.completedFuture(new ClusterState(1, listed, Map.of(), voters));
    }

    private Node member(String name, int build) throws IOException {
        Node node = new Node(name, build);
        node.transport.joinCluster(CLUSTER);
        listed.put(name, node.info);
        return node;
    }

    private static void assertAt(int level, Node... some) throws IOException {
        for (Node node : some) {
            assertThat(node.level.inForce()).isEqualTo(level);
            assertThat(node.format()).isEqualTo(level);
        }
    }

    @AfterEach
    void stop() {
        discoveries.forEach(Discovery::close);
        nodes.forEach(Node::stop);
        scheduler.close();
    }

    @Test
    void theLevelRisesOnlyOnceEveryMemberHasTheBuild() throws IOException {
        Node a = member("a", NEWEST);
        Node b = member("b", NEWEST);
        Node older = member("c", LEAST_SHARED);
        assertThatThrownBy(() -> a.finishWith(b, older)).hasMessageContaining("nodes [c] run a build that lacks");
        older.stop();
        listed.put("c", older.info.asDown());
        assertThatThrownBy(() -> a.finishWith(b)).hasMessageContaining("nodes [c] do not answer");
        Node c = member("c", NEWEST);
        assertThat(a.call(c)).isEqualTo(LEAST_SHARED);
        assertAt(LEAST_SHARED, a, b, c);

        a.finishWith(b, c);
        assertAt(NEWEST, a, b, c);
        b.stop();
        assertAt(NEWEST, member("b", NEWEST));
    }

    @Test
    void aFounderThatIsNotListedYetIsAMember() throws IOException {
        assertThatThrownBy(member("a", NEWEST)::finishWith).hasMessageContaining("nodes [b] do not answer");
    }

    @Test
    void nothingNewIsInForceUntilEveryFolderIsStamped() throws IOException {
        Node a = member("a", NEWEST);
        Node b = member("b", NEWEST);
        Path inTheWay = Files.createDirectory(root.resolve("b/node.new"));
        assertThatThrownBy(() -> a.finishWith(b)).hasMessageContaining("node b cannot write");
        assertThat(b.call(a)).isEqualTo(LEAST_SHARED);
        Files.delete(inTheWay);
        b.finishWith(a);
        assertAt(NEWEST, a, b);
    }

    @Test
    void aRestartDoesNotRaiseTheLevelWhileAnyMemberCanGoBack() throws IOException {
        Node a = cutShortBesideB();
        a.stop();
        Node older = member("b", LEAST_SHARED);
        Node restarted = member("a", NEWEST);
        assertThat(restarted.level.inForce()).isEqualTo(LEAST_SHARED);
        assertThat(older.call(restarted)).isEqualTo(LEAST_SHARED);

        older.stop();
        restarted.stop();
        Node again = member("a", NEWEST);
        again.finishWith(member("b", NEWEST));
        again.stop();
        assertAt(NEWEST, member("a", NEWEST));
    }

    @Test
    void aBarredFolderKeepsEachLevelThatItsNodeHasStoredAt() throws IOException {
        Node a = cutShortBesideB();
        for (int heard = LEAST_SHARED; heard <= NEWEST; heard++) {
            a.level.raiseTo(heard);
            a.folder.stamp();
            a.stop();
            a = member("a", NEWEST);
            assertThat(a.level.inForce()).isEqualTo(heard);
            assertThat(a.format()).isEqualTo(NEWEST);
        }
    }

    /** Gives node a. Node b has stopped, with its folder as it was. */
    private Node cutShortBesideB() throws IOException {
        Node a = member("a", NEWEST);
        Node b = member("b", NEWEST);
        Path inTheWay = Files.createDirectory(root.resolve("b/node.new"));
        assertThatThrownBy(() -> a.finishWith(b)).hasMessageContaining("node b cannot write");
        Files.delete(inTheWay);
        b.stop();
        return a;
    }

    @Test
    void aCallOrItsReplyBringsTheLevelAheadOfItsContentsAndOnlyWithinTheCluster() throws IOException {
        Node a = member("a", NEWEST);
        a.level.raiseTo(NEWEST);
        assertThat(a.call(member("b", NEWEST))).isEqualTo(NEWEST);
        Node onAnOldDisk = member("c", NEWEST);
        onAnOldDisk.call(a);
        onAnOldDisk.folder.stamp();
        assertAt(NEWEST, onAnOldDisk);

        Node outsider = new Node("d", NEWEST);
        outsider.call(a);
        assertThat(a.call(outsider)).isEqualTo(LEAST_SHARED);
    }

    @Test
    void anOlderBuildIsThenRefusedBothWaysAlsoOnOpenConnections() throws IOException {
        Node a = member("a", NEWEST);
        Node older = member("b", LEAST_SHARED);
        a.call(older);
        older.call(a);
        a.level.raiseTo(NEWEST);
        assertThatThrownBy(() -> older.call(a)).hasMessageContaining("node b runs a build that is too old");
        assertThatThrownBy(() -> a.call(older)).hasMessageContaining("node b runs a build that is too old");
        assertAt(LEAST_SHARED, older);
    }

    @Test
    void aNewClusterHasItsFoundersLevelWhichANewcomerTakesWithTheRoster() throws IOException {
        Node founder = new Node("a", NEWEST, OLDEST);
        founder.discover(founder).found(PATIENCE).join();
        await().atMost(PATIENCE).until(() -> founder.level.inForce() == NEWEST);
        Node newcomer = new Node("b", NEWEST, OLDEST);
        await().atMost(PATIENCE).until(newcomer.discover(founder)::roster, Optional::isPresent);
        assertAt(NEWEST, newcomer);
    }

    @Test
    void aNewerNewcomerKeepsToItsClustersLevel() throws IOException {
        Node founder = new Node("a", LEAST_SHARED);
        founder.discover(founder).found(PATIENCE).join();
        Node newcomer = new Node("b", NEWEST, OLDEST);
        await().atMost(PATIENCE).until(newcomer.discover(founder)::roster, Optional::isPresent);
        assertAt(LEAST_SHARED, founder, newcomer);
    }

    /** Without a roster it opens no replica, and so does not stamp the folder. */
    @Test
    void aNodeThatIsTooNewForItsSeedsWaitsUntilTheyHaveItsBuild() throws IOException {
        Roster roster = Roster.of(state().join());
        try (DataFolder earlier = DataFolder.open(root.resolve("a"), "a", new WireLevel(4, 4))) {
            earlier.writeRoster(roster);
        }
        Node seed = new Node("b", NEWEST);
        AtomicInteger refusals = new AtomicInteger();
        seed.transport.serve(Rpc.of("discovery.greet", Rpc.Lane.CONTROL, Long.class, Long.class), (_, _) -> {
            refusals.incrementAndGet();
            throw ErrorCode.UNAVAILABLE.error("it speaks version 5 of the protocol, not 7");
        });
        Node ahead = new Node("a", NEWEST, OLDEST);
        Discovery discovery = ahead.discover(seed);
        await().atMost(PATIENCE).until(() -> refusals.get() > 2);
        assertThat(discovery.roster()).isEmpty();
        assertThat(ahead.format()).isEqualTo(4);

        seed.folder.writeRoster(roster);
        seed.discover(ahead);
        await().atMost(PATIENCE).until(discovery::roster, Optional::isPresent);
    }

    @Test
    void aNodeOpensNothingBesideAnEarlierBuildBelowTheLeastLevelAndSaysWhy() throws IOException {
        Node earlier = onFolderOfLevel7("b", 7);
        Node ahead = onFolderOfLevel7("a", NEWEST);
        Node empty = new Node("c", NEWEST, OLDEST);
        earlier.discover(earlier);
        for (Node node : List.of(ahead, empty)) {
            Discovery discovery = node.discover(earlier);
            await().atMost(PATIENCE).until(discovery::doubt, Optional::isPresent);
            assertThat(discovery.doubt().orElseThrow())
                    .contains("node b runs an earlier", "09c368c4", "finish-upgrade");
            assertThat(discovery.roster()).isEmpty();
        }
        assertAt(7, earlier, ahead);
        assertThat(empty.folder.readRoster()).isEmpty();
    }

    @Test
    void aCallFromAClusterBelowTheLeastLevelIsRefusedUntilItsUpgradeIsFinished() throws IOException {
        Node ahead = onFolderOfLevel7("a", NEWEST);
        Node unfinished = onFolderOfLevel7("b", LEAST_SHARED);
        assertThatThrownBy(() -> unfinished.call(ahead)).hasMessageContainingAll("09c368c4", "finish-upgrade");
        unfinished.level.raiseTo(LEAST_SHARED);
        assertThat(unfinished.call(ahead)).isEqualTo(LEAST_SHARED);
    }

    @Test
    void afterAFullStopTheFoldersOfAnEarlierLevelOpenAtTheLeast() throws IOException {
        Node a = onFolderOfLevel7("a", NEWEST);
        Node b = onFolderOfLevel7("b", NEWEST);
        for (Discovery discovery : List.of(a.discover(b), b.discover(a))) {
            await().atMost(PATIENCE).until(discovery::roster, Optional::isPresent);
        }
        assertThat(List.of(a.level.inForce(), b.level.inForce())).containsOnly(LEAST_SHARED);
    }

    private Node onFolderOfLevel7(String name, int build) throws IOException {
        try (DataFolder earlier = DataFolder.open(root.resolve(name), name, new WireLevel(7, 7))) {
            earlier.writeRoster(Roster.of(state().join()));
        }
        Node node = new Node(name, build, OLDEST);
        node.transport.joinCluster(CLUSTER);
        return node;
    }

    /** A crash may have left only the first of the two files stamped. */
    @Test
    void aFolderOfALaterLevelIsRefused() throws IOException {
        member("a", NEWEST).stop();
        CheckedFile.write(root.resolve("a/node"), String.class, "a later identity", NEWEST + 1);
        assertThatThrownBy(() -> member("a", NEWEST))
                .hasMessageContainingAll("has format " + (NEWEST + 1), "Nothing was changed");
    }
}
