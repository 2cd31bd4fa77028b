package io.cutline.exec.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/**
 * Tells whether queries come about as fast as they have for a while. A queue that forms then is no flood: the cluster has become
 * slower. It counts queries and not their cost, which a slow cluster inflates. For the holder of {@link Admission}'s lock.
 */
final class UsualLoad {
    private static final double NOW_NANOS = Duration.ofSeconds(2).toNanos();
    private static final double LATELY_NANOS = Duration.ofSeconds(20).toNanos();
    private static final double MOST_GROWTH = 1.5;

    /** So many more may come by chance, however rare they are. As many heavy ones would be a flood, and new ones may be heavy. */
    private static final int BY_CHANCE = 4;

    /** Two counts, which fade at different speeds. */
    private record Arrivals(double now, double lately, long firstNanos, long atNanos) {
        static Arrivals one(long atNanos) {
            return new Arrivals(1, 1, atNanos, atNanos);
        }

        Arrivals plus(Arrivals later) {
            long sinceNanos = Math.max(0, later.atNanos - atNanos);
            return new Arrivals(
                    now * Math.exp(-sinceNanos / NOW_NANOS) + later.now,
                    lately * Math.exp(-sinceNanos / LATELY_NANOS) + later.lately,
                    firstNanos,
                    later.atNanos);
        }

        boolean areNew() {
            return atNanos - firstNanos < LATELY_NANOS;
        }

        boolean areUsual(int spare) {
            return now <= spare + MOST_GROWTH * lately * NOW_NANOS / LATELY_NANOS;
        }
    }

    /** A flood of heavy queries hardly shows among many light ones. */
    private final Cache<Integer, Arrivals> byShape =
            CacheBuilder.newBuilder().maximumSize(Admission.SHAPES_KEPT).build();

    private Arrivals all = new Arrivals(0, 0, 0, 0);

    void note(int shape, long nowNanos) {
        Arrivals one = Arrivals.one(nowNanos);
        all = all.plus(one);
        byShape.asMap().merge(shape, one, Arrivals::plus);
    }

    boolean includes(Ticket ticket) {
        Arrivals alike = byShape.getIfPresent(ticket.shape);
        return alike != null
                && alike.areUsual(alike.areNew() || ticket.expectedNanos > Admission.LONG_CPU_NANOS ? 1 : BY_CHANCE)
                && all.areUsual(BY_CHANCE);
    }
}
