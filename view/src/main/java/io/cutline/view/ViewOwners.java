package io.cutline.view;

import io.cutline.core.expr.value.Values;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.NodeInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;

/**
 * Chooses a query's owner, from the few nodes that follow its largest index. Both choices are by rendezvous hashing, so a node's
 * coming or going moves few other nodes' answers. Coordinators that disagree only keep an answer twice. Thread-safe.
 */
final class ViewOwners {
    private final Catalog catalog;
    private final PeerHealth health;
    private final int most;

    ViewOwners(Catalog catalog, PeerHealth health, int most) {
        this.catalog = catalog;
        this.health = health;
        this.most = most;
    }

    Optional<String> of(BoundQuery bound) {
        IndexInfo largest = Collections.max(
                bound.query().indices().values(),
                Comparator.comparingInt((IndexInfo index) -> index.settings().shards())
                        .thenComparing(IndexInfo::name));
        return catalog.state().nodes().values().stream()
                .filter(node -> node.traits().coordinates())
                .filter(this::isSettled)
                .map(NodeInfo::name)
                .sorted(byRank(largest.name().hashCode()))
                .limit(most)
                .min(byRank(bound.key().hashCode()));
    }

    /** A node that returns is slow while it catches up and compiles, and the askers would wait for it. */
    private boolean isSettled(NodeInfo node) {
        return !node.draining() && health.peer(node.name()).hasBeenWellFor(Peer.PROBATION);
    }

    private static Comparator<String> byRank(int hash) {
        return Comparator.comparingLong(node -> Values.mix(Values.mix(hash) + node.hashCode()));
    }
}
