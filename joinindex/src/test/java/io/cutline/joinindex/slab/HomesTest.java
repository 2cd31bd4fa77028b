package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.KeysByNumber;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A located set must have every number of its extent that spells a key, whatever is learnt while the keys are looked up. */
class HomesTest {
    private static final long WANTED = 7;
    private static final int KEYS = 60;

    private final KeyIds ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
    private final Homes homes = new Homes(1, 1);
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
        homes.place(first);
        AtomicBoolean happened = new AtomicBoolean();
        return homes.locate(() -> {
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
            homes.adopt(0, homes.plan(second, _ -> false));
        });

        assertThat(set.extent().name()).isEqualTo(second.name());
        assertThat(set.numbers()).containsExactly(0);
    }

    @Test
    void everyKeyKeepsItsNumbersThroughEpochsWhetherOrNotItsHomeHasBeenRewritten() {
        Homes three = new Homes(3, 1);
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 2000; step++) {
            int shard = step < 3 ? step : random.nextInt(3);
            var next = new LearntNumbers(new NumberingName(new UUID(1, 1), shard, "key", step, 0, 0));
            random.ints(random.nextInt(30), 0, KEYS).forEach(key -> learn(next, key));
            if (step < 3) {
                three.place(next);
                continue;
            }
            Slots old = three.slots(shard);
            Homes.Relayout relayout =
                    three.plan(next, slot -> three.of(old.id(slot)) == three.home(shard, slot) && random.nextBoolean());
            learn(next, random.nextInt(KEYS));
            learn(old.numbers, random.nextInt(KEYS));
            three.place(old.numbers);
            three.assign(ids.intern(random.nextInt(KEYS)));
            three.adopt(shard, relayout);

            int[] before = IntStream.range(0, ids.size()).map(three::of).toArray();
            assertEachKeyIsFound(three);
            if (random.nextBoolean()) {
                three.rewriteAdopted(() -> {});
                assertThat(IntStream.range(0, ids.size()).map(three::of).toArray())
                        .isEqualTo(before);
            }
        }
    }

    private void assertEachKeyIsFound(Homes all) {
        int[] every = IntStream.range(0, ids.size()).toArray();
        for (int id : every) {
            int home = all.of(id);
            assertThat(home == Homes.NONE || all.slots(all.slabOf(home)).id(all.slotOf(home)) == id)
                    .isTrue();
        }
        for (NumberSet set : all.locate(() -> every).orElseThrow()) {
            LearntNumbers numbers = all.layout().get(set.extent().name().shard());
            assertThat(set.codes())
                    .isEqualTo(
                            IntStream.range(0, numbers.count()).map(numbers::id).toArray());
        }
    }
}
