package io.cutline.exec.admission;

import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps queries that need much memory from all running out of it together. Nobody knows what a query needs until it runs, so one
 * that has begun may have to move into {@link Admission}'s lane for big queries. One that needs little never waits there. For
 * one thread at a time.
 */
public final class Permit {
    /** A query is big once it holds more than this share of the node's memory for queries. */
    private static final int LIGHT_SHARE = 32;

    /** Ends a run of a query that must free what it holds, {@link #queue} again, and start over. */
    public static final class Preempted extends RuntimeException {
        private Preempted() {
            super(null, null, false, false);
        }
    }

    private final Admission admission;
    private final Team team = Team.current();
    private final Lane lane;
    private final Memory node;
    private final long nodeBytes;
    private Optional<Ticket> place = Optional.empty();
    private volatile boolean big;
    private boolean entered;

    private Permit(Admission admission, Lane lane, Memory node, long nodeBytes) {
        this.admission = admission;
        this.lane = lane;
        this.node = node;
        this.nodeBytes = nodeBytes;
    }

    /** @param node what all the node's queries hold, of at most {@code nodeBytes} */
    public static Permit forQuery(Admission admission, Memory node, long nodeBytes) {
        return new Permit(admission, admission.bigLane, node, nodeBytes);
    }

    /** For a task of a partitioned join. It is likely to grow, so while memory is scarce it is big from the start. */
    public static Permit forTask(Admission admission, Memory node, long nodeBytes) {
        Permit permit = new Permit(admission, admission.taskLane, node, nodeBytes);
        permit.big = permit.isMemoryScarce();
        return permit;
    }

    /** Completes when the query may run. Whatever happens, {@link #leave} must follow. */
    public CompletableFuture<Void> queue() {
        assert !entered;
        entered = true;
        admission.permits.incrementAndGet();
        place = big ? admission.takePlace(lane, team, true) : Optional.empty();
        return place.map(Ticket::admitted).orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    /** The query's next run will need a place among the big ones. */
    public void markBig() {
        big = true;
    }

    /**
     * A query that has grown big takes a place. If there is none, it may go on only while memory is plentiful.
     *
     * @throws Preempted otherwise
     */
    public void check(Memory query) {
        if (!big && query.used() > nodeBytes / LIGHT_SHARE) {
            moveAmongBig();
        }
    }

    /** As {@link #check}, for a query that is about to grow. */
    public void moveAmongBig() {
        if (!big && !tryMove() && isMemoryScarce()) {
            throw new Preempted();
        }
    }

    /** Whether another waits for such a place as it has. From any thread. */
    public boolean holdsUpOthers() {
        return big && admission.hasWaiting(lane);
    }

    private boolean isMemoryScarce() {
        return node.used() > nodeBytes / 2;
    }

    private boolean tryMove() {
        assert entered && place.isEmpty();
        place = admission.takePlace(lane, team, false);
        big = place.isPresent();
        return big;
    }

    /** Doing so again does nothing. */
    public void leave() {
        if (entered) {
            entered = false;
            admission.permits.decrementAndGet();
            place.ifPresent(admission::leavePlace);
            place = Optional.empty();
        }
    }
}
