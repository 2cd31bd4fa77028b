package io.cutline.cluster.witness;

import io.cutline.cluster.data.LogLineage.Mark;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The entries of groups' logs that this node has seen revealed to clients, and that the metadata may not have stored yet. Thread-safe. */
public final class Witness {
    private final Map<UUID, List<Mark>> unstored = new ConcurrentHashMap<>();

    /** Call it before a client is told anything that rests on the entry. */
    public void saw(UUID group, Mark entry) {
        unstored.merge(group, List.of(entry), Testimony::union);
    }
}
