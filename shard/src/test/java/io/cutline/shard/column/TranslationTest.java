package io.cutline.shard.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TranslationTest {
    private static final UUID INDEX = new UUID(1, 1);
    private static final Column KEY = new Column("key", Type.TEXT);
    private static final int MINUTE = 60;

    private final ColumnCache here = new ColumnCache(MemoryPool.withLimits(Map.of(MemoryUse.COLUMNS, 64L << 20)));
    private final Dictionary origin = new Dictionary(new AtomicLong(1 << 30));

    @Test
    void aNumberMeansItsTextAndNoHashIsTrusted() {
        Dictionary own = here.of(INDEX, KEY);
        int collides = own.intern("Aa");
        int[] numbers = {origin.intern("BB"), Dictionary.NONE, origin.intern("é"), origin.intern("Aa")};
        Translation translation = own.translationFrom(origin.name());
        int[] codes = new int[numbers.length];

        assertThat(translation.translate(numbers, 0, numbers.length, codes)).isEqualTo(3);
        assertThat(translation.learn(origin.spell(new int[] {0}, 1, 10))).isTrue();

        assertThat(translation.translate(numbers, 0, numbers.length, codes)).isZero();
        assertThat(codes).containsExactly(own.intern("BB"), Dictionary.NONE, own.intern("é"), collides);
        assertThat(here.spell(origin.name(), new int[] {1}, 0, 0).orElseThrow().utf8())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("é");
        assertThat(here.spell(origin.name(), new int[] {3}, 0, 0)).isEmpty();
    }

    @Test
    void theKeysOfAnOriginThatStaysAreKeptThoughNoRowHereHasThem() {
        Dictionary own = here.of(INDEX, KEY);
        origin.mostInUse(10_000);
        for (int minute = 0; minute < 30; minute++) {
            learn(0, 10_000);
            pass(MINUTE);
        }

        assertThat(here.of(INDEX, KEY)).isSameAs(own);
    }

    @Test
    void aDictionaryStaysBoundedAsItsOriginsKeysComeAndGo() {
        origin.mostInUse(1000);
        int largest = 0;
        for (int minute = 0; minute < 60; minute++) {
            learn(1000 * minute, 1000);
            pass(MINUTE);
            largest = Math.max(largest, here.of(INDEX, KEY).size());
        }

        assertThat(largest).isBetween(1000, 7000);
    }

    @Test
    void whatADeadOriginLeftIsFreed() {
        origin.mostInUse(10_000);
        learn(0, 10_000);
        assertThat(here.bytes()).isPositive();

        pass(20 * MINUTE);

        assertThat(here.bytes()).isZero();
    }

    private void learn(int from, int count) {
        int[] numbers = IntStream.range(from, from + count)
                .map(key -> origin.intern("key" + key))
                .toArray();
        Translation translation = here.of(INDEX, KEY).translationFrom(origin.name());
        if (translation.translate(numbers, 0, count, new int[count]) > 0) {
            assertThat(translation.learn(origin.spell(numbers, 0, 0))).isTrue();
        }
    }

    private void pass(int seconds) {
        IntStream.range(0, seconds).forEach(_ -> here.advance());
    }
}
