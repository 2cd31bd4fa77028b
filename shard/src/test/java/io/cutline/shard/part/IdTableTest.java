package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Collisions;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class IdTableTest {
    /** Among so many, dozens of pairs share a hash. */
    private static final int IDS = 400_000;

    private static final int FLIP = blockThatScramblesTo(1 << 18);
    private static final int FLIP_BACK = blockThatScramblesTo(1 << 31);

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

    @Test
    @Timeout(value = Collisions.SECONDS_ALLOWED, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void idsThatCollideInMurmurHashUnderAnySeedTakeNoLongerThanOthers() {
        List<BytesRef> ids =
                IntStream.range(0, 1 << 19).mapToObj(IdTableTest::collidingId).toList();
        assertThat(ids.getFirst()).hasSameHashCodeAs(ids.getLast());
        IdTable table = new IdTable(ids::get);
        IntStream.range(0, ids.size()).forEach(i -> table.put(ids.get(i), i));

        assertThat(IntStream.range(0, ids.size()).filter(i -> table.get(ids.get(i)) != i))
                .isEmpty();
    }

    /** For each bit that is set, one block flips the top bit of the hash, and the next flips it back. */
    private static BytesRef collidingId(int number) {
        ByteBuffer id = ByteBuffer.allocate(19 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int bits = number; id.hasRemaining(); bits >>>= 1) {
            id.putInt((bits & 1) * FLIP).putInt((bits & 1) * FLIP_BACK);
        }
        return new BytesRef(id.array());
    }

    private static int blockThatScramblesTo(int scrambled) {
        return Integer.rotateRight(scrambled * inverse(0x1b873593), 15) * inverse(0xcc9e2d51);
    }

    private static int inverse(int factor) {
        return BigInteger.valueOf(factor)
                .modInverse(BigInteger.TWO.pow(Integer.SIZE))
                .intValue();
    }

    private static BytesRef id(int number) {
        return new BytesRef("document-" + number);
    }
}
