package io.cutline.cluster.state;

/**
 * A node that has joined. Addresses are {@code host:port}.
 *
 * @param zone what it may fail together with, or empty
 * @param up whether the metadata leader hears from it. A hint: nothing is safe because of it
 */
public record NodeInfo(
        String name, String transport, String http, String sql, String zone, boolean up, boolean draining) {
    public NodeInfo asDown() {
        return new NodeInfo(name, transport, http, sql, zone, false, draining);
    }

    public NodeInfo withDraining(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, now);
    }
}
