package io.cutline.exec.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.metadata.NodeInfo;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tells a backlog that a fault has caused from a flood. While a node is away or catches up, the others are slower for a while. If
 * queries come no faster than they used to, those whose wait is up then begin: they are planned, take their cuts, and can no longer be
 * refused. But they use the workers only in their {@link Ticket#turn}, since all at once would fill the memory.
 *
 * <p>A backlog that outgrows its bounds is a flood, and stays one until it has gone. Arrivals are counted and not weighed, since a
 * slow cluster inflates their cost. For the holder of {@link Admission}'s lock.
 */
final class UsualLoad {
    /** A query that has begun, and waited this long for its turn, is overdue. */
    static final Duration GRACE = Duration.ofSeconds(6);

    private static final double NOW_NANOS = Duration.ofSeconds(2).toNanos();
    private static final double LATELY_NANOS = Duration.ofSeconds(20).toNanos();

    /** As when the clients of one node in three move to the others. */
    private static final double MOST_GROWTH = 1.5;

    /** A node that has returned may take this long to be rebuilt and to get warm. */
    private static final long FAULT_LASTS_NANOS = Duration.ofMinutes(2).toNanos();

    /** A backlog has gone when no query has been overdue for this long. It is also enough to learn of a fault. */
    private static final long CALM_NANOS = Duration.ofSeconds(10).toNanos();

    /** Of one backlog's queries, so many may be of new shapes, or come in bursts. */
    private static final int MOST_UNUSUAL = 32;

    private static final int A_LONG_ONE_COUNTS = 4;

    /** Long queries miss their turn while short ones wait, however small the backlog. It is too large only if they then pile up. */
    private static final int MOST_OVERRUN = 16;

    /** Two counts, which fade at different speeds. */
    private record Arrivals(double now, double lately, long atNanos) {
        Arrivals plus(Arrivals later) {
            long sinceNanos = Math.max(0, later.atNanos - atNanos);
            return new Arrivals(
                    now * Math.exp(-sinceNanos / NOW_NANOS) + later.now,
                    lately * Math.exp(-sinceNanos / LATELY_NANOS) + later.lately,
                    later.atNanos);
        }

        /** @param counted the part of a steady rate that the slower count has had the time to reach */
        boolean areUsual(double counted) {
            return areAbout(lately / counted / LATELY_NANOS);
        }

        /** Or fewer. It allows two standard deviations for chance. */
        boolean areAbout(double perNano) {
            double expected = perNano * NOW_NANOS;
            return now <= MOST_GROWTH * expected + 2 * Math.sqrt(expected);
        }
    }

    /** A flood of heavy queries hardly shows among many light ones. */
    private final Cache<Integer, Arrivals> byShape =
            CacheBuilder.newBuilder().maximumSize(Admission.SHAPES_KEPT).build();

    private Arrivals all = new Arrivals(0, 0, 0);
    private Map<String, NodeInfo> nodes = Map.of();
    private OptionalLong faultNanos = OptionalLong.empty();
    private OptionalLong overdueNanos = OptionalLong.empty();

    /** For a node that has returned: when it did, and then when its first query came. */
    private OptionalLong joinedNanos = OptionalLong.empty();

    /** What this node, or a busier one, was asked before this one's return. */
    private double earlierPerNano;

    private Set<Integer> earlierShapes = Set.of();
    private boolean hasBeenAsked;
    private long backlogSinceNanos;
    private int unusual;
    private boolean isFlood;

    void see(Map<String, NodeInfo> listed, long nowNanos) {
        if (listed.values().stream().anyMatch(node -> differ(nodes.getOrDefault(node.name(), node), node))) {
            faultNanos = OptionalLong.of(nowNanos);
        }
        nodes = listed;
    }

    /** This node is the one that has returned. It sees no change in the listing, and cannot yet know what is usual. */
    void noteOwnReturn(long nowNanos) {
        faultNanos = OptionalLong.of(nowNanos);
        joinedNanos = faultNanos;
    }

    /** That load is usual for as long as the return counts as a fault, whenever its clients come back. The shapes need not be all. */
    void noteEarlierLoad(double perSecond, Set<Integer> shapes) {
        earlierPerNano = perSecond / 1e9;
        earlierShapes = Set.copyOf(shapes);
    }

    /** A quick restart is never listed as down. */
    private static boolean differ(NodeInfo before, NodeInfo after) {
        return before.up() != after.up()
                || before.draining() != after.draining()
                || (before.incarnation().isPresent() && !before.incarnation().equals(after.incarnation()));
    }

    /** @param isReplayed such queries come as fast as they are answered, which says nothing of the clients */
    void noteArrival(int shape, boolean isReplayed, long nowNanos) {
        if (!hasBeenAsked && joinedNanos.isPresent()) {
            joinedNanos = OptionalLong.of(nowNanos);
        }
        hasBeenAsked = true;
        if (!isReplayed) {
            Arrivals one = new Arrivals(1, 1, nowNanos);
            all = all.plus(one);
            byShape.asMap().merge(shape, one, Arrivals::plus);
        }
    }

    /** Takes note of a query that cannot begin in time, and says whether it begins all the same. */
    boolean excuses(int shape, boolean isLong, long nowNanos) {
        if (!isWithin(CALM_NANOS, overdueNanos, nowNanos)) {
            backlogSinceNanos = nowNanos;
            unusual = 0;
            isFlood = false;
        }
        overdueNanos = OptionalLong.of(nowNanos);
        if (!mayBeUsual(shape, isLong, nowNanos)) {
            unusual += isLong ? A_LONG_ONE_COUNTS : 1;
        }
        boolean besideFault = isWithin(FAULT_LASTS_NANOS, faultNanos, nowNanos);
        isFlood |= unusual > MOST_UNUSUAL || (!besideFault && nowNanos - backlogSinceNanos > CALM_NANOS);
        return besideFault && !isFlood;
    }

    private boolean mayBeUsual(int shape, boolean isLong, long nowNanos) {
        if (isWithin((long) LATELY_NANOS, joinedNanos, nowNanos)) {
            return true;
        }
        if (isWithin(FAULT_LASTS_NANOS, joinedNanos, nowNanos)
                && (!isLong || earlierShapes.contains(shape))
                && all.areAbout(earlierPerNano)) {
            return true;
        }
        double counted =
                joinedNanos.isPresent() ? 1 - Math.exp((joinedNanos.getAsLong() - nowNanos) / LATELY_NANOS) : 1;
        Arrivals alike = byShape.getIfPresent(shape);
        return alike != null && alike.areUsual(counted) && all.areUsual(counted);
    }

    /** Whether a fault, and no flood, explains why queries are slow. */
    boolean explainsDelay(long nowNanos) {
        return isWithin(FAULT_LASTS_NANOS, faultNanos, nowNanos)
                && !(isFlood && isWithin(CALM_NANOS, overdueNanos, nowNanos));
    }

    /** Takes note that a query's turn has not come in time, and that so many of its lane already run beyond the window. */
    void noteOverrun(int queries) {
        isFlood |= queries > MOST_OVERRUN;
    }

    private static boolean isWithin(long spanNanos, OptionalLong thenNanos, long nowNanos) {
        return thenNanos.isPresent() && nowNanos - thenNanos.getAsLong() <= spanNanos;
    }
}
