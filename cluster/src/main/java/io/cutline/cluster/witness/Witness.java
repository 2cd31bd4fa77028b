package io.cutline.cluster.witness;

import io.cutline.metadata.ClusterState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The entries of groups' logs that this node has seen revealed to clients. It keeps even those that the metadata has stored, since the old disks
 * that take a group back may be the metadata's too. Thread-safe.
 */
public final class Witness {
    private final Map<UUID, List<WitnessedEntry>> unstored = new LinkedHashMap<>();
    private Testimony stored = Testimony.NONE;

    /** Call it before a client is told anything that rests on the entry. */
    public synchronized void saw(UUID group, WitnessedEntry entry) {
        if (!stored.implies(group, entry)) {
            unstored.merge(group, List.of(entry), Testimony::union);
        }
    }

    /** Takes on what another witness saw, or an earlier process. */
    synchronized void heard(Testimony testimony) {
        testimony.byGroup().forEach((group, entries) -> unstored.merge(group, entries, Testimony::union));
    }

    /** All that the present leader of the metadata is not known to have stored. */
    synchronized Testimony testify() {
        return new Testimony(unstored);
    }

    synchronized void noteStored(Testimony told) {
        Testimony left = testify().minus(told);
        unstored.clear();
        unstored.putAll(left.byGroup());
        stored = stored.plus(told);
    }

    /** For a new leader of the metadata, which may lack what an earlier one had. */
    synchronized void doubtStored() {
        heard(stored);
        stored = Testimony.NONE;
    }

    /** Drops what is stored and has since been voided, by a deletion or an accepted loss. */
    public synchronized void see(ClusterState state) {
        stored = stored.bindingIn(state);
    }

    synchronized Testimony all() {
        return stored.plus(testify());
    }
}
