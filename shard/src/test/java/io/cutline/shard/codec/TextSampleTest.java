package io.cutline.shard.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class TextSampleTest {
    /** Each flush and merge takes a sample of each column of texts. */
    @Test
    void aSampleLeavesLittleGarbageAsItGrows() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        BytesRef text = new BytesRef("x".repeat(60));
        new TextSample().add(0, text);

        long before = threads.getCurrentThreadAllocatedBytes();
        TextSample sample = new TextSample();
        for (int place = 0; place < 3000; place++) {
            sample.add(place, text);
        }
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(sample.bytes().length).isEqualTo(180_000);
        assertThat(allocated).isLessThan(3 * 180_000);
    }
}
