package io.cutline.core.knob;

import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** How this process's {@link Knob}s stand, and which {@link Chance}s are forced. Only tests change it. Thread-safe. */
public final class Tuning {
    private static final Tuning USUAL = new Tuning(Knob::usual, _ -> false);
    private static final int[] ONCE_IN = {0, 3, 10, 40};

    private static volatile Tuning inForce = Optional.ofNullable(Long.getLong("tests.knob_seed"))
            .map(Tuning::seeded)
            .or(() -> Optional.ofNullable(System.getProperty("tests.knob")).map(Tuning::ofOne))
            .orElse(USUAL);

    private final ToIntFunction<Knob> values;
    private final Predicate<Chance> forced;

    /** Closing it brings back the tuning from before. */
    public interface Applied extends AutoCloseable {
        @Override
        void close();
    }

    private Tuning(ToIntFunction<Knob> values, Predicate<Chance> forced) {
        this.values = values;
        this.forced = forced;
    }

    /** @param values by name. Other knobs stand as usual */
    public static Tuning of(Map<String, Integer> values, Predicate<Chance> forced) {
        return new Tuning(knob -> values.getOrDefault(knob.name(), knob.usual()), forced);
    }

    /** @param setting as {@code name=value} */
    private static Tuning ofOne(String setting) {
        String[] parts = setting.split("=", 2);
        return of(Map.of(parts[0], Integer.parseInt(parts[1])), _ -> false);
    }

    /** Leaves a quarter of the knobs and chances alone, since one rare path can hide another. */
    public static Tuning seeded(long seed) {
        Random dice = new Random(seed);
        return new Tuning(knob -> drawn(knob, randomFor(knob.name(), seed)), chance -> {
            int onceIn = ONCE_IN[randomFor(chance.name(), seed).nextInt(ONCE_IN.length)];
            return onceIn > 0 && dice.nextInt(onceIn) == 0;
        });
    }

    /** By name, so that a new knob leaves what a seed does to the others as it was. */
    private static SplittableRandom randomFor(String name, long seed) {
        return new SplittableRandom(seed << Integer.SIZE ^ name.hashCode());
    }

    private static int drawn(Knob knob, SplittableRandom random) {
        return switch (random.nextInt(4)) {
            case 0 -> knob.usual();
            case 1 -> knob.least();
            default -> (int) Math.min(knob.usual(), knob.least() * random.nextLong(2, 9));
        };
    }

    /** For the whole process. */
    public static Applied apply(Tuning tuning) {
        Tuning before = inForce;
        inForce = tuning;
        return () -> inForce = before;
    }

    static Tuning inForce() {
        return inForce;
    }

    int valueOf(Knob knob) {
        return values.applyAsInt(knob);
    }

    boolean forces(Chance chance) {
        return forced.test(chance);
    }
}
