package io.cutline.cluster.discovery;

import io.cutline.cluster.disk.Roster;

/**
 * A node of this cluster that is in another history of its metadata.
 *
 * @param led whether it had a leader there
 */
public record Stranger(String name, String address, String http, Roster roster, boolean led) {
    /** Whether its history goes on, and began with an override that went on without the node which has {@code own}. */
    boolean succeeds(Roster own) {
        return led && !own.descendsFrom(roster.history());
    }
}
