package io.cutline.exec.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyBatchOrderTest {
    private static final int FIRST = 2;
    private static final int BATCHES = 8;

    private enum Ending {
        DONE,
        OVERFLOWED,
        REACHED_LIMIT
    }

    /** A batch that counted and remained too would give its rows twice, and one that did neither would lose them. */
    @Test
    void inWhateverOrderBatchesEndEachCountsOrRemainsButNotBoth() {
        RandomGenerator random = new SplittableRandom(1);
        ShardBatch first =
                new ShardBatch(List.of(new Readers.Position(new ShardCursor(0, 9, FIRST, -1), null, 1, null)));
        for (int round = 0; round < 2000; round++) {
            List<ShardBatch> all = first.byKeyBatch(BATCHES);
            List<ShardBatch> begun = new ArrayList<>(all.subList(0, random.nextInt(1, all.size() + 1)));
            int odd = random.nextInt(FIRST, BATCHES + 2);
            Ending oddEnding = random.nextBoolean() ? Ending.OVERFLOWED : Ending.REACHED_LIMIT;
            Collections.shuffle(begun, random);

            KeyBatchOrder order = new KeyBatchOrder(first);
            List<Long> counted = new ArrayList<>();
            for (ShardBatch slice : begun) {
                order.add(slice.batch(), outcome(slice, slice.batch() == odd ? oddEnding : Ending.DONE)).stream()
                        .filter(outcome -> !outcome.overflowed())
                        .forEach(outcome -> counted.add(outcome.docsVisited()));
            }

            int notBegun = FIRST + begun.size();
            boolean limited = odd < notBegun && oddEnding == Ending.REACHED_LIMIT;
            int end = limited ? odd + 1 : Math.min(odd, notBegun);
            assertThat(counted).isEqualTo(LongStream.range(FIRST, end).boxed().toList());
            assertThat(order.rest().stream()
                            .map(shard -> shard.cursor().batch())
                            .toList())
                    .isEqualTo(limited || end == BATCHES ? List.of() : List.of(end));
        }
    }

    /** It is known by its count of visits, which is its batch. */
    private static ShardBatch.Outcome outcome(ShardBatch slice, Ending ending) {
        List<Readers.Position> rest = switch (ending) {
            case DONE ->
                slice.batch() + 1 == BATCHES
                        ? List.of()
                        : slice.byKeyBatch(BATCHES).get(1).shards();
            case OVERFLOWED -> slice.shards();
            case REACHED_LIMIT -> List.of();
        };
        return new ShardBatch.Outcome(List.of(), rest, slice.batch(), ending == Ending.OVERFLOWED);
    }
}
