package io.cutline.cluster.state;

/**
 * A node that has joined. Addresses are {@code host:port}.
 *
 * @param up whether the metadata leader hears from it. A hint: nothing is safe because of it
 */
public record NodeInfo(String name, String transport, String http, String sql, boolean up, boolean draining) {
    public NodeInfo asDown() {
        return new NodeInfo(name, transport, http, sql, false, draining);
    }

    public NodeInfo withDraining(boolean now) {
        return new NodeInfo(name, transport, http, sql, up, now);
    }
}
