package io.cutline.raft;

import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PairDetours;
import io.cutline.net.health.PeerHealth;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The broken link is the one between a group's only two voters. In a large cluster they have no other peer. */
final class BrokenPairStory extends BrokenLinkStory {
    private final ClusterState state;

    BrokenPairStory(long seed) {
        super(seed, 2);
        List<String> others = IntStream.range(0, seed % 2 == 0 ? 1 : 20)
                .mapToObj(i -> "n" + i)
                .toList();
        Map<String, NodeInfo> nodes = Stream.concat(members.stream(), others.stream())
                .collect(Collectors.toMap(name -> name, name -> new NodeInfo(name, "", "", "", "", true, false)));
        state = new ClusterState(1, nodes, Map.of(), GroupInfo.unstarted(new UUID(0, 0), 0, 0, members));
        others.forEach(name -> transportOf(sim.start(name)));
    }

    @Override
    public Transport transportOf(SimNode node) {
        PeerHealth health = new PeerHealth(node, node);
        if (members.contains(node.self())) {
            // As Takeover does.
            node.repeat(Duration.ofMillis(200), () -> members.forEach(health::watch));
        }
        PairDetours transport = new PairDetours(health, new Detours(health.transport(), node, health, () -> state));
        transport.see(state);
        return transport;
    }

    @Override
    void breakALink() {
        String from = anyNode();
        cutOneLink(from, from.equals("a") ? "b" : "a");
    }
}
