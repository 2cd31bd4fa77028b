package io.cutline.shard.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.Spelling;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A located set must have every number of its extent that spells a key, whatever is learnt while the keys are looked up. */
class HomesTest {
    private static final long WANTED = 7;

    private final KeyIds ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
    private final Homes homes = new Homes(1, 1);
    private final LearntNumbers first = epoch(1);

    private static LearntNumbers epoch(long number) {
        return new LearntNumbers(new NumberingName(new UUID(1, 1), 0, "key", number, 0, 0));
    }

    private void learn(LearntNumbers numbers, long key) {
        byte[] code = new byte[Long.BYTES];
        code[0] = (byte) key;
        numbers.add(new Spelling(numbers.name(), numbers.count(), new int[] {code.length}, code), ids);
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
}
