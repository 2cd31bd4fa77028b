package io.cutline.cluster.write;

import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Whether this node takes another bulk for one index, judged by how long the writes that it has taken wait. Thread-safe.
 *
 * <p>It refuses nothing until writes queue, but a {@link ComingBulk} may have to wait. From then on it keeps no more under way to a group than that group has answered in
 * the last {@link #WAIT_NANOS}, so by Little's law a write that is taken waits about that long, whatever is offered. A group that
 * has stopped answering has a fault, which refusing others' writes would not mend, and is left out. When it answers again,
 * what it has gathered meanwhile is no flood either, for as long as that shrinks.
 *
 * <p>A group may take that long over a single write, as with slow disks or long links. Its window would then shrink with every answer.
 * So it is given time in proportion to what a write took that had none before it.
 *
 * <p>A small bulk, or a single write, costs by its number and not by its bytes. So those are also counted, and judged apart.
 *
 * <p>A flood that is spread over many indices is little for each. So those that are late share what is always taken for one.
 */
final class WriteWindow {
    private static final long WAIT_NANOS = Duration.ofMillis(700).toNanos();

    /** Well below the wait, since by the time that one write is this late, a flood has queued several times as much behind it. */
    private static final long LATE_NANOS = Duration.ofMillis(250).toNanos();

    /** A flood is over when nothing has been refused for this long. */
    private static final long FLOOD_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long STOPPED_NANOS = Duration.ofSeconds(2).toNanos();

    /** In a flood a sound group may be silent for seconds, while it flushes, and taking more then would bury it. */
    private static final long STOPPED_IN_FLOOD_NANOS = Duration.ofSeconds(8).toNanos();

    /** At an unchanged rate, a failover gathers fewer windows' worth than this. */
    private static final int WINDOWS_IN_A_FAILOVER = 4;

    /** A few clients that each wait for their answer slow down by themselves, however large their bulks. */
    private static final int ALWAYS_BULKS = 16;

    /** More than is under way on a slow link at ordinary rates. In a flood less is kept, since on a slow node this is seconds of work. */
    private static final long ALWAYS_BYTES = 2 << 20;

    /** What a large pool of connections has under way. A bulk is small if so many like it would not come to {@link #ALWAYS_BYTES}. */
    private static final int ALWAYS_SMALL_BULKS = 256;

    /** Unless they swamp groups that are answering, it takes this many to begin a flood, since one fault after another can keep a group late at an ordinary rate. */
    private static final int FLOOD_OF_SMALL_BULKS = 1024;

    /** The longest that a failover is promised to take. */
    private static final long FAILOVER_NANOS = Duration.ofSeconds(5).toNanos();

    /** Times what a lone write takes. What is over one lets the window grow. */
    private static final double WAIT_PER_LONE_WRITE = 1.5;

    /** A write that was alone here may have stood behind other nodes' writes, so nodes could outbid one another. */
    private static final double LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    /** What is under way to indices that answer late and fall behind. A request counts for each by its share of it. */
    record Backlog(int indices, double requests, int smallBulks, long bytes) {
        static final Backlog NONE = new Backlog(0, 0, 0, 0);

        Backlog plus(Backlog other) {
            return new Backlog(
                    indices + other.indices,
                    requests + other.requests,
                    smallBulks + other.smallBulks,
                    bytes + other.bytes);
        }
    }

    private static final class Group {
        /** The oldest first. */
        final SequencedSet<Sent> underWay = new LinkedHashSet<>();

        long bytesUnderWay;

        /** As of the last answer. It fades exponentially, so at a steady rate it is what is answered in {@link #WAIT_NANOS}. */
        double windowBytes;

        long answeredNanos;

        /** Whether a bulk was refused at or since its last answer. */
        boolean flooded;

        /** Whether a write has been given up on, and there has been no answer since well before that. */
        boolean lost;

        /** Present while every answer is late: when the first of those came. */
        OptionalLong lateSinceNanos = OptionalLong.empty();

        /** What was under way then. */
        long bytesWhenLate;

        /** How much of what is under way is put down to its having stopped. */
        long gatheredBytes;

        /** What the last write took that had none before it, outside a flood, or less if a later one has. */
        long loneNanos;

        /** How many more it has been sent than twice what it has answered, while it has answered late and without a break. */
        int excess;

        int sentSinceAnswer;

        /** How long its leader has lately made writes wait for a slow node's. Refusing would not shorten that, so the window spans that much more. */
        long heldNanos;

        Group(long now) {
            answeredNanos = now;
        }

        double windowAt(long now) {
            return windowBytes * Math.exp((double) (answeredNanos - now) / (double) (WAIT_NANOS + heldNanos));
        }

        long waitNanos(long now) {
            return underWay.isEmpty() ? 0 : now - underWay.getFirst().sentNanos;
        }

        long silenceNanos(long now) {
            return Math.min(waitNanos(now), now - answeredNanos);
        }

        boolean hasStopped(long now) {
            return lost || silenceNanos(now) >= (flooded ? STOPPED_IN_FLOOD_NANOS : STOPPED_NANOS);
        }

        /** Whether its writes are late because there are too many, and not merely because its leader is being replaced. */
        boolean isQueueing(long now) {
            return waitNanos(now) > LATE_NANOS && !mayBeFailingOver(now);
        }

        boolean mayBeFailingOver(long now) {
            return silenceNanos(now) >= LATE_NANOS && bytesUnderWay <= WINDOWS_IN_A_FAILOVER * windowBytes;
        }

        /** Whether it goes on answering late. The few bytes of small writes that a failover gathers are answered all at once. */
        boolean staysLate() {
            return answeredNanos - lateSinceNanos.orElse(answeredNanos) > LATE_NANOS;
        }

        /** Whether it is working off what a failover gathered, which is answered late too. */
        boolean catchesUp() {
            return lateSinceNanos.isPresent() && bytesUnderWay <= bytesWhenLate;
        }

        boolean isFull(long now) {
            return isFullWith(0, now);
        }

        boolean isFullWith(long moreBytes, long now) {
            double allowedNanos = Math.clamp(WAIT_PER_LONE_WRITE * loneNanos, (double) WAIT_NANOS, LONGEST_WAIT_NANOS);
            // The hold counts twice, or a window that its first seconds have narrowed would hardly grow again.
            double forHold = 1 + (double) heldNanos / (double) (WAIT_NANOS + heldNanos);
            return countedBytes() + moreBytes > windowAt(now) * forHold * allowedNanos / WAIT_NANOS;
        }

        long countedBytes() {
            return Math.max(0, bytesUnderWay - gatheredBytes);
        }

        /** Part of each answer works off what was gathered, and the rest makes room for new writes. In a flood that is half. */
        void answered(Sent sent, boolean hadStopped, long now) {
            gatheredBytes = lost || (hadStopped && gatheredBytes == 0)
                    ? bytesUnderWay
                    : Math.clamp(gatheredBytes - sent.bytes / (flooded ? 2 : 16), 0, bytesUnderWay);
            windowBytes = windowAt(now) + sent.bytes;
            long tookNanos = now - sent.sentNanos;
            loneNanos = sent.isLone && tookNanos < STOPPED_NANOS ? tookNanos : Math.min(loneNanos, tookNanos);
            boolean isSteadilyLate = tookNanos > LATE_NANOS && now - answeredNanos < WAIT_NANOS;
            excess = isSteadilyLate ? Math.max(0, excess + sentSinceAnswer - 2) : 0;
            sentSinceAnswer = 0;
            answeredNanos = now;
            lost = false;
            bytesWhenLate = lateSinceNanos.isPresent() ? bytesWhenLate : bytesUnderWay;
            lateSinceNanos =
                    tookNanos > LATE_NANOS ? OptionalLong.of(lateSinceNanos.orElse(now)) : OptionalLong.empty();
        }
    }

    /** Writes on their way to one group. */
    final class Sent {
        private final Group group;
        private final long bytes;
        private final long sentNanos = clock.getAsLong();
        private final boolean isLone;

        private Sent(Group group, long bytes) {
            this.group = group;
            this.bytes = bytes;
            isLone = group.underWay.isEmpty() && !isFlooded(sentNanos);
        }

        /** @param nanos how long writes to its group now wait for a slow node's */
        void noteHold(long nanos) {
            synchronized (WriteWindow.this) {
                group.heldNanos = nanos;
            }
        }

        void ended(boolean answered) {
            synchronized (WriteWindow.this) {
                long now = clock.getAsLong();
                boolean hadStopped = group.hasStopped(now);
                boolean wasUnderWay = group.underWay.remove(this);
                assert wasUnderWay;
                group.bytesUnderWay -= bytes;
                if (answered) {
                    group.answered(this, hadStopped, now);
                    group.flooded = isFlooded(now);
                } else {
                    group.lost |= Math.min(now - sentNanos, now - group.answeredNanos) >= STOPPED_IN_FLOOD_NANOS;
                }
            }
        }
    }

    private final LongSupplier clock;
    private final Map<UUID, Group> groups = new HashMap<>();
    private final ComingBulks coming = new ComingBulks();
    private int bulks;
    private int smallBulks;
    private double requests;
    private long floodUntilNanos;

    WriteWindow(LongSupplier clock) {
        this.clock = clock;
        floodUntilNanos = clock.getAsLong();
    }

    /** @param shortOfMemory if so, even a few bulks may be too many, since they are huge */
    synchronized boolean admits(boolean shortOfMemory) {
        long now = clock.getAsLong();
        // Outside a flood, those that are coming may be yielding to queries, and so be no load on the groups.
        boolean isFlooded = isFlooded(now);
        if (bulks + (isFlooded ? coming.count() : 0) < (shortOfMemory ? 2 : ALWAYS_BULKS)) {
            return true;
        }
        long bytes = coming.bytes();
        boolean full = false;
        for (Group group : groups.values()) {
            if (!group.hasStopped(now)) {
                bytes += group.countedBytes();
                full |= isFlooded
                        ? group.isFullWith(coming.bytes() / groups.size(), now)
                        : group.isQueueing(now) && group.isFull(now);
            }
        }
        if (!full || (bytes < ALWAYS_BYTES && !isFlooded)) {
            return true;
        }
        noteRefusal(now);
        return false;
    }

    /** Counts a bulk that it {@link #admits}. A huge one is sent in slices, so it counts as no more than is always taken. */
    synchronized ComingBulk expect(long bytes, Scheduler scheduler) {
        ComingBulk bulk = new ComingBulk(this, Math.min(bytes, ALWAYS_BYTES), scheduler);
        coming.add(bulk);
        return bulk;
    }

    void lineUp(ComingBulk bulk) {
        synchronized (this) {
            coming.lineUp(bulk);
        }
        letPass();
    }

    void forget(ComingBulk bulk) {
        synchronized (this) {
            coming.remove(bulk);
        }
        letPass();
    }

    /** It goes beyond the window, unless that has proved too small for what comes. */
    void endWait(ComingBulk bulk) {
        boolean passes;
        synchronized (this) {
            if (!coming.waits(bulk)) {
                return;
            }
            passes = !isFlooded() || hasRoomToSend();
            if (passes) {
                coming.pass(bulk);
            } else {
                coming.remove(bulk);
            }
        }
        bulk.turn.complete(passes);
    }

    private void letPass() {
        List<ComingBulk> passing = new ArrayList<>();
        synchronized (this) {
            for (Optional<ComingBulk> next = coming.firstWaiting();
                    next.isPresent() && hasRoomToSend();
                    next = coming.firstWaiting()) {
                coming.pass(next.get());
                passing.add(next.get());
            }
        }
        passing.forEach(bulk -> bulk.turn.complete(true));
    }

    private boolean hasRoomToSend() {
        long now = clock.getAsLong();
        return bulks + coming.passedCount() < ALWAYS_BULKS
                || (bulks > 0
                        && groups.values().stream()
                                .noneMatch(group -> !group.hasStopped(now)
                                        && !group.underWay.isEmpty()
                                        && (isFlooded(now) || !group.mayBeFailingOver(now))
                                        && group.isFullWith(coming.passedBytes() / groups.size(), now)));
    }

    synchronized Backlog backlog() {
        long now = clock.getAsLong();
        long bytes = groups.values().stream()
                .filter(group -> group.lateSinceNanos.isPresent() && fallsBehind(group, now))
                .mapToLong(Group::countedBytes)
                .sum();
        return bytes == 0 ? Backlog.NONE : new Backlog(1, requests, smallBulks, bytes);
    }

    synchronized boolean fallsBehind() {
        long now = clock.getAsLong();
        return groups.values().stream().anyMatch(group -> fallsBehind(group, now));
    }

    private boolean fallsBehind(Group group, long now) {
        return group.waitNanos(now) > LATE_NANOS
                && group.isFull(now)
                && !group.hasStopped(now)
                && (isFlooded(now) || !group.catchesUp());
    }

    /** For an index that {@link #fallsBehind()}, given the backlog of all this node's. It keeps an equal share of what is always taken. */
    synchronized boolean admitsBeside(Backlog all) {
        long now = clock.getAsLong();
        if (Math.min(all.requests(), requests * all.indices()) < ALWAYS_BULKS
                || (all.bytes() < ALWAYS_BYTES && !isFlooded(now))) {
            return true;
        }
        noteRefusal(now);
        return false;
    }

    /** Whether a bulk of this size is small, and one of these groups, which it is for, has been falling behind for a while. */
    synchronized boolean isSmallAndLate(long bytes, Collection<UUID> to) {
        long now = clock.getAsLong();
        return isSmall(bytes)
                && to.stream()
                        .map(groups::get)
                        .anyMatch(group -> group != null && group.staysLate() && fallsBehind(group, now));
    }

    /** As {@link #admitsBeside}, for a bulk that {@link #isSmallAndLate}, whether or not {@link #admits} was asked. */
    synchronized boolean admitsSmallBeside(Backlog all) {
        long now = clock.getAsLong();
        // A fault is a break, so what it gathers is no excess.
        boolean isSwamped =
                groups.values().stream().mapToInt(group -> group.excess).sum() > ALWAYS_SMALL_BULKS / 2;
        int most = isFlooded(now) || isSwamped ? ALWAYS_SMALL_BULKS : FLOOD_OF_SMALL_BULKS;
        if (Math.min(all.smallBulks(), smallBulks * all.indices()) < most) {
            return true;
        }
        noteRefusal(now);
        return false;
    }

    private void noteRefusal(long now) {
        floodUntilNanos = now + FLOOD_NANOS;
        groups.values().forEach(group -> group.flooded |= !group.hasStopped(now));
    }

    /** Whether this group has stopped, and more than a little waits for it. */
    synchronized boolean pilesUpAt(UUID id) {
        Group group = groups.get(id);
        return group != null
                && (group.underWay.size() >= ALWAYS_BULKS || group.bytesUnderWay >= ALWAYS_BYTES)
                && group.hasStopped(clock.getAsLong());
    }

    /** Whether this group has been silent for longer than the choice of another leader would explain. */
    synchronized boolean outlastsFailover(UUID id) {
        Group group = groups.get(id);
        return group != null && (group.lost || group.silenceNanos(clock.getAsLong()) > FAILOVER_NANOS);
    }

    static boolean isSmall(long bytes) {
        return bytes < ALWAYS_BYTES / ALWAYS_SMALL_BULKS;
    }

    /** Whether it has lately refused a bulk. */
    synchronized boolean isFlooded() {
        return isFlooded(clock.getAsLong());
    }

    private boolean isFlooded(long now) {
        return now - floodUntilNanos < 0;
    }

    /** @param share how much of its request the bulk is, up to 1 */
    synchronized void bulkBegan(long bytes, double share) {
        bulks++;
        requests += share;
        smallBulks += isSmall(bytes) ? 1 : 0;
    }

    void bulkEnded(long bytes, double share) {
        synchronized (this) {
            assert bulks > 0;
            bulks--;
            requests = bulks == 0 ? 0 : requests - share;
            smallBulks -= isSmall(bytes) ? 1 : 0;
        }
        letPass();
    }

    synchronized boolean isIdle() {
        return bulks + coming.count() == 0;
    }

    synchronized Sent send(UUID to, long bytes) {
        Group group = groups.computeIfAbsent(to, _ -> new Group(clock.getAsLong()));
        Sent sent = new Sent(group, bytes);
        group.underWay.addLast(sent);
        group.bytesUnderWay += bytes;
        group.sentSinceAnswer++;
        return sent;
    }
}
