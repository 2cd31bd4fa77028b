package io.cutline.cluster.write;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.cutline.cluster.data.GroupCalls;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Relays;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Who leads each group, as far as this node knows. It asks the group's own replicas, so writes need no metadata leader.
 * Used only on the scheduler's thread.
 */
public final class LeaderCache {
    /** A node that is further away has no time left to send a write. Further polls do not wait for this. */
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

    private static final long POLL_GAP_NANOS = Duration.ofMillis(40).toNanos();

    /** A bulk may poll hundreds of groups at once, and polling them again before any has answered would only slow that. */
    private static final long UNANSWERED_GAP_NANOS = Duration.ofMillis(400).toNanos();

    private static final int ROUND_TRIPS_APART = 3;
    private static final long MOST_GAP_NANOS = Duration.ofMillis(1200).toNanos();

    /** Less than it takes to elect another leader. */
    private static final long QUIET_NANOS = Duration.ofMillis(500).toNanos();

    /** When a cluster is overloaded every call is slow, and polling for all of them would keep it so. */
    private static final Duration OVERLOADED_GAP = Duration.ofMillis(200);

    private static final int WRITES_IN_A_MEAN = 8;

    /** A node that said that it led in this term, had applied the log this far, and had counted so many requests in its line. */
    record Leader(String node, long term, long appliedIndex, LeaderTime.Heard time, long count) {
        Leader havingApplied(long index) {
            return new Leader(node, term, index, time, count);
        }
    }

    private record Waiter(long term, Runnable wake) {}

    private final Relays relays;
    private final Scheduler scheduler;
    private final PeerHealth health;
    private final AwakeClock awakeClock;
    private final Map<UUID, Leader> known = new HashMap<>();
    private final Map<UUID, Long> heldNanos = new ConcurrentHashMap<>();
    private final Map<UUID, Map<String, Polls>> polls = new HashMap<>();
    private final SetMultimap<UUID, Waiter> waiters = LinkedHashMultimap.create();

    private final Checks ofQuietLeaders = new Checks(Duration.ofMillis(20));
    private final Checks ofAnsweringLeaders = new Checks(OVERLOADED_GAP);

    public LeaderCache(Relays relays, Scheduler scheduler, PeerHealth health) {
        this.health = health;
        this.relays = relays;
        this.scheduler = scheduler;
        awakeClock = scheduler.awakeClock();
    }

    /** The clock by which leaders' times are heard. */
    AwakeClock awakeClock() {
        return awakeClock;
    }

    Optional<Leader> of(UUID group) {
        return Optional.ofNullable(known.get(group));
    }

    Timings timings() {
        return health.timings();
    }

    /** Notes a reply to a write or a read. Whatever else waits for that leader has no reason to look for another. */
    void answered(UUID group, Leader leader, GroupCalls.Reply.Done reply) {
        LeaderTime.Heard time = reply.now().map(this::justHeard).orElse(leader.time());
        answered(group, new Leader(leader.node(), leader.term(), reply.appliedIndex(), time, reply.count()));
        if (reply.result() instanceof GroupCalls.Result.Written) {
            long mean = heldNanos(group) + Math.floorDiv(reply.heldNanos() - heldNanos(group), WRITES_IN_A_MEAN);
            heldNanos.compute(group, (_, _) -> mean > 0 ? mean : null);
        }
    }

    /** How long the last writes to this group waited for slower senders, on average. For any thread. */
    long heldNanos(UUID group) {
        return heldNanos.getOrDefault(group, 0L);
    }

    /** The same, for an attempt that was sent back. */
    void answered(UUID group, Leader leader, GroupCalls.Reply.SendAgain reply) {
        long appliedIndex = of(group).orElse(leader).appliedIndex();
        answered(group, new Leader(leader.node(), leader.term(), appliedIndex, justHeard(reply.now()), reply.count()));
    }

    private void answered(UUID group, Leader leader) {
        heard(group, leader);
        ofQuietLeaders.waiting.remove(group);
        ofAnsweringLeaders.waiting.remove(group);
    }

    private LeaderTime.Heard justHeard(LeaderTime said) {
        return new LeaderTime.Heard(said, awakeClock.nanoTime());
    }

    private void heard(UUID group, Leader leader) {
        Leader before = known.get(group);
        known.merge(group, leader, (old, _) -> leader.term() >= old.term() ? leader : old);
        if (before == null || leader.term() > before.term()) {
            List.copyOf(waiters.get(group)).forEach(waiter -> wakeIfBehind(group, waiter));
        }
    }

