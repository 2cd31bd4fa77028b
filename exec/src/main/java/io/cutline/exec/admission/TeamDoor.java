package io.cutline.exec.admission;

import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.Team;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * One team's part of {@link Admission}: a {@link Lane} for its short queries and one for its long ones. Their windows follow how long
 * this team's tasks wait on the workers. Those of a team within its share do not wait, so only the others are held back. For the holder
 * of {@link Admission}'s lock, but for {@link #delays}.
 *
 * <p>Workers run light work first, so they have two queue delays: that of light work steers both windows, and that of heavy work only
 * the second.
 */
final class TeamDoor {
    /** A slice or two, so that no core runs dry, and no query shares its cores with many others. */
    private static final double LIGHT_DELAY_NANOS = Duration.ofMillis(7).toNanos();

    /** Less, since a heavy task waits this long for each of its many slices, and a few such tasks keep the cores busy. */
    private static final double HEAVY_DELAY_NANOS = Duration.ofMillis(2).toNanos();

    /** So much more beside other teams. A team gets its share only on workers where it has a task waiting, and so needs more of them. */
    private static final double OTHERS_TURNS_NANOS = Duration.ofMillis(16).toNanos();

    /** More, since this is the worst of all sets of replicas, and includes the network's chance delays. */
    private static final double BOTTLENECK_NANOS = Duration.ofMillis(40).toNanos();

    private static final Duration LONG_CAUTION = Duration.ofSeconds(2);
    private static final int SEVERAL = 4;
    private static final int LEAST_WINDOW = 8;
    private static final int LEAST_LONG_WINDOW = 4;

    /**
     * What sizes the windows of all teams.
     *
     * @param part of the usual windows, which is less than 1 among many coordinators
     * @param sparing among small nodes word of a queue comes late, and all doors would let their backlogs in at once
     */
    record Sizing(int cores, double part, boolean sparing) {
        int of(int queries) {
            return (int) Math.ceil(part * queries);
        }

        int usual() {
            return Math.max(LEAST_WINDOW, cores);
        }

        /**
         * Among many nodes even a quick query is long by its CPU, and a short queue on some of them brings the window down to this. So
         * a node that has the cores keeps room for the few that arrive together by chance.
         */
        int leastLong() {
            return Math.max(of(Math.max(LEAST_LONG_WINDOW, cores / 2)), Math.min(LEAST_LONG_WINDOW, cores / 2));
        }
    }

    final Team team;
    final QueueDelays delays = new QueueDelays();
    final Lane shortLane;
    final Lane longLane;
    final List<Lane> lanes;

    /** When a query last came. */
    long askedNanos;

    private Sizing sizing;

    /** Its part of {@link #SEVERAL}. */
    private int several = SEVERAL;

    TeamDoor(Team team, Sizing sizing) {
        this.team = team;
        shortLane = new Lane(new Window(sizing.of(8 * sizing.usual()), Duration.ZERO));
        longLane = new Lane(new Window(sizing.of(2 * sizing.usual()), LONG_CAUTION));
        lanes = List.of(shortLane, longLane);
        resize(sizing);
    }

    void resize(Sizing other) {
        sizing = other;
        rest(1);
        shortLane.window.setCaution(sizing.sparing ? LONG_CAUTION : Duration.ZERO);
    }

    /** Teams that are busy together share the resting windows, but each keeps room for a small burst. */
    private void rest(double part) {
        shortLane.window.restAt(sizing.of((int) (Math.max(1, 8 * part) * sizing.usual())));
        longLane.window.restAt(Math.max(sizing.leastLong(), sizing.of((int) (2 * part * sizing.usual()))));
    }

    /** Whether the long lane is full, with several queries that came in as short, while the workers have queues. */
    boolean isOverrun() {
        return !longLane.hasRoom()
                && !longLane.window.isCalm()
                && moved().limit(several).count() == several;
    }

    Stream<Ticket> moved() {
        return longLane.running.stream().filter(ticket -> ticket.wasMoved);
    }

    Lane laneFor(Ticket ticket) {
        return ticket.isLong ? longLane : shortLane;
    }

    int running() {
        return shortLane.running.size() + longLane.running.size();
    }

    int waiting() {
        return shortLane.waiting() + longLane.waiting();
    }

    boolean isBusy() {
        return running() + waiting() > 0;
    }

    /**
     * @param own the delay on this node, which {@link #delays} has been told of
     * @param part this team's share of all that are busy. The least windows are divided so, or many teams together would never be held back
     */
    void adjust(QueueDelay own, double part, boolean waitsForMemory, long nowNanos, long elapsedNanos) {
        QueueDelay cluster = delays.cluster(nowNanos);
        // A few nodes may hold up every query, and the least windows of all coordinators are far more than they need.
        boolean bottleneck = cluster.bottleneckNanos() > BOTTLENECK_NANOS;
        int leastShort = bottleneck ? 1 : (int) Math.ceil(part * sizing.of(sizing.usual()));
        rest(part);
        several = (int) Math.ceil(part * SEVERAL);
        shortLane.adjust(lightLoad(cluster), leastShort, nowNanos, elapsedNanos);
        // A long query may well consist of light tasks. And much of its work may be here, even if this node is the
        // worst.
        double load =
                waitsForMemory ? Double.POSITIVE_INFINITY : Math.max(longLoad(cluster, part), longLoad(own, part));
        // While short queries wait, long ones may come down to one at a time.
        int leastLong = bottleneck || shortLane.waiting() > 0 ? 1 : (int) Math.ceil(part * sizing.leastLong());
        longLane.adjust(load, leastLong, nowNanos, elapsedNanos);
    }

    /** Whether many queries have been running for seconds although no worker has a queue: they are stuck, and will go on all at once. */
    boolean isInOutage(long nowNanos) {
        return longLane.window.isCalm()
                && longLane.running.stream()
                        .skip(LEAST_WINDOW)
                        .limit(1)
                        .anyMatch(ticket -> nowNanos - ticket.sinceNanos > LONG_CAUTION.toNanos());
    }

    private static double lightLoad(QueueDelay delay) {
        return Math.max(delay.lightNanos() / LIGHT_DELAY_NANOS, delay.bottleneckNanos() / BOTTLENECK_NANOS);
    }

    private static double longLoad(QueueDelay delay, double part) {
        return Math.max(lightLoad(delay), delay.heavyNanos() / (HEAVY_DELAY_NANOS + (1 - part) * OTHERS_TURNS_NANOS));
    }
}
