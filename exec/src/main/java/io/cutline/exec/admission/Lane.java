package io.cutline.exec.admission;

import io.cutline.core.cpu.Team;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The queries that share one {@link Window}, and those that wait for it. For the holder of {@link Admission}'s lock.
 *
 * <p>Three quarters of the window go in order of arrival, so that no kind of query starves. The other quarter is for those that take
 * less than half as much CPU as the ones they would wait behind. A few queries that run for minutes would leave no turns to share, so
 * each of those lends its place to far lighter ones, which pass it on the workers anyway.
 */
final class Lane {
    private static final double MOST_CREDIT_NANOS = 1e8;
    private static final double LONG_WAIT_NANOS = 2e9;
    private static final int VERY_LONG = 256;

    /** Well below the time after which a query counts as long. */
    private static final double PLANNER_DELAY_NANOS = 5e7;

    /** So many overdue queries may run beyond the window. More would only fill the memory. */
    private static final int ROOM_FOR_OVERDUE = 32;

    final Window window;
    final SequencedSet<Ticket> running = new LinkedHashSet<>();
    private final Queue ordinary = new Queue();
    private final Queue light = new Queue();

    /** How much work may now pass those that came earlier. */
    private double creditNanos;

    Lane(Window window) {
        this.window = window;
    }

    /** Tickets in order of arrival. */
    static final class Queue {
        private final SequencedSet<Ticket> tickets = new LinkedHashSet<>();
        private long costNanos;
        private long admitted;
        private OptionalLong expiredNanos = OptionalLong.empty();

        void add(Ticket ticket) {
            ticket.admittedBefore = admitted;
            tickets.add(ticket);
            costNanos += ticket.expectedNanos;
        }

        void remove(Ticket ticket) {
            boolean waited = tickets.remove(ticket);
            assert waited;
            costNanos -= ticket.expectedNanos;
        }

        long longestWait(long nowNanos) {
            return tickets.isEmpty() ? 0 : nowNanos - tickets.getFirst().sinceNanos;
        }

        boolean isOverdue() {
            return !tickets.isEmpty() && tickets.getFirst().overdue;
        }

        void noteExpiry(long nowNanos) {
            expiredNanos = OptionalLong.of(nowNanos);
        }

        /**
         * Whether one more would wait longer than this, at the pace that the queue has kept since its first ticket came. The
         * pace of a burst, a stall or a cold start says little of the next seconds. So it is believed only once a ticket has
         * really waited in vain, or the queue is very long.
         */
        boolean wouldOutlast(long mostNanos, long nowNanos) {
            long waitedNanos = longestWait(nowNanos);
            boolean expired = expiredNanos.isPresent() && nowNanos - expiredNanos.getAsLong() < mostNanos;
            if (waitedNanos < mostNanos / 4 || tickets.isEmpty() || (!expired && tickets.size() < VERY_LONG)) {
                return false;
            }
            double nanosEach = (double) waitedNanos / Math.max(1, admitted - tickets.getFirst().admittedBefore);
            return tickets.size() * nanosEach > mostNanos;
        }
    }

    /**
     * All coordinators hear much the same delays, so nothing else would share the workers fairly among them. The one whose
     * queries have waited longest puts up with up to twice the target, and so takes room from the others.
     */
    void adjust(double load, int least, long nowNanos, long elapsedNanos) {
        long waitedNanos = Math.max(ordinary.longestWait(nowNanos), light.longestWait(nowNanos));
        double ofWorkers = load / (1 + Math.min(1, waitedNanos / LONG_WAIT_NANOS));
        window.adjust(Math.max(ofWorkers, loadOfPlanners(nowNanos)), least, running.size(), elapsedNanos);
    }

    /** The planners may have a queue while the workers have none. */
    private double loadOfPlanners(long nowNanos) {
        long longestNanos = 0;
        for (Ticket ticket : running) {
            longestNanos = Math.max(longestNanos, ticket.waitForPlanner(nowNanos));
        }
        return longestNanos / PLANNER_DELAY_NANOS;
    }

    boolean hasRoom() {
        return running.size() < window.size();
    }

