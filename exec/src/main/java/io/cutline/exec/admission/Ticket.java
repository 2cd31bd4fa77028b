package io.cutline.exec.admission;

import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** One query's standing with {@link Admission}, whose lock guards it. It must be closed, whether or not it was admitted. */
public final class Ticket implements AutoCloseable {
    /** Waiting, then running, then running and idle by turns, and closed from any of them. */
    sealed interface State {
        record Waiting(Lane.Queue queue, Scheduler.Timer deadline) implements State {}

        record Running(Lane lane) implements State {}

        /** Its client has stopped reading, so it takes no room. */
        record Idle() implements State {}

        record Closed() implements State {}
    }

    private static final long READING = Long.MIN_VALUE;
    private static final long NOT_QUEUED = Long.MIN_VALUE;

    volatile int shape;
    /** Of CPU. */
    final long expectedNanos;

    final CompletableFuture<Void> admitted = new CompletableFuture<>();
    private final CompletableFuture<Void> turn = new CompletableFuture<>();
    private final Team team;
    private final Admission admission;

    State state = new State.Idle();

    /** When it came into that state. */
    long sinceNanos;

    /** How long it ran before that. */
    long ranNanos;

    /** How many its queue had admitted when it came. */
    long admittedBefore;

    /** As {@link Cost#outlastingNanos}. */
    long outlastingNanos = Long.MAX_VALUE;

    /** Whether it runs in a place that another has {@linkplain Lane#lendPlace lent} it. */
    boolean borrows;

    /** Whether it has begun, and waited too long for its turn. */
    boolean overdue;

    /** Whether it belongs in its team's lane for long queries. */
    boolean isLong;

    /** Whether it has come there from the other lane, while it ran. */
    boolean wasMoved;

    volatile long cpuNanos;
    volatile LongSupplier usedSoFarNanos = () -> 0;
    private volatile long pausedNanos = READING;
    private volatile long queuedForPlannerNanos = NOT_QUEUED;

    Ticket(Admission admission, Team team, int shape, long expectedNanos, long nowNanos) {
        this.team = team;
        this.admission = admission;
        this.shape = shape;
        this.expectedNanos = expectedNanos;
        cpuNanos = expectedNanos;
        sinceNanos = nowNanos;
    }

    /** Completes when the query may begin, or fails when it has waited for as long as it may. */
    public CompletableFuture<Void> admitted() {
        return admitted;
    }

    /** Completes when a query that has begun may use the workers. Only beside a fault is that later. It never fails. */
    public CompletableFuture<Void> turn() {
        return turn;
    }

    /** Whose share its work counts against. */
    public Team team() {
        return team;
    }

    public int shape() {
        return shape;
    }

    /** Names the query that takes this place, and whose cost it will tell. A request may have entered by another. */
    public void assignTo(int queryShape) {
        shape = queryShape;
    }

    /** From any thread. Says whether its statement is in the planners' queue. */
    public void setWaitsForPlanner(boolean waits) {
        queuedForPlannerNanos = waits ? admission.now() : NOT_QUEUED;
    }

    long waitForPlanner(long nowNanos) {
        long since = queuedForPlannerNanos;
        return since == NOT_QUEUED ? 0 : nowNanos - since;
    }

    void letRun() {
        turn.complete(null);
        admitted.complete(null);
    }

    /** Says that the client has been given rows. Unless it soon asks for more, the query stops taking room. */
    public void pause() {
        pausedNanos = admission.now();
    }

    /** Says that the client wants more rows. A query that has begun is never held back. */
    public void resume() {
        if (pausedNanos != READING) {
            pausedNanos = READING;
            admission.resume(this);
        }
    }

    /** Names what tells any thread, without a lock, how much CPU the query has at least taken. */
    public void meterBy(LongSupplier usedNanos) {
        usedSoFarNanos = usedNanos;
    }

    /** Says how much CPU the query took, before the ticket is closed. */
    public void used(long cpuNanos) {
        this.cpuNanos = cpuNanos;
    }

    long pausedFor(long nowNanos) {
        long since = pausedNanos;
        return since == READING ? 0 : nowNanos - since;
    }

    /** Closes a ticket under which no query has run, so that nothing is learnt of its shape's cost. */
    public void withdraw() {
        admission.leavePlace(this);
    }

    /** Doing so again does nothing. */
    @Override
    public void close() {
        admission.close(this);
        // An idle session keeps its last ticket, and the meter leads to rows that are no longer charged for.
        usedSoFarNanos = () -> 0;
    }
}
