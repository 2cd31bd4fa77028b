package io.cutline.metadata;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The client for whom a thread works. One that has hung up may have made later changes through another node, which its request must not
 * undo. So a change asks for it last, after every wait. See journal/bugs/189-abandoned-requests.md.
 *
 * @param isKnownGone costs nothing, but may not have noticed yet
 */
public record ClientPresence(Supplier<CompletableFuture<Boolean>> presence, BooleanSupplier isKnownGone) {
    /** For work that needs no client. */
    public static final ClientPresence THE_NODE = new ClientPresence(() -> CompletableFuture.completedFuture(true));

    private static final ScopedValue<ClientPresence> CURRENT = ScopedValue.newInstance();

    public ClientPresence(Supplier<CompletableFuture<Boolean>> presence) {
        this(presence, () -> false);
    }

    public static CutlineException gone() {
        return ErrorCode.UNAVAILABLE.error("the client has gone");
    }

    public static ClientPresence current() {
        return CURRENT.orElse(THE_NODE);
    }

    /** Makes this the {@link #current} one meanwhile. */
    public <T, X extends Throwable> T call(ScopedValue.CallableOp<T, X> work) throws X {
        return ScopedValue.where(CURRENT, this).call(work);
    }

    /** Likewise. */
    public void run(Runnable work) {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** Fails with UNAVAILABLE if it has hung up. */
    public CompletableFuture<Void> requirePresent() {
        return presence.get().thenAccept(isPresent -> {
            if (!isPresent) {
                throw gone();
            }
        });
    }
}
