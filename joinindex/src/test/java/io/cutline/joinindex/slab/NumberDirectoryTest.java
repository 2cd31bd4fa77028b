package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A located set must have every number of its extent that spells a key, whatever is learnt while the keys are looked up. */
class NumberDirectoryTest {
    private static final long WANTED = 7;
    private static final int KEYS = 60;

    private final KeyIds ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
    private final NumberDirectory directory = new NumberDirectory(1);
    private final LearntNumbers first = epoch(1);

    private static LearntNumbers epoch(long number) {
        return new LearntNumbers(new NumberingName(new UUID(1, 1), 0, "key", number, 0, 0));
    }

    private void learn(LearntNumbers numbers, long key) {
        byte[] code = new byte[Long.BYTES];
        code[0] = (byte) key;
        numbers.add(new KeysByNumber(numbers.name(), numbers.count(), new int[] {code.length}, code), ids);
    }

    private NumberSet locate(Runnable afterLookUp) {
        learn(first, WANTED + 1);
        directory.follow(List.of(first), 0, () -> {});
        AtomicBoolean happened = new AtomicBoolean();
        return directory
                .locate(() -> {
                    int[] found = ids.find(Vector.of(Type.BIGINT, List.of(WANTED)));
                    if (!happened.getAndSet(true)) {
                        afterLookUp.run();
                    }
                    return found;
                })
                .orElseThrow()
                .getFirst();
    }

    @Test
    void aNumberThatIsLearntMeanwhileLiesBeyondTheExtent() {
        NumberSet set = locate(() -> learn(first, WANTED));

        assertThat(set.numbers()).isEmpty();
        assertThat(set.extent().count()).isEqualTo(1);
    }

    @Test
    void anEpochThatIsAdoptedMeanwhileIsSearchedAfresh() {
        LearntNumbers second = epoch(2);

        NumberSet set = locate(() -> {
            learn(second, WANTED);
            directory.follow(List.of(second), 0, () -> {});
        });

        assertThat(set.extent().name()).isEqualTo(second.name());
        assertThat(set.numbers()).containsExactly(0);
    }

    @Test
    void everyKeyKeepsItsNumbersAtEachStepOfAChangeOfEpoch() {
        NumberDirectory three = new NumberDirectory(3);
        Map<NumberingName, LearntNumbers> all = new HashMap<>();
        LearntNumbers[] followed = new LearntNumbers[3];
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 2000; step++) {
            int shard = step < 3 ? step : random.nextInt(3);
            var next = new LearntNumbers(new NumberingName(new UUID(1, 1), shard, "key", step, 0, 0));
            all.put(next.name(), next);
            random.ints(random.nextInt(30), 0, KEYS).forEach(key -> learn(next, key));
            LearntNumbers old = followed[shard];
            three.follow(List.of(next), 0, () -> {
                learn(next, random.nextInt(KEYS));
                if (old != null) {
                    learn(old, random.nextInt(KEYS));
                    assertEachKeyIsFound(three, all);
                }
            });
            followed[shard] = next;
            if (step >= 2) {
                assertThat(three.notFollowed(List.of(followed))).isEmpty();
                assertEachKeyIsFound(three, all);
            }
        }
    }

    private void assertEachKeyIsFound(NumberDirectory among, Map<NumberingName, LearntNumbers> epochs) {
        int[] every = IntStream.range(0, ids.size()).toArray();
        for (NumberSet set : among.locate(() -> every).orElseThrow()) {
            LearntNumbers numbers = epochs.get(set.extent().name());
            assertThat(set.codes())
                    .isEqualTo(
                            IntStream.range(0, numbers.count()).map(numbers::id).toArray());
        }
    }
}
