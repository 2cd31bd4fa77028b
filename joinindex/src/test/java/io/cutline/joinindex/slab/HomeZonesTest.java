package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomeZonesTest {
    private static final int ROWS = 1000;
    private static final int CLASSES = 12;

    @Test
    void aTestKeepsEveryRowOfAMemberAndClearsMostOthers() {
        SplittableRandom random = new SplittableRandom(1);
        long others = 0;
        long cleared = 0;
        for (int round = 0; round < 300; round++) {
            int keys = 1 << random.nextInt(13) | random.nextInt(64);
            var origin = new PlainClasses(
                    IntStream.range(0, keys)
                            .mapToObj(_ -> new int[] {random.nextInt(CLASSES)})
                            .toArray(int[][]::new),
                    CLASSES);
            Homes homes = Homes.inOrder(
                    new KeyOrder(List.of(), Optional.of(origin)), random.nextInt(1, 5), 1, false, () -> {});
            HomeZones zones = new HomeZones(homes);

            // The last ids are of keys that come later, some of them after their rows.
            int[] ids = random.ints(ROWS, 0, keys + 1 + keys / 16).toArray();
            Arrays.stream(ids).filter(_ -> random.nextBoolean()).forEach(homes::assign);
            MemorySegment planes = MemorySegment.ofArray(new long[(int) HomeZones.bytesFor(ROWS) / Long.BYTES]);
            zones.write(Arrays.stream(ids).mapToLong(homes::of).toArray(), ROWS, 0, planes);

            int first = random.nextInt(CLASSES);
            BitSet members = new BitSet();
            IntStream.range(0, keys + 1 + keys / 16)
                    .filter(id -> id >= keys || Math.floorMod(origin.classOf(id) - first, CLASSES) < 3)
                    .forEach(members::set);
            members.set(random.nextInt(keys));
            Sought sought = new Sought(homes, Sought.Care.NONE, true, _ -> {});
            members.stream().forEach(id -> sought.addMember(id, 0, 0));
            OptionalLong having = zones.having(sought.finish());

            int[] words = IntStream.range(0, Math.ceilDiv(ROWS, Long.SIZE)).toArray();
            long[] masks = new long[words.length];
            Arrays.fill(masks, -1);
            having.ifPresent(some -> HomeZones.keep(some, planes, words, masks, words.length));
            BitSet kept = BitSet.valueOf(masks);
            assertThat(IntStream.range(0, ROWS).filter(row -> members.get(ids[row]) && !kept.get(row)))
                    .isEmpty();
            others += Arrays.stream(ids).filter(id -> !members.get(id)).count();
            cleared += ROWS - kept.get(0, ROWS).cardinality();
        }
        assertThat(cleared).isGreaterThan(others / 2);
    }
}
