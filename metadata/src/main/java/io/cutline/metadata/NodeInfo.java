package io.cutline.metadata;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.Optional;

/**
 * A node that has joined. Addresses are {@code host:port}.
 *
 * @param zone what it may fail together with, or empty
 * @param up whether the metadata leader hears from it. Only then is it granted leases
 * @param supplanting it has taken its name from another process, which may only hang, and still count in some group.
 *     A node says so in its polls until that cannot be, and is listed so unless it is {@link Holder#isInPlaceOf} that one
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
        @Added(tag = 0, skippable = true) boolean supplanting,
        @Since(8) @Added(tag = 1) Optional<Incarnation> incarnation) {
    public NodeInfo(
            String name,
            String transport,
            String http,
            String sql,
            String zone,
            boolean up,
            boolean draining,
            NodeTraits traits) {
        this(name, transport, http, sql, zone, up, draining, traits, false, Optional.empty());
    }

    /** A node with {@link NodeTraits#DEFAULT}. */
    public NodeInfo(String name, String transport, String http, String sql, String zone, boolean up, boolean draining) {
        this(name, transport, http, sql, zone, up, draining, NodeTraits.DEFAULT);
    }

    public NodeInfo asDown() {
        return new NodeInfo(name, transport, http, sql, zone, false, draining, traits, supplanting, incarnation);
    }

    /** As a leader of an earlier build lists it. */
    public NodeInfo withoutMostGroups() {
        NodeTraits known = new NodeTraits(traits.cores(), traits.holdsData(), traits.coordinates());
        return new NodeInfo(name, transport, http, sql, zone, up, draining, known, supplanting, incarnation);
    }

    public NodeInfo withDraining(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, now, traits, supplanting, incarnation);
    }

    public NodeInfo withSupplanting(boolean now) {
        return new NodeInfo(name, transport, http, sql, zone, up, draining, traits, now, incarnation);
    }

    public NodeInfo withIncarnation(Optional<Incarnation> its) {
        return new NodeInfo(name, transport, http, sql, zone, up, draining, traits, supplanting, its);
    }

    /** How to list a node that says this of itself, and was listed so far as {@code known}. */
    public NodeInfo listedAfter(NodeInfo known) {
        return withDraining(known.draining)
                .withSupplanting(!Holder.of(this).isInPlaceOf(Holder.of(known)) || (known.supplanting && supplanting));
    }
}
