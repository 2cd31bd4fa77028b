package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;
import io.cutline.core.wire.Added;
import java.util.Optional;
import java.util.UUID;

/**
 * What a node says of itself, both when it greets and when it answers.
 *
 * @param process drawn at each start. By it a node knows its own address, however that is spelled
 * @param wantsFounding whether an operator is waiting, on this node, for a new cluster to be founded
 */
record Hello(
        String name,
        UUID process,
        String address,
        Optional<Roster> roster,
        @Added(tag = 0) boolean wantsFounding) {
    Optional<UUID> cluster() {
        return roster.map(Roster::cluster);
    }
}
