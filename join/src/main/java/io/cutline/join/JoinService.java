package io.cutline.join;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.state.Catalog;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.shard.ShardStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** A node's join engine: the coordinator of its own queries, and a worker for every node's. */
public final class JoinService implements Engine, AutoCloseable {
    /** This node's place in the cluster. */
    public record Host(
            Transport transport, Scheduler scheduler, Catalog catalog, LocalShards shards, ShardStore store) {}

    public JoinService(Host host, JoinSettings settings, MeterRegistry meters) {}

    @Override
    public Execution start(Query query) {
        throw ErrorCode.UNSUPPORTED.error("running a plan");
    }

    @Override
    public List<String> explain(Query query) {
        throw ErrorCode.UNSUPPORTED.error("explaining a plan");
    }

    @Override
    public void close() {}
}
