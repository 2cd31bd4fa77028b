package io.cutline.joinindex.slab;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What scans derive from the columns of one slab's tail, to read it faster. Thread-safe. */
final class TailAids {
    private final Map<Stored, TailZones> zones = new ConcurrentHashMap<>();
    private final Map<Stored, TailHomes> homes = new ConcurrentHashMap<>();

    TailZones.Extremes zones(Stored column, LooseRows tail) {
        return zones.computeIfAbsent(column, _ -> new TailZones()).through(tail.codes(column), tail.size());
    }

    /** As {@link TailHomes#of}. */
    int[] homes(Link link, LooseRows tail) {
        return homes.computeIfAbsent(link.column(), _ -> new TailHomes()).of(link, tail);
    }

    /** Zones take next to nothing. */
    long bytes() {
        return homes.values().stream().mapToLong(TailHomes::bytes).sum();
    }
}
