package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedHomesTest {
    private final ChildPool pool = MemoryPool.alone(MemoryUse.PROJECTIONS, 1L << 28);
    private final SplittableRandom random = new SplittableRandom(1);

    private static Link linkOf(int keys, int slabs) {
        int[][] members = new int[keys][];
        Arrays.fill(members, new int[] {0});
        var order = new KeyOrder(List.of(), Optional.of(new PlainClasses(members, 1)));
        return new Link(null, null, Homes.inOrder(order, slabs, 2, false, () -> {}), null);
    }

    /** Keys without a home get one as they are read, which is after the width was chosen. */
    private LinkedHomes store(Link link, int[] ids) {
        return LinkedHomes.of(
                link,
                ids.length,
                (rows, count, into) -> IntStream.range(0, count)
                        .forEach(i -> into[i] = link.homes().assign(ids[rows[i]])),
                pool,
                () -> {});
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 256, 1000})
    void aRowHasItsKeysHomeUnlessThatIsTooNewToFit(int keysOfSlab) {
        int keys = 3 * keysOfSlab;
        Link link = linkOf(keys, 3);
        int[] ids = random.ints(20_000, 0, 4 * keys + 16).toArray();
        LinkedHomes linked = store(link, ids);
        long[] stored = new long[ids.length];
        linked.read(TableWriter.upTo(ids.length), ids.length, stored);
        linked.memory().close();

        assertThat(IntStream.range(0, ids.length)
                        .filter(row -> stored[row] != link.homes().of(ids[row]) + 1L)
                        .boxed())
                .isNotEmpty()
                .allMatch(row -> ids[row] >= keys && stored[row] == 0);
        assertThat(pool.usedBytes()).isZero();
    }

    /** A home takes 13 bits and its zone 6, which is a little more than one huge page. */
    @Test
    void homesTakeOnlyTheBitsAndThePagesThatTheyNeed() {
        int rows = 1_000_000;
        LinkedHomes linked = store(linkOf(3000, 3), random.ints(rows, 0, 3000).toArray());

        assertThat(pool.usedBytes()).isBetween(19L * rows / Byte.SIZE, 20L * rows / Byte.SIZE);
        linked.memory().close();
        assertThat(pool.usedBytes()).isZero();
    }
}
