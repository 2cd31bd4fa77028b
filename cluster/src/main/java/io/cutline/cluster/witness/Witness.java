package io.cutline.cluster.witness;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The entries of groups' logs that this node has seen revealed to clients, and that the metadata may not have stored yet. Thread-safe. */
public final class Witness {
    private final Map<UUID, List<WitnessedEntry>> unstored = new LinkedHashMap<>();

    /** Call it before a client is told anything that rests on the entry. */
    public synchronized void saw(UUID group, WitnessedEntry entry) {
        unstored.merge(group, List.of(entry), Testimony::union);
    }

    /** Takes on what another witness saw. */
    synchronized void heard(Testimony testimony) {
        testimony.byGroup().forEach((group, entries) -> unstored.merge(group, entries, Testimony::union));
    }

    synchronized Testimony testify() {
        return new Testimony(unstored);
    }

    synchronized void forget(Testimony stored) {
        Testimony left = testify().minus(stored);
        unstored.clear();
        unstored.putAll(left.byGroup());
    }
}
