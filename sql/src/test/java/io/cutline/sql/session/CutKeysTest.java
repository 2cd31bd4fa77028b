package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Statements on any node agree on a key's cut, in simulated time. */
class CutKeysTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e");
    private static final Duration WINDOW = Duration.ofSeconds(5);

    private static final class World {
        final Simulation simulation;
        final RandomGenerator random;
        final Map<String, CutKeys> keys = new HashMap<>();
        List<String> keepers = NODES.subList(0, 3);
        long newestCut;

        World(long seed) {
            simulation = new Simulation(seed);
            random = simulation.random();
            NODES.forEach(this::start);
            simulation.run(WINDOW.plusSeconds(1));
        }

        void start(String name) {
            SimNode node = simulation.start(name);
            keys.put(name, new CutKeys(node, node, () -> keepers));
            keys.get(name).keep();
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
                    keepers = List.of(NODES, NODES.subList(0, 3), NODES.subList(1, 4), NODES.subList(2, 5))
                            .get(random.nextInt(4));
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
}