    /** Runs a task when it hears of a later leader, perhaps more than once. Gives the way to call that off. */
    Runnable whenSucceeded(UUID group, Leader leader, Runnable task) {
        var waiter = new Waiter(leader.term(), task);
        waiters.put(group, waiter);
        wakeIfBehind(group, waiter);
        return () -> waiters.remove(group, waiter);
    }

    private void wakeIfBehind(UUID group, Waiter waiter) {
        if (of(group).filter(newest -> newest.term() > waiter.term()).isPresent()) {
            waiter.wake().run();
        }
    }

    void doubt(UUID group, Leader leader) {
        known.computeIfPresent(group, (_, old) -> old.term() == leader.term() ? null : old);
    }

    /** Polls a group whose leader is slow, in case there is a new one. */
    void check(GroupInfo group, Leader leader) {
        Peer peer = health.peer(leader.node());
        boolean answering = peer.nanosSinceHeard() < QUIET_NANOS && !peer.isSuspect();
        (answering ? ofAnsweringLeaders : ofQuietLeaders).add(new Check(group, leader.node()));
    }

    private record Check(GroupInfo group, String leader) {}

    /** Groups that take turns to be polled. */
    private final class Checks {
        private final Duration gap;
        private final SequencedMap<UUID, Check> waiting = new LinkedHashMap<>();
        private boolean running;

        Checks(Duration gap) {
            this.gap = gap;
        }

        void add(Check check) {
            waiting.put(check.group().id(), check);
            if (!running) {
                next();
            }
        }

        private void next() {
            running = !waiting.isEmpty();
            if (running) {
                // Through a relay a leader is never heard directly, so it seems quiet when it is only slow.
                scheduler.schedule(timings().areSparing() ? OVERLOADED_GAP : gap, this::next);
                Check check = waiting.pollFirstEntry().getValue();
                // The leader has enough to do. If it has been elected anew, it fails the call that is waiting.
                poll(check.group(), node -> !timings().areSparing() || !node.equals(check.leader()));
            }
        }
    }

    /** Asks every replica whether it leads, unless that was done a moment ago. */
    void poll(GroupInfo group) {
        // A node's first bulk polls hundreds of groups, and nearly all are led as planned.
        boolean guess = timings().areSparing() && !polls.containsKey(group.id());
        poll(group, node -> !guess || node.equals(group.target().getFirst()));
    }

    private void poll(GroupInfo group, Predicate<String> worthAsking) {
        Map<String, Polls> byNode = polls.computeIfAbsent(group.id(), _ -> new HashMap<>());
        group.voterHosts().stream()
                .filter(worthAsking)
                .forEach(node -> byNode.computeIfAbsent(node, _ -> new Polls(group.id(), node))
                        .sendIfDue());
    }

    /** Those of one replica. One that is short of CPU has an election to hold, so the later it answers, the less often it is asked. */
    private final class Polls {
        private final UUID group;
        private final String node;
        private long sentNanos = scheduler.nanoTime();
        private long gapNanos;

        Polls(UUID group, String node) {
            this.group = group;
            this.node = node;
        }

        void sendIfDue() {
            long now = scheduler.nanoTime();
            if (now - sentNanos < gapNanos) {
                return;
            }

            sentNanos = now;
            gapNanos = Math.max(gapNanos, UNANSWERED_GAP_NANOS);
            relays.call(node, GroupCalls.STATUS, group, POLL_TIMEOUT)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                // A failure may be a relay's, which the next poll goes round.
                                gapNanos =
                                        failure == null ? gapAfter(scheduler.nanoTime() - now) : UNANSWERED_GAP_NANOS;
                                if (reply instanceof GroupCalls.Leading.Yes yes) {
                                    heard(
                                            group,
                                            new Leader(
                                                    node,
                                                    yes.term(),
                                                    yes.appliedIndex(),
                                                    justHeard(yes.now().orElseThrow()),
                                                    yes.count()));
                                }
                            },
                            scheduler);
        }

        private long gapAfter(long roundTripNanos) {
            long leastNanos = timings().areSparing() ? UNANSWERED_GAP_NANOS : POLL_GAP_NANOS;
            return Math.clamp(ROUND_TRIPS_APART * roundTripNanos, leastNanos, MOST_GAP_NANOS);
        }
    }
}
