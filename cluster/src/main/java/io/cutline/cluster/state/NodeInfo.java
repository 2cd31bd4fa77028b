package io.cutline.cluster.state;

/**
 * A node that has joined. Addresses are {@code host:port}.
 *
 * @param zone what it may fail together with, or empty
 * @param up whether the metadata leader hears from it. A hint: nothing is safe because of it
 */
public record NodeInfo(
        String name,
        String transport,
        String http,
        String sql,
        String zone,
        boolean up,
        boolean draining,
        NodeTraits traits) {
    /** A node with {@link NodeTraits#DEFAULT}. */
    public NodeInfo(String name, String transport, String http, String sql, String zone, boolean up, boolean draining) {
        this(name, transport, http, sql, zone, up, draining, NodeTraits.DEFAULT);
    }

    public NodeInfo asDown() {
        return new NodeInfo(name, transport, http, sql, zone, false, draining, traits);
    }

    public NodeInfo withDraining(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, now, traits);
    }
}
