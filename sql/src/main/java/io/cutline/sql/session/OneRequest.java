package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.exec.IdleHolder;
import io.cutline.exec.admission.OpenQueries;
import io.cutline.sql.Session;
import java.time.Duration;
import java.util.Optional;

/** Extends the limits of a statement to a whole request, from before its first statement until its answer has been sent. */
final class OneRequest implements Session.RequestLimits, IdleHolder, AutoCloseable {
    /** For an answer that tells of the timeout, or that was only just in time. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private final SqlService.Host host;
    private final SessionMemory memory;
    private final TimeLimit time;
    private OpenQueries.Counted answer = () -> {};
    private volatile boolean evicted;

    /** How old the request was when its answer was first seen to be late. */
    private Optional<Duration> lateSince = Optional.empty();

    OneRequest(SqlService.Host host, Settings settings, SessionMemory memory, Duration spent) {
        this.host = host;
        this.memory = memory;
        time = new TimeLimit(host, settings, spent);
    }

    /** From any thread. */
    Duration age() {
        return time.age();
    }

    @Override
    public void check() {
        time.check();
    }

    @Override
    public void beginAnswer() {
        answer = host.engine().admission().openQueries().countAnswer(host.caller());
    }

    @Override
    public void setIdle(boolean isIdle) {
        host.engine().setIdle(this, isIdle);
    }

    @Override
    public boolean maySend() {
        if (lateSince.isEmpty()
                && (time.passed().isPresent() || !host.caller().loginHolds().getAsBoolean())) {
            lateSince = Optional.of(age());
        }
        return !evicted
                && lateSince
                        .filter(since -> age().minus(since).compareTo(GRACE) >= 0)
                        .isEmpty();
    }

    @Override
    public long heldBytes() {
        return memory.keptBytes();
    }

    @Override
    public void evict(CutlineException reason) {
        evicted = true;
        memory.giveUpKept();
    }

    /** Its own thread soon asks whether it may send. */
    @Override
    public void cancel(CutlineException reason) {}

    @Override
    public void close() {
        answer.close();
    }
}
