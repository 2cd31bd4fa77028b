package io.cutline.net.transport;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A transport that has to be told where the other nodes are, and which cluster this one is in. */
public interface AddressedTransport extends Transport {
    /** As {@link #call}, to whichever node is at {@code host:port}, of whichever cluster. */
    <Q, R> CompletableFuture<R> callAddress(String address, Rpc<Q, R> rpc, Q request, Duration timeout);

    /** Notes that a node is at {@code host:port}. */
    void learn(String node, String address);

    /** As {@link #learn}, for hearsay, which must not replace what is known. */
    void learnIfUnknown(String node, String address);

    /** From now on, nodes that have joined any other cluster are refused, and refuse this one. */
    void joinCluster(UUID cluster);

    /** From now on, calls by name pass only between this node and those in the same history of the cluster's metadata. */
    void joinHistory(long history);

    WireLevel level();
}
