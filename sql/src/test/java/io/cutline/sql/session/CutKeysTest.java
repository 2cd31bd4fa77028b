package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimClock;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import io.cutline.sql.session.KeeperLineage.KeeperSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on any node agree on a key's cut, in simulated time. */
class CutKeysTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e");
    private static final Duration WINDOW = Duration.ofSeconds(5);

    private static final class World {
        final Simulation simulation;
        final RandomGenerator random;
        final Map<String, CutKeys> keys = new HashMap<>();
        final Map<String, KeeperSet> seen = new HashMap<>();
        KeeperSet newestSet = new KeeperSet(1, NODES.subList(0, 3));
        List<String> keepers = newestSet.names();

        long newestCut;

        World(long seed) {
            this(seed, WINDOW);
        }

        /** @param age of the keepers. They can hand over once they have outlasted the longest window */
        World(long seed, Duration age) {
            simulation = new Simulation(seed);
            random = simulation.random();
            NODES.forEach(this::start);
            simulation.run(age.plusSeconds(1));
        }

        void start(String name) {
            SimNode node = simulation.start(name);
            seen.put(name, newestSet);
            keys.put(name, new CutKeys(node, node, () -> seen.get(name)));
            keys.get(name).keep(() -> CompletableFuture.completedFuture(newestCut));
        }

        /** Each node hears of it a little later, and may by then get a newer set. */
        void changeKeepers(List<String> names) {
            keepers = names;
            newestSet = new KeeperSet(newestSet.version() + 1, names);
            NODES.forEach(
                    name -> simulation.after(Duration.ofMillis(random.nextInt(300)), () -> seen.put(name, newestSet)));
        }

        SimNode node(String name) {
            return simulation.node(name).orElseThrow();
        }

        String anyOf(List<String> names) {
            return names.get(random.nextInt(names.size()));
        }

        /** Each statement proposes a cut of its own. */
        CompletableFuture<Long> ask(String name, long key) {
            return keys.get(name).agree("ana", key, WINDOW, ++newestCut, () -> newestCut);
        }

        long read(String name, long key) {
            CompletableFuture<Long> cut = ask(name, key);
            assertThat(simulation.runUntil(cut::isDone, Duration.ofSeconds(1))).isTrue();
            return cut.join();
        }

        void pass(int mostMillis) {
            simulation.run(Duration.ofMillis(random.nextInt(mostMillis)));
        }

        void doHarm() {
            String name = anyOf(NODES);
            switch (random.nextInt(7)) {
                case 0 -> start(name);
                case 1 -> node(name).pause();
                case 2 -> NODES.forEach(each -> node(each).resume());
                case 3 -> simulation.network().isolate(name, NODES);
                case 4 -> simulation.network().block(name, anyOf(NODES));
                case 5 -> simulation.network().heal();
                default ->
                    changeKeepers(List.of(NODES, NODES.subList(0, 3), NODES.subList(1, 4), NODES.subList(2, 5))
                            .get(random.nextInt(4)));
            }
        }
    }

    @Test
    void noNumberOfFaultsGivesAKeyTwoCutsInItsWindow() {
        List<Long> answered = new ArrayList<>();
        Seeds.run(2000, 2000, seed -> {
            World world = new World(seed);
            world.simulation.network().delayMessages(0.1, Duration.ofMillis(300));
            long endNanos = world.simulation.nowNanos() + WINDOW.toNanos() * 99 / 100;
            List<Long> cuts = new ArrayList<>();
            while (world.simulation.nowNanos() < endNanos) {
                world.ask(world.anyOf(NODES), 1).thenAccept(cut -> {
                    if (world.simulation.nowNanos() < endNanos) {
                        cuts.add(cut);
                    }
                });
                if (world.random.nextInt(4) == 0) {
                    world.doHarm();
                }
                world.pass(200);
            }
            assertThat(cuts.stream().distinct()).hasSizeLessThan(2);
            answered.addAll(cuts);
        });
        assertThat(answered).isNotEmpty();
    }

    @Test
    void noJumpOfTheKeepersClocksGivesAKeyTwoCutsInItsWindow() {
        Seeds.run(300, 300, seed -> {
            World world = new World(seed);
            world.simulation.network().delayMessages(0.2, Duration.ofMillis(100));
            long endNanos = world.simulation.nowNanos() + WINDOW.toNanos() * 99 / 100;
            List<Long> cuts = new ArrayList<>(List.of(world.read("d", 1)));
            while (world.simulation.nowNanos() < endNanos) {
                if (world.random.nextBoolean()) {
                    world.node(world.anyOf(world.keepers))
                            .clock()
                            .jump(Duration.ofSeconds(2 + world.random.nextInt(60)));
                }
                world.ask(world.anyOf(NODES), 1).thenAccept(cut -> {
                    if (world.simulation.nowNanos() < endNanos) {
                        cuts.add(cut);
                    }
                });
                world.pass(400);
            }
            assertThat(cuts).containsOnly(1L);
        });
    }

    @Test
    void aKeeperThatWakesNeitherRevivesItsCutNorHoldsUpTheNext() {
        World world = new World(1);
        world.read("d", 1);
        world.simulation.run(Duration.ofMillis(100));
        world.node("a").pause();
        world.simulation.run(Duration.ofMinutes(2));
        world.node("a").resume();

        assertThat(world.read("e", 1)).isEqualTo(2);
    }

    @Test
    void panelsThatRaceBesideOneLostKeeperAgreeAtOnce() {
        Seeds.run(200, 200, seed -> {
            World world = new World(seed);
            String lost = world.anyOf(world.keepers);
            switch (world.random.nextInt(4)) {
                case 0 -> world.node(lost).pause();
                case 1 -> world.node(lost).crash();
                case 2 -> world.start(lost);
                default -> {}
            }
            List<CompletableFuture<Long>> panels = NODES.stream()
                    .filter(name -> !name.equals(lost))
                    .map(name -> world.ask(name, 1))
                    .toList();
            world.simulation.run(Duration.ofMillis(500));
            assertThat(panels.stream().map(panel -> panel.getNow(-1L)).distinct())
                    .hasSize(1)
                    .doesNotContain(-1L);
        });
    }

    @Test
    void aProposalThatLayInASocketOpensNoWindow() {
        World world = new World(1);
        world.simulation.network().slowDown("d", "a", Duration.ofMillis(100));
        world.read("d", 1);
        world.simulation.run(Duration.ofMillis(150));
        world.node("a").pause();
        world.simulation.run(Duration.ofSeconds(20));
        world.node("a").resume();
        world.node("b").crash();
        world.simulation.run(Duration.ofMillis(100));

        assertThat(world.read("e", 1)).isEqualTo(2);
    }

    @Test
    void aNodeThatWakesWithAnOldCutDoesNotTakeAKeyBack() {
        World world = new World(1);
        long old = ++world.newestCut;
        long later = world.read("d", 1);
        world.simulation.run(WINDOW.multipliedBy(2));
        long newest = ++world.newestCut;

        CompletableFuture<Long> woken = world.keys.get("e").agree("ana", 1, WINDOW, old, () -> newest);
        world.simulation.run(Duration.ofSeconds(1));

        assertThat(woken).isCompletedWithValue(newest);
        assertThat(world.read("d", 1)).isEqualTo(newest).isGreaterThan(later);
    }

    @Test
    void aLoadThatMeetsTheEndAgreesThoughAKeeperDiesAndABusyKeyStillAdvances() {
        World world = new World(1);
        for (int panel = 0; panel < 30; panel++) {
            assertThat(world.read("d", 1)).isEqualTo(1);
            world.simulation.run(Duration.ofMillis(250));
            if (panel == 26) {
                world.node("a").crash();
            }
        }
        for (int panel = 0; panel < 32; panel++) {
            world.read("d", 1);
            world.simulation.run(Duration.ofMillis(250));
        }
        assertThat(world.read("e", 1)).isGreaterThan(30);
    }

    @Test
    void aStatementIsRefusedWhileMostKeepersAreAway() {
        World world = new World(1);
        world.read("d", 1);
        world.node("a").crash();
        world.node("b").pause();
        CompletableFuture<Long> cut = world.ask("c", 1);
        world.simulation.run(Duration.ofSeconds(15));

        assertThat(cut.exceptionNow()).hasMessageContaining("cutline.cut_key needs most of [a, b, c]");
    }

    /** Statements ask for a minute, with cuts of any age. Whatever one of them reads, no later one reads anything older. */
    @Test
    void noNumberOfFaultsTakesAKeyBackOrShortensAWindow() {
        Seeds.run(150, 150, seed -> {
            World world = new World(seed, CutKeys.LONGEST_WINDOW);
            world.simulation.network().delayMessages(0.1, Duration.ofMillis(300));
            Map<Long, Long> proposedNanos = new HashMap<>();
            List<Long> read = new ArrayList<>(List.of(0L));
            List<String> wrong = new ArrayList<>();
            for (int turn = 0; turn < 200; turn++) {
                long least = Collections.max(read);
                long own = Math.max(1, ++world.newestCut - world.random.nextLong(2) * world.random.nextLong(100));
                proposedNanos.put(world.newestCut, world.simulation.nowNanos());
                world.keys
                        .get(world.anyOf(NODES))
                        .agree("ana", 1, WINDOW, own, () -> world.newestCut)
                        .thenAccept(cut -> {
                            long last = Collections.max(read);
                            if (cut < least) {
                                wrong.add(cut + " after " + least);
                            } else if (last > 0
                                    && cut > last
                                    && world.simulation.nowNanos() - proposedNanos.get(last)
                                            < WINDOW.toNanos() * 99 / 100) {
                                wrong.add(cut + " in the window of " + last);
                            }
                            read.add(cut);
                        });
                if (world.random.nextInt(8) == 0) {
                    world.doHarm();
                } else if (world.random.nextInt(10) == 0) {
                    world.simulation.network().heal();
                    NODES.forEach(each -> world.node(each).resume());
                }
                world.pass(600);
            }
            assertThat(wrong).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyDoesNotGoBackIfOneKeeperRestartsAndAnotherHasMissedItsWindow(boolean isTheThirdLost) {
        World world = new World(1, CutKeys.LONGEST_WINDOW);
        long old = ++world.newestCut;
        world.simulation.network().isolate("c", NODES);
        long later = world.read("d", 1);
        world.simulation.run(Duration.ofSeconds(2));
        world.simulation.network().heal();
        world.start("a");
        world.simulation.run(Duration.ofSeconds(isTheThirdLost ? 0 : 1));
        world.node("b").crash();
        world.simulation.run(WINDOW.multipliedBy(2));
        long newest = ++world.newestCut;

        CompletableFuture<Long> woken = world.keys.get("e").agree("ana", 1, WINDOW, old, () -> newest);
        world.simulation.run(Duration.ofSeconds(1));

        assertThat(woken.join()).isGreaterThan(later);
    }

    @Test
    void whileOneKeepersClockIsRightOthersThatGainUpToItsOvertimeDoNotShortenAWindow() {
        Seeds.run(100, 100, seed -> {
            World world = new World(seed);
            long endNanos = world.simulation.nowNanos() + WINDOW.toNanos() * 99 / 100;
            List<Long> cuts = new ArrayList<>(List.of(world.read("d", 1)));
            while (world.simulation.nowNanos() < endNanos) {
                SimClock wild = world.node(world.anyOf(List.of("a", "b"))).clock();
                wild.runAt(1 + world.random.nextInt(2));
                wild.jump(Duration.ofMillis(world.random.nextInt(2) * 250L));
                world.ask(world.anyOf(NODES), 1).thenAccept(cut -> {
                    if (world.simulation.nowNanos() < endNanos) {
                        cuts.add(cut);
                    }
                });
                world.pass(1000);
            }
            assertThat(cuts).containsOnly(1L);
            world.simulation.run(WINDOW.multipliedBy(3));
            assertThat(world.read("d", 1)).isGreaterThan(1);
        });
    }

    @ParameterizedTest
    @CsvSource({"a, 5, 0.1", "c, 5, 0", "a, 25, 0.1", "b, 25, 0.5"})
    void oneKeepersSlowClockKeepsNoCutBeyondItsWindowsLife(String slow, int seconds, double rate) {
        World world = new World(1, CutKeys.LONGEST_WINDOW);
        Duration window = Duration.ofSeconds(seconds);
        world.node(slow).clock().runAt(rate);
        for (int turn = 0; turn < 400; turn++) {
            CompletableFuture<Long> cut =
                    world.keys.get("d").agree("ana", 1, window, ++world.newestCut, () -> world.newestCut);
            world.simulation.run(Duration.ofMillis(250));

            assertThat(cut).isCompleted();
            assertThat(Duration.ofMillis(250 * (world.newestCut - cut.join())))
                    .isLessThanOrEqualTo(CutKeyVotes.lifeOf(window));
        }
    }

    /** The keepers see just what they would beside one slow clock, which must not make a key's cut too old. */
    @Test
    void expectedToFailNorDoTwoThatGainMore() {
        World world = new World(1);
        world.read("d", 1);
        List.of("a", "b").forEach(keeper -> world.node(keeper).clock().runAt(5));
        world.simulation.run(Duration.ofSeconds(4));

        assertThat(world.read("d", 1)).isEqualTo(2);
    }

    /** With no right clock among them, the keepers see just what they would if more time had passed. */
    @Test
    void expectedToFailNorIfAllRunFastTogether() {
        World world = new World(1);
        world.read("d", 1);
        world.keepers.forEach(keeper -> world.node(keeper).clock().runAt(2));
        world.simulation.run(Duration.ofSeconds(3));

        assertThat(world.read("d", 1)).isEqualTo(2);
    }

    @Test
    void keysKeepTheirCutsAndNewOnesAreServedWhileAllKeepersAreReplacedOrRestartInTurn() {
        Seeds.run(20, 20, seed -> {
            World world = new World(seed, CutKeys.LONGEST_WINDOW);
            Duration longest = CutKeys.LONGEST_WINDOW;
            CompletableFuture<Long> first = world.keys.get("e").agree("ana", 0, longest, ++world.newestCut, () -> 0);
            List<Runnable> changes = List.of(
                    () -> {
                        world.node("a").crash();
                        world.changeKeepers(List.of("b", "c", "d"));
                    },
                    () -> world.changeKeepers(List.of("c", "d", "e")),
                    () -> world.start("c"),
                    () -> world.start("d"),
                    () -> world.start("e"));
            long key = 0;
            for (Runnable change : changes) {
                world.simulation.run(Duration.ofSeconds(1));
                change.run();
                List<CompletableFuture<Long>> cuts = LongStream.of(0, ++key)
                        .mapToObj(each -> world.keys
                                .get("b")
                                .agree("ana", each, longest, ++world.newestCut, () -> world.newestCut))
                        .toList();
                world.simulation.run(Duration.ofSeconds(3));

                assertThat(cuts).allSatisfy(cut -> assertThat(cut).isCompleted());
                assertThat(cuts.getFirst().join()).isEqualTo(first.join());
            }
        });
    }

    @Test
    void oneUsersKeysLeaveRoomForAnothers() {
        CutKeyVotes votes = new CutKeyVotes();
        var now = new SlowestClock.Time(0, 0, 0, 0);
        var vote = new CutKeyKeeper.Vote(1, WINDOW.toMillis(), 0);
        LongStream.range(0, CutKeyVotes.MOST_WINDOWS / 2).forEach(key -> votes.cast(key, 1, vote, now));

        assertThatThrownBy(() -> votes.cast(-1, 1, vote, now))
                .isInstanceOfSatisfying(
                        CutlineException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
        votes.cast(-2, 2, vote, now);
        assertThat(votes.use(-2, now)).contains(vote);

        long later = WINDOW.multipliedBy(2).toNanos();
        var then = new SlowestClock.Time(later, later, later, later);
        votes.dropClosed(then);
        votes.cast(-1, 1, vote, then);
        assertThat(votes.use(-1, then)).contains(vote);
    }
}
