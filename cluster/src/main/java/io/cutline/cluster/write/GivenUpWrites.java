package io.cutline.cluster.write;

import io.cutline.metadata.LeaderTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The groups to which this node has sent a write that it then told its client had failed, with no word from the leader that it had expired.
 * That leader's clock may have stood still. So the node names them in its reply to each cut's gate, and the leader hears of them before
 * it is asked about that cut. Thread-safe. See journal/bugs/412-failed-write-after-a-read-with-no-clock.md.
 */
public final class GivenUpWrites {
    /** Rounds in which a group is named while it answers, in case some miss this node or the leader. No clock can cut them short. */
    private static final int ROUNDS = 20;

    private final Map<UUID, LeaderTime> expiries = new LinkedHashMap<>();
    private final Map<UUID, Integer> roundsLeft = new LinkedHashMap<>();

    /** The leader must take that time for past. */
    public synchronized void add(UUID group, LeaderTime expiry) {
        expiries.merge(group, expiry, LeaderTime::later);
        roundsLeft.put(group, ROUNDS);
    }

    /** @param silent the groups whose leaders are not answering, and so may have yet to hear */
    public synchronized Map<UUID, LeaderTime> nameInARound(Set<UUID> silent) {
        if (expiries.isEmpty()) {
            return Map.of();
        }
        Map<UUID, LeaderTime> named = new LinkedHashMap<>(expiries);
        roundsLeft.replaceAll((group, left) -> silent.contains(group) ? ROUNDS : left - 1);
        roundsLeft.values().removeIf(left -> left == 0);
        expiries.keySet().retainAll(roundsLeft.keySet());
        return named;
    }
}
