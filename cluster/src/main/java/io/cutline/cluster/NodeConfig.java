package io.cutline.cluster;

import io.cutline.metadata.NodeTraits;
import io.cutline.net.transport.PeerTls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * How to start a node. Addresses are {@code host:port}.
 *
 * @param bind where the transport listens
 * @param transport where the other nodes reach it
 * @param http where clients reach it. Only passed on, as is {@code sql}
 * @param zone what it may fail together with, such as a rack or a building, or empty
 * @param seeds transport addresses. The nodes that found a cluster are given the same list, and are in it
 * @param seedsKeptUp whether whatever starts this node makes every new node one of its seeds, so that it may grow from one
 * @param rebuildAfter how long a node may stay away before its replicas are rebuilt elsewhere
 * @param writeLease how long a node serves documents and admits users without the metadata. All nodes must have the same
 * @param tls without it the transport is in clear, and answers anyone
 */
public record NodeConfig(
        String name,
        Path data,
        InetSocketAddress bind,
        String transport,
        String http,
        String sql,
        String zone,
        NodeTraits traits,
        List<String> seeds,
        boolean seedsKeptUp,
        Duration rebuildAfter,
        Duration writeLease,
        Optional<PeerTls> tls) {
    public static final Duration DEFAULT_REBUILD_AFTER = Duration.ofSeconds(60);

    /** A longer one is as safe, but every forced act waits it out. See journal/write-lease.md. */
    public static final Duration WRITE_LEASE = Duration.ofSeconds(60);

    public NodeConfig {
        seeds = List.copyOf(seeds);
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
            throw new IllegalArgumentException(
                    "a node's name is 1 to 64 letters, digits, dots, dashes and underscores, which [" + name
                            + "] is not");
        }
        if (seeds.isEmpty()) {
            throw new IllegalArgumentException("a node needs at least one seed");
        }
    }
}
