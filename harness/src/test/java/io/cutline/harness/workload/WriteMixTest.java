package io.cutline.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WriteMixTest {
    private static final int LOADED = (int) Profile.SMALL.orders();

    private final Dataset data = new Dataset(Profile.SMALL, 1);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theSharesHoldAfterTheOrdersHaveTurnedOverSeveralTimes() {
        var mix = new WriteMix(data, Share.ALL, random);
        List<Write> last = List.of();
        for (int round = 0; round < 40; round++) {
            last = settledWrites(mix, 50);
        }
        assertThat(last.stream().filter(w -> w.table() == Table.SUPPLIERS).count())
                .isCloseTo(2_500, withinPercentage(10));
        assertThat(last.stream()
                        .filter(w -> w.table() == Table.ORDERS && w.isDelete())
                        .count())
                .isCloseTo(17_500, withinPercentage(3));
    }

    @Test
    void unkindWritesReachOldOrdersMoveThemAndBackdateNewOnes() {
        List<Write> orders = settledWrites(new WriteMix(data, Share.ALL, random, true), 20).stream()
                .filter(write -> write.table() == Table.ORDERS && !write.isDelete())
                .toList();
        List<Write> updates =
                orders.stream().filter(write -> write.id() < LOADED).toList();
        assertThat(updates.stream().filter(write -> write.id() < LOADED / 2).count())
                .isCloseTo(2_500, withinPercentage(10));
        assertThat(updates.stream().filter(write -> differs(write, 0)).count()).isCloseTo(2_500, withinPercentage(10));
        assertThat(orders.stream().filter(write -> differs(write, 4)).count()).isCloseTo(3_500, withinPercentage(10));
    }

    private boolean differs(Write order, int field) {
        return !Objects.equals(
                order.values().get(field),
                data.document(Table.ORDERS, order.id()).values().get(field));
    }

    @Test
    void anUnsettledIdIsNeverDrawnAgain() {
        assertThat(new WriteMix(data, Share.ALL, random).draw(100_000).stream().map(Write::path))
                .doesNotHaveDuplicates();
    }

    @Test
    void generatorsWriteDifferentIds() {
        assertThat(settledWrites(new WriteMix(data, new Share(2, 3), random), 10))
                .allMatch(write -> write.id() % 3 == 2);
    }

    @Test
    void aLaterRunLeavesDeletedOrdersAlone() {
        var mix = new WriteMix(data, Share.ALL, random);
        IntStream.range(0, LOADED + 1_000).filter(id -> id % 2 == 0).forEach(id -> mix.recall(id, true));
        assertThat(settledWrites(mix, 10))
                .noneMatch(
                        write -> write.table() == Table.ORDERS && write.id() < LOADED + 1_000 && write.id() % 2 == 0);
    }

    @Test
    void ordersPastTwoBillionAreWrittenToo() {
        var mix = new WriteMix(new Dataset(Profile.FULL, 1), Share.ALL, random);
        assertThat(settledWrites(mix, 10)).anyMatch(write -> write.isDelete() && write.id() > Integer.MAX_VALUE);
    }

    private static List<Write> settledWrites(WriteMix mix, int bulks) {
        List<Write> all = new ArrayList<>();
        for (int i = 0; i < bulks; i++) {
            List<Write> bulk = mix.draw(1_000);
            bulk.forEach(write -> mix.settled(write, true));
            all.addAll(bulk);
        }
        return all;
    }
}
