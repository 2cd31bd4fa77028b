package io.cutline.core.cpu;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** The threads that queue for something other than a core, by team. Not thread-safe. */
final class LockWaits {
    /** Since when each has waited, the longest first. */
    private final Map<Team, SequencedMap<Thread, Long>> byTeam = new HashMap<>();

    void begin(Team team, Thread thread, long nowNanos) {
        byTeam.computeIfAbsent(team, _ -> new LinkedHashMap<>()).put(thread, nowNanos);
    }

    void end(Team team, Thread thread) {
        byTeam.get(team).remove(thread);
        byTeam.remove(team, Map.of());
    }

    long longestNanos(Team team, long nowNanos) {
        SequencedMap<Thread, Long> waiting = byTeam.get(team);
        return waiting == null ? 0 : Math.max(0, nowNanos - waiting.firstEntry().getValue());
    }
}
