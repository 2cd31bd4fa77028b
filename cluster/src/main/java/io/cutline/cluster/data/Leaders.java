package io.cutline.cluster.data;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Who leads each group, as far as this node knows. It asks the group's own copies, so writes need no metadata leader.
 * Used only on the scheduler's thread.
 */
final class Leaders {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
    private static final long POLL_GAP_NANOS = Duration.ofMillis(40).toNanos();

    /** A node that said that it led in this term, and had applied the log this far. */
    record Leader(String node, long term, long appliedIndex) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final Map<UUID, Leader> known = new HashMap<>();
    private final Map<UUID, Long> polledAtNanos = new HashMap<>();

    Leaders(Transport transport, Scheduler scheduler) {
        this.transport = transport;
        this.scheduler = scheduler;
    }

    Optional<Leader> of(UUID group) {
        return Optional.ofNullable(known.get(group));
    }

    void heard(UUID group, Leader leader) {
        known.merge(group, leader, (old, _) -> leader.term() >= old.term() ? leader : old);
    }

    void doubt(UUID group, Leader leader) {
        known.computeIfPresent(group, (_, old) -> old.term() == leader.term() ? null : old);
    }

    /** Asks every copy whether it leads, unless that was done a moment ago. */
    void poll(GroupInfo group) {
        long now = scheduler.nanoTime();
        polledAtNanos.values().removeIf(then -> now - then > POLL_GAP_NANOS);
        if (polledAtNanos.putIfAbsent(group.id(), now) != null) {
            return;
        }
        for (String node : group.hosts()) {
            transport
                    .call(node, GroupCalls.STATUS, group.id(), POLL_TIMEOUT)
                    .thenAcceptAsync(
                            reply -> {
                                if (reply instanceof GroupCalls.Leading.Yes(long term, long appliedIndex)) {
                                    heard(group.id(), new Leader(node, term, appliedIndex));
                                }
                            },
                            scheduler);
        }
    }
}
