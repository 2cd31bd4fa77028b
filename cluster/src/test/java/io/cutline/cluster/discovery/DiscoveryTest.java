package io.cutline.cluster.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.net.NettyTransport;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.rpc.Rpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscoveryTest {
    private static final Rpc<Rpc.Empty, Rpc.Empty> ECHO =
            Rpc.of("echo", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);

    private static NodeInfo at(NettyTransport transport) {
        return new NodeInfo(transport.self(), "127.0.0.1:" + transport.port(), "", "", "", true, false);
    }

    @Test
    void theFirstStateCorrectsAnAddressFromAnOldRoster(@TempDir Path path) throws IOException {
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (DataFolder folder = DataFolder.open(path, "a");
                NettyTransport a = new NettyTransport("a", anyPort);
                NettyTransport moved = new NettyTransport("b", anyPort);
                Discovery discovery = new Discovery(at(a), List.of(at(a).transport()), a, folder)) {
            moved.serve(ECHO, (_, empty) -> CompletableFuture.completedFuture(empty));
            a.learnIfUnknown("b", at(a).transport());
            discovery.update(new ClusterState(1, Map.of("a", at(a), "b", at(moved)), Map.of()));
            assertThat(a.call("b", ECHO, Rpc.Empty.INSTANCE, Duration.ofMinutes(1)))
                    .succeedsWithin(Duration.ofMinutes(1));
        }
    }
}
