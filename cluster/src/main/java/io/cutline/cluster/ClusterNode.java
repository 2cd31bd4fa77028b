package io.cutline.cluster;

import io.cutline.cluster.data.DataService;
import io.cutline.cluster.data.Documents;
import io.cutline.cluster.state.Admin;
import io.cutline.cluster.state.Bulletin;
import io.cutline.cluster.state.Catalog;
import io.cutline.core.rpc.Transport;
import io.cutline.shard.ShardStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** One node of the index tier. */
@SuppressWarnings("DoNotCallSuggester")
public final class ClusterNode implements AutoCloseable {
    private ClusterNode() {}

    /**
     * Locks the data folder and listens, then joins the cluster in the background.
     *
     * @throws IOException with a message for the operator, if the folder or the port cannot be used
     */
    public static ClusterNode start(NodeConfig config, MeterRegistry meters) throws IOException {
        throw new IOException("not assembled yet");
    }

    /** Completes when the node is in the metadata. Until then the catalog is empty, and the health is red. */
    public CompletableFuture<Void> joined() {
        throw new UnsupportedOperationException();
    }

    /** Completes, with a message for the operator, if the node must exit: its folder is another cluster's, say. */
    public CompletableFuture<String> refused() {
        throw new UnsupportedOperationException();
    }

    public Optional<UUID> clusterId() {
        throw new UnsupportedOperationException();
    }

    public Transport transport() {
        throw new UnsupportedOperationException();
    }

    public Catalog catalog() {
        throw new UnsupportedOperationException();
    }

    public Bulletin bulletin() {
        throw new UnsupportedOperationException();
    }

    public ShardStore shardStore() {
        throw new UnsupportedOperationException();
    }

    public Documents documents() {
        throw new UnsupportedOperationException();
    }

    public DataService data() {
        throw new UnsupportedOperationException();
    }

    public Admin admin() {
        throw new UnsupportedOperationException();
    }

    /** Hands over what this node leads, then stops. */
    @Override
    public void close() {}
}
