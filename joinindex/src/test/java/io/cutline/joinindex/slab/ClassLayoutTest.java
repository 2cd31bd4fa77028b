package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.knob.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Rows that lie by the classes of their keys must give the pairs that plain loops do, whatever changes and whenever slabs are rewritten. */
class ClassLayoutTest {
    private static final int STEPS = 400;

    @TempDir
    Path root;

    static LongStream seeds() {
        return LongStream.range(0, System.getenv("CI") == null ? 16 : 64);
    }

    private static Tuning.Applied tuned(RandomGenerator random) {
        return Tuning.apply(Tuning.of(
                Map.of(
                        "slabs.most_rows_of_moved_key",
                        2 << random.nextInt(7),
                        "cells.least_rows_of_section",
                        1 << random.nextInt(5),
                        "tail_probe.rows_per_chain",
                        48 * random.nextInt(2),
                        "numbered_grades.most_changes",
                        4 << random.nextInt(12),
                        "homes.keys_per_copy",
                        1 << random.nextInt(6)),
                _ -> false));
    }

    private static ModelledSlabs anySlabs(RandomGenerator random) {
        return new ModelledSlabs(
                random, 4 << random.nextInt(8), 1 << random.nextInt(8), random.nextInt(1, 7), random.nextInt(1, 2000));
    }

    /** Writes, changes and joins also happen at each checkpoint of the upkeep, which may be given up there, and upkeep amid each join. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void joinsEqualPlainLoopsAtEveryStepOfTheUpkeep(long seed) throws IOException {
        RandomGenerator random = new SplittableRandom(seed);
        int answered = 0;
        try (Tuning.Applied _ = tuned(random);
                ModelledSlabs model = anySlabs(random)) {
            for (int step = 0; step < STEPS; step++) {
                int lot = random.nextInt(100);
                if (lot == 0) {
                    model.restart(Files.createTempDirectory(root, "saved"));
                } else if (lot == 1) {
                    model.replaceOrigin(random);
                } else if (lot == 2) {
                    model.origin.forgetLog();
                } else if (lot < 6) {
                    model.renumber(random);
                } else if (lot < 50) {
                    keepUp(model, random, () -> interrupt(model, random));
                }
                change(model, random);
                answered += model.check(random, () -> keepUp(model, random, () -> change(model, random))) ? 1 : 0;
            }
        }
        assertThat(answered).isGreaterThan(STEPS / 2);
    }

    private static void change(ModelledSlabs model, RandomGenerator random) {
        IntStream.range(0, random.nextInt(4)).forEach(_ -> model.write(random));
        IntStream.range(0, random.nextInt(random.nextInt(50) == 0 ? 100 : 3)).forEach(_ -> model.changeOrigin(random));
    }

    private static void interrupt(ModelledSlabs model, RandomGenerator random) {
        change(model, random);
        int lot = random.nextInt(40);
        if (lot == 0) {
            throw new CancellationException();
        }
        if (lot < 8) {
            model.check(random, () -> {});
        }
    }

    private static void keepUp(ModelledSlabs model, RandomGenerator random, Runnable checkpoint) {
        try {
            int lot = random.nextInt(5);
            if (lot < 2) {
                model.follow(checkpoint);
            } else if (lot == 2) {
                model.aid(checkpoint);
            } else {
                model.merge(random.nextInt(model.slabs.count()), random.nextInt(100), checkpoint);
            }
        } catch (CancellationException _) {
            // Whatever it had done must be whole.
        }
    }

    @Test
    void joinsAreRightBesideAWriterAChangingOriginAndRewrites() throws Exception {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(
                        Map.of("slabs.most_rows_of_moved_key", 16, "cells.least_rows_of_section", 4), _ -> false));
                ModelledSlabs model = new ModelledSlabs(new SplittableRandom(1), 400, 20, 4, 2000);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            model.aid(() -> {});
            AtomicInteger answered = new AtomicInteger();
            AtomicBoolean failed = new AtomicBoolean();
            // Each join lets a few writes and changes through, so that neither can run away.
            Semaphore writes = new Semaphore(0);
            Semaphore changes = new Semaphore(0);
            Consumer<RandomGenerator> join = random -> {
                writes.release(4);
                changes.release(4);
                answered.addAndGet(model.check(random, () -> {}) ? 1 : 0);
            };
            List<Consumer<RandomGenerator>> roles = List.of(
                    random -> ifPermitted(writes, () -> model.write(random)),
                    random -> ifPermitted(changes, () -> model.changeOrigin(random)),
                    random -> keepUp(model, random, () -> {}),
                    join,
                    join);
            List<Callable<Object>> loops = IntStream.range(0, roles.size())
                    .<Callable<Object>>mapToObj(role -> () -> {
                        RandomGenerator random = new SplittableRandom(role);
                        try {
                            while (!failed.get() && answered.get() < Integer.getInteger("joins", 1000)) {
                                roles.get(role).accept(random);
                            }
                        } catch (RuntimeException | Error e) {
                            failed.set(true);
                            throw e;
                        }
                        return role;
                    })
                    .toList();
            for (Future<Object> loop : threads.invokeAll(loops)) {
                loop.get();
            }
            assertThat(model.sectionsUsed).hasPositiveValue();
            assertThat(model.keysDecided).hasPositiveValue();
        }
    }

    private static void ifPermitted(Semaphore permits, Runnable work) {
        if (permits.tryAcquire()) {
            work.run();
        } else {
            LockSupport.parkNanos(50_000);
        }
    }

    @Test
    void upkeepSettlesAfterABurstAndLeavesAboutOneEntryForEachBlockOfSlots() {
        RandomGenerator random = new SplittableRandom(1);
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("slabs.few_worn_slots", 1), _ -> false));
                ModelledSlabs model = new ModelledSlabs(random, 20_000, 50, 8, 20_000)) {
            Runnable burst = () -> IntStream.range(0, 20_000)
                    .filter(id -> model.origin.classOf(id) != KeyClasses.NONE)
                    .forEach(id -> model.origin.set(id, random.nextInt(50)));
            for (int round = 0; round < 3; round++) {
                burst.run();
                model.follow(() -> {});
                assertThat(model.check(random, () -> {})).isTrue();

                assertThat(model.tidy()).isEqualTo(8);
                assertThat(model.tidy()).isZero();
                assertThat(model.check(random, () -> {})).isTrue();
                assertThat(model.entriesOfAll()).isLessThan(2 * 20_000 / Long.SIZE);
                assertThat(model.slabs.homes().isScatteredFor(model.order())).isFalse();
            }
        }
    }

    /** A sixtieth of the keys change each second, and nothing reads them. */
    @Test
    void aSmallOriginThatChangesFastHasItsSlabsRewrittenSeldom() {
        RandomGenerator random = new SplittableRandom(1);
        try (ModelledSlabs model = new ModelledSlabs(random, 12_000, 50, 8, 12_000)) {
            int rewrites = 0;
            for (int second = 0; second < 120; second++) {
                random.ints(200, 0, 12_000).forEach(id -> model.origin.set(id, random.nextInt(50)));
                model.slabs.endRound();
                rewrites += model.tidy();
            }

            assertThat(rewrites / 8).as("rewrites of each slab").isBetween(1, 4);
        }
    }

