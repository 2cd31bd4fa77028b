package io.cutline.cluster.discovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.transport.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscoveryTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Rpc<Rpc.Empty, String> WHERE =
            Rpc.of("where", Rpc.Lane.CONTROL, Rpc.Empty.class, String.class);

    @TempDir
    Path root;

    private final List<Node> nodes = new ArrayList<>();

    private final class Node {
        final NettyTransport transport;
        final DataFolder folder;
        Discovery discovery;

        Node(String name) throws IOException {
            transport = new NettyTransport(name, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            folder = DataFolder.open(root.resolve("disk" + nodes.size()), name);
            transport.serve(WHERE, (_, _) -> CompletableFuture.completedFuture(address()));
            nodes.add(this);
        }

        String address() {
            return "127.0.0.1:" + transport.port();
        }

        NodeInfo info() {
            return new NodeInfo(transport.self(), address(), "", "", "", true, false);
        }

        /** Its disk names these voters, and no address that holds. */
        Node remembering(String... voters) throws IOException {
            folder.writeRoster(new Roster(1, group(voters), Map.of()));
            return this;
        }

        Discovery discover(Node... seeds) throws IOException {
            discovery =
                    new Discovery(info(), Stream.of(seeds).map(Node::address).toList(), true, transport, folder);
            return discovery;
        }

        void start(Node... seeds) throws IOException {
            discover(seeds).start(Optional::empty);
        }

        boolean reaches(Node other) {
            return transport
                    .call(other.transport.self(), WHERE, Rpc.Empty.INSTANCE, PATIENCE)
                    .handle((address, _) -> other.address().equals(address))
                    .join();
        }

        void stop() {
            Optional.ofNullable(discovery).ifPresent(Discovery::close);
            transport.close();
            folder.close();
        }
    }

    private static GroupInfo group(String... voters) {
        return GroupInfo.unstarted(new UUID(0, 1), 0, 0, List.of(voters));
    }

    private static ClusterState listing(Node... listed) {
        Map<String, NodeInfo> infos =
                Stream.of(listed).map(Node::info).collect(Collectors.toMap(NodeInfo::name, info -> info));
        return new ClusterState(1, infos, Map.of(), group("a", "b"));
    }

    @AfterEach
    void stop() {
        nodes.forEach(Node::stop);
    }

    @Test
    void theFirstStateCorrectsAnAddressFromAnOldRoster() throws IOException {
        Node a = new Node("a");
        Node moved = new Node("b");
        a.transport.learnIfUnknown("b", a.address());
        a.discover(a).update(listing(a, moved));
        assertThat(a.reaches(moved)).isTrue();
    }

    /** As just after an accepted loss. With them among its seeds it would wait for them, and they may be gone for good. */
    @Test
    void anOnlyVoterThatWasAboutToAddOthersStartsAsItsOwnOnlySeed() throws IOException {
        Node a = new Node("a");
        a.folder.writeRoster(new Roster(1, group("a").movingTo(List.of("a", "b", "c")), Map.of()));
        a.discovery = new Discovery(a.info(), List.of(a.address()), false, a.transport, a.folder);
        a.discovery.start(Optional::empty);
        await().atMost(PATIENCE)
                .until(() -> a.discovery.roster().isPresent()
                        || a.discovery.refused().isDone());
        assertThat(a.discovery.refused()).isNotDone();
    }

    @Test
    void aSecondProcessOfANameIsReachedOnlyWhileTheListedOneIsSilent() throws IOException {
        Node a = new Node("a").remembering("a", "b");
        Node listed = new Node("b").remembering("a", "b");
        Node twin = new Node("b").remembering("a", "b");
        a.start(a);
        a.discovery.update(listing(a, listed));
        twin.start(a);
        await().atMost(PATIENCE).until(() -> a.reaches(twin));

        // It answers from now on, but greets nobody, as it would if it followed a leader.
        listed.discover(a);
        await().atMost(PATIENCE).during(Duration.ofSeconds(2)).until(() -> a.reaches(listed));
    }

    @Test
    void votersThatAreNoSeedsFindEachOtherAtNewAddresses() throws IOException {
        Node seed = new Node("a").remembering("b", "c");
        Node b = new Node("b").remembering("b", "c");
        Node c = new Node("c").remembering("b", "c");
        for (Node node : nodes) {
            node.start(seed);
        }
        await().atMost(PATIENCE).until(() -> b.reaches(c) && c.reaches(b));
    }

    @Test
    void seedsWhoseListsDifferFoundNoTwoClusters() throws IOException {
        Node a = new Node("a");
        Node b = new Node("b");
        Node c = new Node("c");
        a.discover(a, c);
        b.discover(b, c);
        c.discover(a, b, c);
        CompletableFuture<Void> founded = c.discovery.found(PATIENCE);
        // Held back, so that b decides before it can hear of the cluster that a would found.
        Stream.of(b, c).forEach(node -> node.discovery.start(Optional::empty));
        await().atMost(PATIENCE)
                .during(Duration.ofSeconds(2))
                .until(() -> b.folder.readRoster().isEmpty());

        a.discovery.start(Optional::empty);
        assertThat(founded).succeedsWithin(PATIENCE);
        await().atMost(PATIENCE).until(b.discovery::roster, Optional::isPresent);
        assertThat(b.discovery.roster().orElseThrow().group().members()).containsExactly("a", "c");
    }
}
