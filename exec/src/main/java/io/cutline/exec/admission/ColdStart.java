package io.cutline.exec.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * A node whose code is not yet compiled falls behind a load that it will serve with ease a few seconds later. So the first time
 * that queries queue on a fresh node, those whose wait is up begin beyond the window, and are slow instead of refused. The same
 * goes for the backlog that an outage leaves. A real flood looks just the same at first, so this is bounded in work, and goes on
 * beyond its first seconds only until the queue has emptied or that bound is met. Clients that each wait for their answer can stay
 * under the bound for ever, so it also ends once the node has had the queries or the time to get warm. For the holder of {@link Admission}'s lock.
 *
 * <p>The backlog is both counted and weighed. Nothing may be known of its cost, but a few heavy queries can be minutes of work.
 */
public final class ColdStart {
    private static final int WARM_AFTER_QUERIES = 2000;
    private static final long LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long LONGEST_NANOS = Duration.ofSeconds(20).toNanos();

    /** What may run at once: this many, and as many more as would end in this time at the pace so far. */
    private static final int LEAST_BACKLOG = 32;

    private static final double BACKLOG_NANOS = Duration.ofSeconds(6).toNanos();

    /** What is hoped for after an outage, and from a shape whose first query ended within {@link #LASTS_NANOS}. */
    private static final int SPEEDUP_TO_COME = 2;

    /** One query of a shape may pay for what all the others will use, such as their columns. */
    private static final int TELLING_QUERIES = 4;

    /** @param cpuNanos that of the last few. A {@link Cost} follows too slowly for a node that is getting faster */
    private record Ends(long firstNanos, long cpuNanos) {
        Ends and(Ends later) {
            return new Ends(firstNanos, (cpuNanos + later.cpuNanos) / 2);
        }
    }

    private final Cache<Integer, Ends> endsByShape =
            CacheBuilder.newBuilder().maximumSize(Admission.SHAPES_KEPT).build();

    /** What a query of each shape cost when that was found to be a flood. */
    private final Map<Integer, Long> floodNanos = new HashMap<>();

    private long cpuSinceQueueNanos;
    private long ended;
    private long endedBeforeQueue;
    private OptionalLong queuedNanos = OptionalLong.empty();
    private int stuck;
    private boolean catchingUp;

    private ColdStart(long ended) {
        this.ended = ended;
    }

    public static ColdStart ofFreshNode() {
        return new ColdStart(0);
    }

    public static ColdStart over() {
        return new ColdStart(WARM_AFTER_QUERIES);
    }

    void noteEnd(Ticket ticket, long nowNanos) {
        endsByShape.asMap().merge(ticket.shape, new Ends(nowNanos, ticket.cpuNanos), Ends::and);
        cpuSinceQueueNanos += ticket.cpuNanos;
        ended++;
    }

    /** Takes note that a query has to wait, beside this many others. */
    void noteQueue(int waiting, long nowNanos) {
        if (queuedNanos.isEmpty() && ended < WARM_AFTER_QUERIES) {
            begin(0, nowNanos);
        } else if (waiting == 0 && !isEarly(nowNanos)) {
            catchingUp = false;
        }
    }

    /** @param stuck how many queries an outage holds up. They are no sign of a flood, so they do not count against the bound */
    void begin(int stuck, long nowNanos) {
        this.stuck = stuck;
        queuedNanos = OptionalLong.of(nowNanos);
        endedBeforeQueue = ended;
        cpuSinceQueueNanos = 0;
        floodNanos.clear();
        catchingUp = true;
    }

    private boolean isEarly(long nanos) {
        return queuedNanos.isPresent() && nanos - queuedNanos.getAsLong() <= LASTS_NANOS;
    }

    private boolean isOver(long nowNanos) {
        return ended - endedBeforeQueue - stuck > WARM_AFTER_QUERIES
                || nowNanos - queuedNanos.orElseThrow() > LONGEST_NANOS;
    }

    /** Whether a query that came then, and has waited for as long as it may, should begin beside those that are running. */
    boolean excuses(long cameNanos, int running, long nowNanos) {
        if (!(isEarly(cameNanos) || catchingUp) || isOver(nowNanos)) {
            return false;
        }
        double perNano = (double) (ended - endedBeforeQueue) / Math.max(1, nowNanos - queuedNanos.orElseThrow());
        boolean bearable = running - stuck < LEAST_BACKLOG + perNano * BACKLOG_NANOS;
        catchingUp &= bearable;
        return bearable;
    }

    /**
     * For a query that this {@link #excuses}: whether it would end in time. It shares the cores, so no other delays it by more than
     * its own cost. Unless its shape may be getting faster, those that wait count too. If they cannot be borne, the shape is
     * a flood, and is excused no more until it has become much cheaper.
     */
    boolean bears(Ticket ticket, List<Lane> lanes, int cores, long nowNanos) {
        List<Ticket> running =
                lanes.stream().flatMap(lane -> lane.running.stream()).toList();
        Ends ends = endsByShape.getIfPresent(ticket.shape);
        // Until one has ended, they are taken to be half way.
        long ownNanos = ends == null ? 2 * usedBySeveral(ticket.shape, running) : ends.cpuNanos;
        if (ownNanos > floodNanos.getOrDefault(ticket.shape, Long.MAX_VALUE) / SPEEDUP_TO_COME) {
            return false;
        }
        ToLongFunction<Ticket> delayBy =
                other -> other.shape == ticket.shape ? ownNanos : Math.min(ownNanos, costOf(other));
        double workNanos = running.stream().mapToLong(delayBy).sum()
                * Math.max(0, 1 - (double) stuck / Math.max(1, running.size()));
        boolean getsFaster = stuck > 0 || (ends != null && nowNanos - ends.firstNanos <= LASTS_NANOS);
        if (!getsFaster) {
            workNanos += (double) lanes.stream()
                    .flatMap(Lane::waitingTickets)
                    .mapToLong(delayBy)
                    .sum();
        }
        double pace = (double) cpuSinceQueueNanos / Math.max(1, nowNanos - queuedNanos.orElseThrow());
        // Writes and other processes may take most of the cores. But while queries are new, few have ended to show a
        // pace.
        double leastPace = ends == null || getsFaster ? cores : cores / 4.0;
        boolean bearable = workNanos <= Math.max(leastPace, pace) * BACKLOG_NANOS * (getsFaster ? SPEEDUP_TO_COME : 1);
        if (!bearable) {
            floodNanos.put(ticket.shape, ownNanos);
        }
        return bearable;
    }

    private long costOf(Ticket ticket) {
        Ends ends = endsByShape.getIfPresent(ticket.shape);
        return ends == null ? ticket.usedSoFarNanos.getAsLong() : ends.cpuNanos;
    }

    private static long usedBySeveral(int shape, List<Ticket> running) {
        long[] rising = running.stream()
                .filter(ticket -> ticket.shape == shape)
                .mapToLong(ticket -> ticket.usedSoFarNanos.getAsLong())
                .sorted()
                .toArray();
        return rising.length < TELLING_QUERIES ? 0 : rising[rising.length - TELLING_QUERIES];
    }
}
