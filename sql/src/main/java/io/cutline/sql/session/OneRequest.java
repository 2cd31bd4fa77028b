package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.exec.IdleHolder;
import io.cutline.sql.Session;
import java.time.Duration;
import java.util.Optional;

/** Extends the limits of a statement to a whole request, from before its first statement until its answer has been sent. */
final class OneRequest implements Session.RequestLimits, IdleHolder, AutoCloseable {
    /** For an answer that tells of the timeout, or that was only just in time. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private final SqlService.Host host;
    private final Settings settings;
    private final SessionMemory memory;
    private final long startNanos;
    private Runnable uncount = () -> {};
    private volatile boolean evicted;

    /** How old the request was when its answer was first seen to be late. */
    private Optional<Duration> lateSince = Optional.empty();

    OneRequest(SqlService.Host host, Settings settings, SessionMemory memory, Duration spent) {
        this.host = host;
        this.settings = settings;
        this.memory = memory;
        startNanos = host.scheduler().nanoTime() - spent.toNanos();
    }

    /** From any thread. */
    Duration age() {
        return Duration.ofNanos(host.scheduler().nanoTime() - startNanos);
    }

    private Optional<String> passedLimit() {
        Duration age = age();
        Duration own = settings.duration(Setting.STATEMENT_TIMEOUT);
        return host.caller()
                .limit(Limit.Resource.STATEMENT_TIMEOUT)
                .filter(byRole -> age.toMillis() >= byRole.value())
                .map(Limit::describe)
                .or(() -> Optional.of(CancellationToken.STATEMENT_TIMEOUT)
                        .filter(_ -> !own.isZero() && age.compareTo(own) >= 0));
    }

    @Override
    public void check() {
        passedLimit().ifPresent(limit -> {
            throw ErrorCode.CANCELLED.error("canceling statement due to ", limit);
        });
    }

    @Override
    public void beginAnswer() {
        uncount = host.engine().admission().countAnswer(host.caller());
    }

    @Override
    public void setIdle(boolean isIdle) {
        host.engine().setIdle(this, isIdle);
    }

    @Override
    public boolean maySend() {
        if (lateSince.isEmpty()
                && (passedLimit().isPresent() || !host.caller().loginHolds().getAsBoolean())) {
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
        uncount.run();
        uncount = () -> {};
    }
}
