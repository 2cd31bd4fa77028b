package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.junit.jupiter.api.Test;

class CellsTest {
    private static final int CLASSES = 2000;

    @Test
    void theCellsThatAreChosenAreThoseWhoseClassesPassWhetherSealedOrLater() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            Cells cells = new Cells();
            int lowest = random.nextInt(CLASSES - 200);
            int sealed = random.nextInt(40);
            IntStream.range(0, sealed).forEach(slot -> cells.list(slot, lowest + random.nextInt(200), false));
            cells.seal();
            IntStream.range(0, random.nextInt(3)).forEach(n -> cells.list(sealed + n, random.nextInt(CLASSES), true));
            BitSet classes = new BitSet();
            random.ints(1 << random.nextInt(13), 0, CLASSES).forEach(classes::set);
            long[] passing = classes.toLongArray();
            int[] words = IntStream.range(0, passing.length)
                    .filter(word -> passing[word] != 0)
                    .toArray();

            IntArrayList chosen = new IntArrayList();
            cells.choose(passing, words, chosen);

            assertThat(chosen.toArray())
                    .isEqualTo(IntStream.range(0, cells.count())
                            .filter(cell -> classes.get(cells.classOfCell(cell)))
                            .toArray());
        }
    }
}
