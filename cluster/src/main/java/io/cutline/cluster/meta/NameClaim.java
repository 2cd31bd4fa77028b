package io.cutline.cluster.meta;

import io.cutline.core.ErrorCode;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Whether this node may answer under its name. One that hangs may be replaced by another with a copy of its disk, and where it is a
 * group's only voter, no quorum can tell it so. After a stall it therefore waits for the word of the metadata's leader. If none comes it
 * goes on, as it must while the metadata is merely away. Any thread may ask, and the one that polls tells.
 */
final class NameClaim {
    /** Time to find the metadata's leader, past one that is silent. */
    static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final CompletableFuture<Void> UPHELD = CompletableFuture.completedFuture(null);

    private final LongSupplier clock;
    /** Past this time without another poll, the node has stalled. */
    private volatile long dueNanos;
    /** Completes when the next poll begins. */
    private volatile CompletableFuture<Void> nextPoll = new CompletableFuture<>();

    private volatile Optional<Long> wokeNanos = Optional.empty();
    private volatile Optional<String> rival = Optional.empty();

    NameClaim(LongSupplier clock) {
        this.clock = clock;
        dueNanos = clock.getAsLong();
    }

    /** Completes at once, unless the node has just woken. Fails with UNAVAILABLE while another node has the name. */
    CompletableFuture<Void> upheld() {
        // Each field is read before those that are written earlier.
        CompletableFuture<Void> next = nextPoll;
        boolean inDoubt = clock.getAsLong() - dueNanos > 0 || wokeNanos.isPresent();
        return rival.map(address -> CompletableFuture.<Void>failedFuture(
                        ErrorCode.UNAVAILABLE.error("another node has taken this one's name, at ", address)))
                .orElseGet(() -> inDoubt ? next.thenCompose(_ -> upheld()) : UPHELD);
    }

    /** Called before each poll. They follow each other closely, answered or not, unless the node stalls. */
    void polling(MembershipTimeouts pace) {
        long now = clock.getAsLong();
        wokeNanos = now - dueNanos > 0 ? Optional.of(now) : wokeNanos.filter(woke -> now - woke < PATIENCE.toNanos());
        dueNanos = now + pace.stall().toNanos();
        CompletableFuture<Void> begun = nextPoll;
        nextPoll = new CompletableFuture<>();
        begun.complete(null);
    }

    /** A leader has let this node have its name, and a quorum had confirmed that leader at this time. */
    void granted(long confirmedNanos) {
        if (wokeNanos.filter(woke -> confirmedNanos - woke < 0).isEmpty()) {
            wokeNanos = Optional.empty();
            rival = Optional.empty();
        }
    }

    void takenBy(String address) {
        rival = Optional.of(address);
    }
}
