package io.cutline.core.memory;

/**
 * One thread's charge for what it is working on. The account is charged in steps, and not at all for the first step, so
 * that a loop may ask before each value. For one thread.
 */
public final class Reservation implements AutoCloseable {
    private static final long STEP_BYTES = 256 << 10;

    private final MemoryAccount account;
    private long chargedBytes;

    public Reservation(MemoryAccount account) {
        this.account = account;
    }

    /** Makes sure of this many bytes in all, or throws what the account throws. */
    public void cover(long bytes) {
        if (bytes - chargedBytes > STEP_BYTES) {
            account.add(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    /** Gives back whatever is beyond this many bytes. */
    public void shrinkTo(long bytes) {
        if (bytes < chargedBytes) {
            account.add(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    /** Gives everything back. It may then grow again. */
    @Override
    public void close() {
        shrinkTo(0);
    }
}
