package io.cutline.acceptance.sql;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seeded choices. */
final class Dice {
    /** The seeds to run: {@code -Dcutline.sql.seed} is the first, and {@code -Dcutline.sql.seeds} their number. */
    static LongStream seeds() {
        long first = Long.getLong("cutline.sql.seed", 1);
        return LongStream.range(first, first + Long.getLong("cutline.sql.seeds", 1));
    }

    private final SplittableRandom random;

    Dice(long seed) {
        this.random = new SplittableRandom(seed);
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    boolean percent(int chance) {
        return below(100) < chance;
    }

    <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    String pick(String... choices) {
        return pick(List.of(choices));
    }

    /** From one to {@code most} results. */
    <T> List<T> several(int most, Supplier<T> make) {
        return Stream.generate(make).limit(1 + below(most)).toList();
    }
}
