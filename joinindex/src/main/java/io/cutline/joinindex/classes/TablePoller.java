package io.cutline.joinindex.classes;

import io.cutline.core.knob.Knob;
import io.cutline.shard.join.ClassSource.ChangesWanted;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.numbering.ClassChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one {@link ClassTable} up with its origin, in rounds of one question to each set of replicas. Thread-safe. */
final class TablePoller {
    private static final Logger LOG = LoggerFactory.getLogger(TablePoller.class);

    /** The log serves cuts of up to this age, and layouts that are as far behind. */
    private static final int TICKS_OF_LOG = 600;

    private static final Knob MOST_LOGGED = new Knob("table_poller.most_logged", 1 << 22, 16);

    /** Without joins it asks this seldom, which is soon enough for the replicas still to have the changes. */
    private static final int TICKS_BETWEEN_IDLE_ROUNDS = 10;

    /** With or without joins, it asks at once for so many writes. Fewer take one round trip, which a join can wait for. */
    private static final int MANY_WRITES = 8192;

    /** After rounds have failed in so many ticks, with no good one between, the replicas are taken no longer to have the changes. */
    private static final int MOST_FAILED_TICKS = 5;

    /** Joins that wait look again within so many. */
    private static final int TICKS_AWAITED = 2;

    private final ClassTable table;
    private final ClassFollower.Host host;

    /** By shard, the latest sequence number that a cut is known to have. */
    private final long[] inCuts;

    /** Ends with the round that is under way. Null while there is none. */
    private CompletableFuture<Void> round;

    private long askedAtTick;
    private long joinedAtTick;

    /** In how many ticks a round has made no headway with some shard, since the last that did with all. */
    private int failedTicks;

    private long failedAtTick = Long.MIN_VALUE;

    /** Until then it counts as having kept a join waiting in vain. */
    private long awaitedUntilTick;

    TablePoller(ClassTable table, ClassFollower.Host host) {
        this.table = table;
        this.host = host;
        inCuts = new long[table.subject().origin().shards()];
        for (int shard = 0; shard < inCuts.length; shard++) {
            inCuts[shard] = table.seqNoOf(shard);
        }
        askedAtTick = host.tick();
        joinedAtTick = askedAtTick;
    }

    ClassTable table() {
        return table;
    }

    synchronized boolean hasJustFailed() {
        return failedTicks > 0;
    }

    /** Whether only a new table can help. */
    synchronized boolean isStuck() {
        return failedTicks >= MOST_FAILED_TICKS;
    }

    /** Says that a join has given up waiting for it. */
    synchronized void noteLate() {
        awaitedUntilTick = host.tick() + TICKS_AWAITED;
    }

    /** Whether joins have just found it behind, and it is on its way. */
    synchronized boolean isCatchingUp() {
        return host.tick() < awaitedUntilTick && !isStuck() && !table.isBroken();
    }

    synchronized void noteCut(long[] seqNos) {
        joinedAtTick = host.tick();
        aimAt(seqNos);
    }

    private void aimAt(long[] seqNos) {
        for (int shard = 0; shard < inCuts.length; shard++) {
            inCuts[shard] = Math.max(inCuts[shard], seqNos[shard]);
        }
    }

    /** About once a second. */
    synchronized void maintain(Optional<long[]> newestCut) {
        boolean idle = host.tick() - Math.max(askedAtTick, joinedAtTick) >= TICKS_BETWEEN_IDLE_ROUNDS;
        newestCut.filter(cut -> idle || table.writesLacking(cut) >= MANY_WRITES).ifPresent(this::aimAt);
        if (idle || !table.hasReached(inCuts)) {
            var _ = poll(idle);
        }
    }

    /** Ends with the round that is under way, or with a new one. That may fall short of the cuts that have been noted. */
    CompletableFuture<Void> poll() {
        return poll(false);
    }

    private synchronized CompletableFuture<Void> poll(boolean everyShard) {
        if (round != null) {
            return round;
        }
        List<ChangesWanted> wanted = new ArrayList<>();
        for (int shard = 0; shard < inCuts.length; shard++) {
            if (everyShard || table.seqNoOf(shard) < inCuts[shard]) {
                wanted.add(new ChangesWanted(shard, table.seqNoOf(shard), inCuts[shard]));
            }
        }
        askedAtTick = host.tick();
        CompletableFuture<Void> begun = new CompletableFuture<>();
        round = begun;
        host.background().execute(() -> run(wanted, begun));
        return begun;
    }

    private void run(List<ChangesWanted> wanted, CompletableFuture<Void> ended) {
        boolean advanced = false;
        try {
            advanced = !table.isBroken() && askUntilReached(wanted);
        } catch (NoRoomException _) {
            LOG.debug("The classes of {} have outgrown their room", table.subject());
        } catch (RuntimeException e) {
            LOG.warn("Could not follow the classes of {}", table.subject(), e);
            assert !table.isBroken() : e;
        } finally {
            endRound(advanced);
            ended.complete(null);
        }
    }

    /** Joins may start hundreds of rounds in a second, so failures count by the tick. */
    private synchronized void endRound(boolean advanced) {
        round = null;
        if (advanced) {
            failedTicks = 0;
        } else if (failedTicks == 0 || failedAtTick != host.tick()) {
            failedTicks++;
            failedAtTick = host.tick();
        }
        if (advanced && table.writesLacking(inCuts) >= MANY_WRITES) {
            var _ = poll();
        }
    }

    /** False if it made no headway with some shard. */
    private boolean askUntilReached(List<ChangesWanted> first) {
        BitSet advanced = new BitSet();
        for (List<ChangesWanted> wanted = first; !wanted.isEmpty(); ) {
            List<Optional<ClassChanges>> answers =
                    host.source().changes(table.subject(), wanted).join();
            List<ChangesWanted> rest = new ArrayList<>();
            for (int i = 0; i < wanted.size(); i++) {
                ChangesWanted asked = wanted.get(i);
                answers.get(i).ifPresent(changes -> table.add(asked.shard(), changes));
                long reached = table.seqNoOf(asked.shard());
                if (reached < asked.throughSeqNo() && reached > asked.afterSeqNo()) {
                    rest.add(new ChangesWanted(asked.shard(), reached, asked.throughSeqNo()));
                }
                if (reached > asked.afterSeqNo() || (answers.get(i).isPresent() && reached >= asked.throughSeqNo())) {
                    advanced.set(asked.shard());
                }
            }
            table.settle(host.tick(), host.tick() - TICKS_OF_LOG, MOST_LOGGED.value());
            wanted = rest;
        }
        return advanced.cardinality() == first.size();
    }
}
