package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class BlockChecksumsTest {
    /** Those of a file of 4 GB, which take 32 MB. */
    private static final int BLOCKS = 8 << 20;

    @Test
    void thoseOfALargeFileTakeNoHeapAndGoWhenItIsClosed() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        BlockChecksums checksums = new BlockChecksums(BLOCKS);
        checksums.set(BLOCKS - 1, 7);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
        assertThat(checksums.get(BLOCKS - 1)).isEqualTo(7);
        checksums.close();
        checksums.close();
        assertThatIllegalStateException().isThrownBy(() -> checksums.get(0));
    }
}