    /** How many run beyond the window. */
    int overrun() {
        return running.size() - window.size();
    }

    int waiting() {
        return ordinary.tickets.size() + light.tickets.size();
    }

    Stream<Ticket> waitingTickets() {
        return Stream.concat(ordinary.tickets.stream(), light.tickets.stream());
    }

    Queue queueFor(Ticket ticket) {
        return 2 * ticket.expectedNanos * ordinary.tickets.size() < ordinary.costNanos ? light : ordinary;
    }

    /** Whether a ticket of this team runs or waits here. */
    boolean has(Team team) {
        return Stream.concat(running.stream(), waitingTickets())
                .anyMatch(ticket -> ticket.team().equals(team));
    }

    /** As {@link #poll}, for a lane that all teams share. A team that has no place in it goes before one that has. */
    Optional<Ticket> pollByTeam() {
        Optional<Ticket> next = ordinary.tickets.isEmpty() || !hasRoom()
                ? Optional.empty()
                : ordinary.tickets.stream()
                        .min(Comparator.comparing(ticket ->
                                running.stream().anyMatch(other -> other.team().equals(ticket.team()))));
        next.ifPresent(ordinary::remove);
        return next;
    }

    /** Lends a place of the full window to a ticket that does not wait yet, if it can. */
    boolean lendPlace(Ticket ticket, long nowNanos) {
        return lenders(nowNanos)
                .filter(some -> some.lendTo(ticket, queueFor(ticket)))
                .isPresent();
    }

    /** Takes out of its queue a ticket that can be lent a place of the full window. */
    Optional<Ticket> pollBorrower(long nowNanos) {
        Optional<Lenders> lenders = waiting() == 0 ? Optional.empty() : lenders(nowNanos);
        if (lenders.isPresent()) {
            for (Queue queue : List.of(light, ordinary)) {
                for (Ticket ticket : queue.tickets) {
                    if (lenders.get().lendTo(ticket, queue)) {
                        queue.remove(ticket);
                        return Optional.of(ticket);
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** The oldest queries, as many as must lend their places for one more to have room. Empty unless so many have run for long. */
    private Optional<Lenders> lenders(long nowNanos) {
        Set<Integer> shapes = new HashSet<>();
        int lacking = overrun() + 1;
        for (Ticket ticket : running) {
            long ranNanos = nowNanos - ticket.sinceNanos;
            if (ranNanos < Cost.LEAST_OUTLASTING_NANOS) {
                break;
            }
            if (!ticket.borrows) {
                shapes.add(ticket.shape);
                if (--lacking == 0) {
                    return Optional.of(new Lenders(shapes, ranNanos));
                }
            }
        }
        return Optional.empty();
    }

    private record Lenders(Set<Integer> shapes, long leastRanNanos) {
        /** One of their own shapes is no lighter, however long a backlog has made them run. */
        boolean lendTo(Ticket ticket, Queue queue) {
            ticket.borrows = ticket.outlastingNanos <= leastRanNanos && !shapes.contains(ticket.shape);
            queue.admitted += ticket.borrows ? 1 : 0;
            return ticket.borrows;
        }
    }

    /** Takes the next ticket out of its queue, if there is room for it. */
    Optional<Ticket> poll() {
        boolean overruns = (ordinary.isOverdue() || light.isOverdue()) && overrun() < ROOM_FOR_OVERDUE;
        if (waiting() == 0 || !(hasRoom() || overruns)) {
            return Optional.empty();
        }
        boolean lightIsOldest = ordinary.tickets.isEmpty()
                || (!light.tickets.isEmpty()
                        && light.tickets.getFirst().sinceNanos - ordinary.tickets.getFirst().sinceNanos < 0);
        boolean passes = !lightIsOldest && !light.tickets.isEmpty() && creditNanos > 0;
        Queue queue = lightIsOldest || passes ? light : ordinary;
        Ticket next = queue.tickets.getFirst();
        queue.remove(next);
        queue.admitted++;
        creditNanos = Math.min(MOST_CREDIT_NANOS, creditNanos + next.expectedNanos * (passes ? -1 : 1.0 / 3));
        return Optional.of(next);
    }
}
