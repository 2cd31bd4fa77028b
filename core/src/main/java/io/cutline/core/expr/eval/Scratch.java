package io.cutline.core.expr.eval;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.Function;

/**
 * The memory in which one thread evaluates expressions. Where a batch's results would be too large, the batch is evaluated
 * a few rows at a time, and it remembers how few. A single row may take whatever the account grants.
 */
public final class Scratch {
    private static final long MOST_BYTES = 2L * Batch.TARGET_BYTES;
    /** Like the arrays for one batch's rows, so little is not charged. */
    private static final int MOST_KEPT_BYTES = 64 << 10;

    private static final int SHRINK_FACTOR = 4;

    /** Ends an attempt at several rows. Expressions have no effects, so nothing needs undoing. */
    private static final class TooManyRows extends RuntimeException {
        TooManyRows() {
            super(null, null, false, false);
        }
    }

    /** Takes what was computed for the rows that start at {@code from}, and says whether to go on. */
    interface Results<T> {
        boolean accept(int from, T result);
    }

    private final MemoryAccount account;
    private final Reservation reservation;
    private int rowsAtOnce = Batch.TARGET_ROWS;
    private boolean severalRows;
    private long heldBytes;
    private long peakBytes;
    private final IdentityHashMap<ByCode, ByCode.Verdicts> verdicts = new IdentityHashMap<>(0);
    private int keptBytes;

    public Scratch(MemoryAccount account) {
        this.account = account;
        reservation = new Reservation(account);
    }

    /** Computes a result for each piece of the batch in turn. It stays charged while {@code out} has it. */
    <T> boolean inPieces(Batch batch, Function<Rows, T> compute, Results<T> out) {
        try (reservation) {
            int from = 0;
            do {
                int count = Math.min(rowsAtOnce, batch.rows() - from);
                Optional<T> result = attempt(batch.slice(from, from + count), compute);
                if (result.isPresent()) {
                    if (!out.accept(from, result.get())) {
                        return false;
                    }
                    from += count;
                }
            } while (from < batch.rows());
            return true;
        }
    }

    /** Empty if these are too many rows. Either way it adjusts how many to try next. */
    private <T> Optional<T> attempt(Batch piece, Function<Rows, T> compute) {
        severalRows = piece.rows() > 1;
        heldBytes = 0;
        peakBytes = 0;
        try {
            T result = compute.apply(new Rows(piece, null, piece.rows(), this));
            reservation.shrinkTo(heldBytes);
            if (peakBytes < MOST_BYTES / SHRINK_FACTOR) {
                rowsAtOnce = Math.min(2 * rowsAtOnce, Batch.TARGET_ROWS);
            }
            return Optional.of(result);
        } catch (TooManyRows _) {
            rowsAtOnce = Math.ceilDiv(piece.rows(), SHRINK_FACTOR);
            return Optional.empty();
        }
    }

    /** Called before this many more bytes are allocated, if only for a moment. */
    void makeRoom(long bytes) {
        if (heldBytes + bytes > peakBytes) {
            peakBytes = heldBytes + bytes;
            if (severalRows && peakBytes > MOST_BYTES) {
                throw new TooManyRows();
            }
            reservation.cover(peakBytes);
        }
    }

    /** As {@link #makeRoom}, for bytes that stay. */
    void hold(long bytes) {
        makeRoom(bytes);
        heldBytes += bytes;
    }

    /** For memory that fewer rows at a time would not lessen. */
    Reservation apart() {
        return new Reservation(account);
    }

    ByCode.Verdicts verdictsOf(ByCode condition) {
        return verdicts.computeIfAbsent(condition, _ -> new ByCode.Verdicts());
    }

    /** Whether this many more bytes may be kept from one batch to the next. */
    boolean mayKeep(int bytes) {
        boolean fits = bytes <= MOST_KEPT_BYTES - keptBytes;
        keptBytes += fits ? bytes : 0;
        return fits;
    }

    long heldBytes() {
        return heldBytes;
    }

    void release(long bytes) {
        heldBytes -= bytes;
    }
}
