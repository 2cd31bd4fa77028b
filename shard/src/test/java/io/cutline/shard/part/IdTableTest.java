package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class IdTableTest {
    /** Among so many, dozens of pairs share a hash. */
    private static final int IDS = 400_000;

    @Test
    void eachIdFindsItsLastEntryThoughHashesCollide() {
        IdTable table = new IdTable(entry -> id(entry < 0 ? ~entry : entry));
        IntStream.range(0, IDS).forEach(i -> table.put(id(i), i));
        IntStream.range(0, IDS).filter(i -> i % 3 == 0).forEach(i -> table.put(id(i), ~i));

        assertThat(IntStream.range(0, IDS).filter(i -> table.get(id(i)) != (i % 3 == 0 ? ~i : i)))
                .isEmpty();
        assertThat(IntStream.range(IDS, 2 * IDS).filter(i -> table.get(id(i)) != IdTable.NONE))
                .isEmpty();
    }

    private static BytesRef id(int number) {
        return new BytesRef("document-" + number);
    }
}