    /** Each turn must wait for the scans under way, which take longer the further it lags. */
    @Test
    void aBurstIsFoldedInInFewTurns() {
        RandomGenerator random = new SplittableRandom(1);
        try (ModelledSlabs model = new ModelledSlabs(random, 20_000, 50, 8, 20_000)) {
            IntStream.range(0, 500_000).forEach(change -> model.origin.set(change % 20_000, random.nextInt(50)));
            AtomicInteger turns = new AtomicInteger();
            model.follow(turns::incrementAndGet);

            assertThat(turns).hasValueLessThan(130);
            assertThat(model.slabs.homes().lagsBehind(model.order())).isFalse();
            assertThat(model.check(random, () -> {})).isTrue();
        }
    }

    @Test
    void keysStayListedByTheOldClassesUntilTheyAreByTheNew() {
        RandomGenerator random = new SplittableRandom(1);
        try (ModelledSlabs model = new ModelledSlabs(random, 2000, 50, 8, 2000)) {
            model.origin = new PlainClasses(model.origin.asOf(model.origin.position()), 50);
            AtomicInteger answered = new AtomicInteger();
            model.follow(() -> {
                assertThat(model.slabs.homes().listing()).isPresent();
                answered.addAndGet(model.check(random, () -> {}) ? 1 : 0);
            });

            assertThat(answered).hasValueGreaterThanOrEqualTo(16);
            assertThat(model.slabs.homes().listing().orElseThrow().classes).isSameAs(model.origin);
        }
    }

    @Test
    void aNewEditionInWhichSomeKeysHaveOtherClassesKeepsTheLayout() {
        RandomGenerator random = new SplittableRandom(1);
        try (Tuning.Applied _ = Tuning.apply(
                        Tuning.of(Map.of("slabs.few_worn_slots", 1, "slabs.many_worn_slots", 0), _ -> false));
                ModelledSlabs model = new ModelledSlabs(random, 20_000, 50, 8, 20_000)) {
            int entriesAtFirst = model.entriesOfAll();
            int[][] members = model.origin.asOf(model.origin.position());
            random.ints(2_000, 0, members.length).forEach(id -> members[id] = new int[] {random.nextInt(50)});
            model.origin = new PlainClasses(members, 50);
            assertThat(model.slabs.homes().suit(model.order())).isTrue();
            model.follow(() -> {});

            assertThat(model.slabs.homes().isScatteredFor(model.order())).isFalse();
            for (int round = 0; round < 2; round++) {
                IntStream.range(0, 20)
                        .forEach(_ -> assertThat(model.check(random, () -> {})).isTrue());
                model.tidy();
            }
            assertThat(model.entriesOfAll()).isLessThanOrEqualTo(entriesAtFirst);
        }
    }

    @Test
    void classesThatLieScatteredAreDeclinedAndAskForANewLayout() {
        RandomGenerator random = new SplittableRandom(1);
        try (ModelledSlabs model = new ModelledSlabs(random, 20_000, 50, 8, 20_000)) {
            model.origin = new PlainClasses(
                    IntStream.range(0, 20_000)
                            .mapToObj(id -> new int[] {id % 50})
                            .toArray(int[][]::new),
                    50);
            assertThat(model.slabs.homes().suit(model.order())).isFalse();
            model.follow(() -> {});

            assertThat(model.slabs.homes().listing()).isEmpty();
            assertThat(model.slabs.homes().lagsBehind(model.order())).isFalse();
            assertThat(model.slabs.homes().isScatteredFor(model.order())).isTrue();
        }
    }
}
