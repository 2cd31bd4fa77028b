package io.cutline.core.memory;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;

/** What is charged for memory before that memory is allocated. */
public interface MemoryAccount {
    /** Charges for more bytes, or gives some back. A charge that is refused throws, and changes nothing. */
    void add(long bytes);

    /** Called every few milliseconds by long work that allocates nothing. It throws if the work should stop. */
    default void checkpoint() {}

    /** An account for work that can be stopped. Each of its charges is a checkpoint too. */
    static MemoryAccount of(MemoryAccount charged, Runnable checkpoint) {
        return new MemoryAccount() {
            @Override
            public void add(long bytes) {
                if (bytes > 0) {
                    checkpoint.run();
                }
                charged.add(bytes);
            }

            @Override
            public void checkpoint() {
                checkpoint.run();
            }
        };
    }

    /** For one thread, and for work that can be given up, such as an estimate. It has room and time for ordinary batches only. */
    static MemoryAccount small() {
        return new MemoryAccount() {
            private static final long MOST_BYTES = 8L * Batch.TARGET_BYTES;
            private static final int MOST_CHECKPOINTS = 32;
            private long used;
            private int checkpoints;

            @Override
            public void checkpoint() {
                if (++checkpoints > MOST_CHECKPOINTS) {
                    throw ErrorCode.TOO_COMPLEX.error("an expression takes too long");
                }
            }

            @Override
            public void add(long bytes) {
                if (bytes > MOST_BYTES - used) {
                    throw ErrorCode.OUT_OF_MEMORY.error("a row needs more than ", MOST_BYTES, " bytes");
                }
                used += bytes;
            }
        };
    }
}
