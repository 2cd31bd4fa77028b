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
        BytesRef other = new BytesRef("y".repeat(60));
        new TextSample().add(0, text);

        long before = threads.getCurrentThreadAllocatedBytes();
        TextSample sample = new TextSample();
        for (int place = 0; place < 3000; place++) {
            sample.add(place, place % 2 == 0 ? text : other);
        }
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(sample.bytes().length).isEqualTo(180_000);
        assertThat(allocated).isLessThan(3 * 180_000);
    }

    @Test
    void equalNeighboursAreKeptOnceAndCountedEach() {
        TextSample sample = new TextSample();
        for (int place = 0; place < 1_000_000; place++) {
            if (sample.wants(place)) {
                sample.add(place, new BytesRef(place % 100_000 < 75_000 ? "often" : "other"));
            }
        }
        Pieces words = sample.split(Grain.WORD);

        assertThat(sample.bytes().length).isLessThan(sample.length() / 4);
        assertThat(5 * (words.uses(0) + words.uses(1))).isEqualTo(sample.length());
        assertThat(words.uses(0) * sample.oneIn()).isBetween(600_000, 900_000);
    }
}
