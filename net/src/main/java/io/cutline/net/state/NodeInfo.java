package io.cutline.net.state;

import io.cutline.core.wire.Added;

/**
 * A node that has joined. Addresses are {@code host:port}.
 *
 * @param zone what it may fail together with, or empty
 * @param up whether the metadata leader hears from it. Only then is it granted leases
 * @param supplanting it has taken its name from a node at another address, which may only hang, and still count in some group.
 *     A node says so in its polls until that cannot be, and is listed so if its address has changed
 */
public record NodeInfo(
        String name,
        String transport,
        String http,
        String sql,
        String zone,
        boolean up,
        boolean draining,
        NodeTraits traits,
        @Added(tag = 0, skippable = true) boolean supplanting) {
    public NodeInfo(
            String name,
            String transport,
            String http,
            String sql,
            String zone,
            boolean up,
            boolean draining,
            NodeTraits traits) {
        this(name, transport, http, sql, zone, up, draining, traits, false);
    }

    /** A node with {@link NodeTraits#DEFAULT}. */
    public NodeInfo(String name, String transport, String http, String sql, String zone, boolean up, boolean draining) {
        this(name, transport, http, sql, zone, up, draining, NodeTraits.DEFAULT);
    }

    public NodeInfo asDown() {
        return new NodeInfo(name, transport, http, sql, zone, false, draining, traits, supplanting);
    }

    /** As a leader of an earlier build lists it. */
    public NodeInfo withoutMostGroups() {
        NodeTraits known = new NodeTraits(traits.cores(), traits.holdsData(), traits.coordinates());
        return new NodeInfo(name, transport, http, sql, zone, up, draining, known, supplanting);
    }

    public NodeInfo withDraining(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, now, traits, supplanting);
    }

    public NodeInfo withSupplanting(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, draining, traits, now);
    }

    /** How to list a node that says this of itself, and was listed so far as {@code known}. */
    public NodeInfo listedAfter(NodeInfo known) {
        return withDraining(known.draining)
                .withSupplanting(!transport.equals(known.transport) || (known.supplanting && supplanting));
    }
}
