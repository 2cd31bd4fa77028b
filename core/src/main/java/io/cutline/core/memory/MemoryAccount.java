package io.cutline.core.memory;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;

/** What is charged for memory before that memory is allocated. */
public interface MemoryAccount {
    /** Charges for more bytes, or gives some back. A charge that is refused throws, and changes nothing. */
    void add(long bytes);

    /** For one thread, and for work that can be given up, such as an estimate. It has room for ordinary batches only. */
    static MemoryAccount small() {
        return new MemoryAccount() {
            private static final long MOST_BYTES = 8L * Batch.TARGET_BYTES;
            private long used;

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
