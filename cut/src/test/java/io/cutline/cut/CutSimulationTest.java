package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.CutIds;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimClock;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promises 2 to 4 under random faults. */
class CutSimulationTest {
    private static final Duration FAULTY = Duration.ofSeconds(12);
    private static final Duration RECOVERY = Duration.ofSeconds(5);
    private static final List<CutWorld.Shape> SHAPES = List.of(CutWorld.Shape.FLAT, CutWorld.Shape.DEEP);

    @Test
    void noCutIsTornOrBackwardsOrStalerThanItSays() {
        Seeds.run(
                2000,
                seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, CutWorld.Shape.FLAT).run())
                        .isEmpty());
    }

    @Test
    void norIsAnyThatCameThroughRelays() {
        Seeds.run(
                500,
                seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, CutWorld.Shape.DEEP).run())
                        .isEmpty());
    }

    @Test
    void norIsAnyWithOneBeatACut() {
        Seeds.run(
                40,
                100,
                seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, CutWorld.Shape.SMALL).run())
                        .isEmpty());
    }

    /** The same stories tear brackets that are worked out from clocks, which shows that they are hard enough. */
    @Test
    void norIsAnyWhateverTheClocksDo() {
        for (CutWorld.Shape shape : SHAPES) {
            Seeds.run(
                    100,
                    500,
                    seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, shape).runWithWildClocks())
                            .isEmpty());
        }
        long caught =
                caught(seed -> new Story(seed, CutWorld.Bug.NONE, CutWorld.Shape.FLAT, 8).runWithWildClocks(), "torn");
        System.out.println("Wild clocks tore " + caught + " of 100 seeds at wire level 8");
        assertThat(caught).isGreaterThanOrEqualTo(3);
    }

    @Test
    void norIsAnyBeforeOrAsTheUpgradeIsFinished() {
        for (CutWorld.Shape shape : List.of(CutWorld.Shape.FLAT, CutWorld.Shape.DEEP, CutWorld.Shape.SMALL)) {
            Seeds.run(
                    20,
                    100,
                    seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, shape, 8).runThroughAnUpgrade())
                            .isEmpty());
        }
    }

    @Test
    void norIsAnyWhileOnlyADeposedLeaderIsHeard() {
        for (CutWorld.Shape shape : SHAPES) {
            Seeds.run(
                    100,
                    500,
                    seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, shape).runWithHiddenLeader())
                            .isEmpty());
            long caught = caught(
                    seed -> new Story(seed, CutWorld.Bug.NO_LEADERSHIP_CHECK, shape).runWithHiddenLeader(), "torn");
            System.out.println(
                    "A hidden leader tore " + caught + " of 100 seeds on " + shape.nodes() + " nodes, unchecked");
            assertThat(caught).isGreaterThanOrEqualTo(80);
        }
    }

    @Test
    void norIsAnyWhileALeaderThatHasHandedOverVouches() {
        for (CutWorld.Shape shape : SHAPES) {
            Seeds.run(
                    30,
                    100,
                    seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, shape).runWithHandOvers())
                            .isEmpty());
        }
        assertThat(caught(
                        seed -> new Story(seed, CutWorld.Bug.NO_VACANCY_CHECK, CutWorld.Shape.FLAT).runWithHandOvers(),
                        "torn"))
                .isGreaterThanOrEqualTo(30);
    }

    /** A fresh cut then meets any id, which must not let an older one stand for a cut that another node has given. */
    @Test
    void afterALossOfMetadataNoCutIsOlderThanTheOneNamed() {
        for (CutWorld.Shape shape : SHAPES) {
            Seeds.run(
                    10,
                    40,
                    seed -> assertThat(new Story(seed, CutWorld.Bug.NONE, shape).runAfterALoss())
                            .isEmpty());
        }
    }

    /** The least counts are well under today's. They are there to show when the stories have gone blind. */
    @ParameterizedTest
    @CsvSource({
        "NO_REFUSAL_CHECK,torn,30",
        "NUMBERS_AT_OPENING,torn,20",
        "NO_LEADERSHIP_CHECK,torn,30",
        "NEWEST_READERS,torn,80",
        "LEDGER_FORGOTTEN,backwards,70"
    })
    void catchesAPlantedBug(CutWorld.Bug bug, String symptom, int least) {
        for (CutWorld.Shape shape : SHAPES) {
            long caught = caught(seed -> new Story(seed, bug, shape).run(), symptom);
            System.out.println(bug + " was caught by " + caught + " of 100 seeds on " + shape.nodes() + " nodes");
            assertThat(caught).isGreaterThanOrEqualTo(least);
        }
    }

    /** How many of 100 seeds show the symptom. */
    private static long caught(LongFunction<List<String>> story, String symptom) {
        return LongStream.range(0, 100)
                .parallel()
                .filter(seed -> story.apply(seed).stream().anyMatch(violation -> violation.startsWith(symptom)))
                .count();
    }

    /** One seed: writes and queries through a storm of faults, then calm, in which cuts must resume. */
    private static final class Story {
        private final CutWorld world;
        private final Simulation sim;
        private final CutJudge judge;
        private boolean clockFault;
        private boolean clocksGoBack;
        private boolean stormy = true;
        private long newestGiven;

        Story(long seed, CutWorld.Bug bug, CutWorld.Shape shape) {
            this(seed, bug, shape, WireLevel.NEWEST);
        }

        Story(long seed, CutWorld.Bug bug, CutWorld.Shape shape, int level) {
            world = new CutWorld(seed, bug, shape, level);
            sim = world.sim;
            judge = new CutJudge(world);
            clockFault = sim.random().nextBoolean();
        }

        List<String> run() {
            world.keepWriting();
            world.every(Duration.ofMillis(60), this::query);
            world.every(Duration.ofMillis(700), this::fault);
            world.every(Duration.ofMillis(900), () -> electAtRandom(world.pick(world.logs())));
            if (clockFault) {
                sim.after(upTo(FAULTY.minusSeconds(3)), this::upsetAClock);
            }
            sim.run(FAULTY);
            return recover();
        }

        /** Every clock stalls, races and jumps all the time, with faults that cancel among them. Leads are handed over too. */
        List<String> runWithWildClocks() {
            clockFault = true;
            clocksGoBack = sim.random().nextInt(4) == 0;
            world.gateTimersErr = sim.random().nextBoolean();
            world.every(upTo(Duration.ofMillis(200)).plusMillis(5), () -> {
                if (stormy) {
                    upsetWildly(world.node(world.pick(world.nodes)).clock());
                }
            });
            return runWithHandOvers();
        }

        private void upsetWildly(SimClock clock) {
            Duration amount =
                    upTo(world.pick(List.of(Duration.ofMillis(3), Duration.ofMillis(45), Duration.ofMillis(300))));
            switch (sim.random().nextInt(clocksGoBack ? 6 : 5)) {
                case 0 -> {
                    clock.runAt(world.pick(List.of(0.0, 0.2, 0.99, 5.0)));
                    sim.after(amount.multipliedBy(5), () -> clock.runAt(1));
                }
                case 1 -> clock.jump(amount);
                case 2, 3 -> {
                    clock.runAt(0);
                    sim.after(amount, () -> {
                        clock.runAt(1);
                        clock.jump(amount);
                    });
                }
                case 4 -> {
                    clock.jump(amount);
                    clock.runAt(0);
                    sim.after(amount, () -> clock.runAt(1));
                }
                default -> {
                    clock.jump(amount.negated());
                    sim.after(amount, () -> clock.jump(amount));
                }
            }
        }

        /** Each node gets the new build at a time of its own, and then hears of the new level at another. */
        List<String> runThroughAnUpgrade() {
            Duration finished = upTo(FAULTY.minusSeconds(2));
            for (String node : world.nodes) {
                sim.after(upTo(finished), () -> world.restartWithBuild(node, 9));
                sim.after(
                        finished.plus(upTo(Duration.ofSeconds(1))),
                        () -> world.levels.get(node).raiseTo(9));
            }
            return run();
        }

        List<String> runWithHandOvers() {
            world.every(Duration.ofMillis(700), () -> {
                ModelLog<?> log = world.pick(world.groups).log();
                String heir = world.pick(log.members());
                String leader = log.leader().orElseThrow();
                if (stormy
                        && !heir.equals(leader)
                        && world.node(leader).isRunning()
                        && world.node(heir).isRunning()) {
                    log.handOver(heir, upTo(Duration.ofMillis(1500)));
                }
            });
            return run();
        }

        List<String> runAfterALoss() {
            sim.run(Duration.ofSeconds(2));
            world.acceptMetadataLoss(1);
            List<String> older = new ArrayList<>();
            world.every(Duration.ofMillis(60), () -> queryForTheNewestGiven(older));
            older.addAll(run());
            assertThat(CutIds.blockOf(newestGiven)).isPositive();
            return older;
        }

        private void queryForTheNewestGiven(List<String> older) {
            String node = world.pick(world.nodes);
            Cuts.Wanted any = world.wanted(false, world.pick(List.of("a", "b")));
            long named = newestGiven;
            if (world.node(node).isRunning()) {
                world.cuts(node)
                        .acquire(new Cuts.Wanted(any.indices(), named, false, any.maxStaleness()))
                        .thenAccept(lease -> {
                            if (lease.cut().id() < named) {
                                older.add(node + " gave " + lease.cut().id() + " for " + named);
                            }
                            newestGiven = Math.max(newestGiven, lease.cut().id());
                            lease.close();
                        });
            }
        }

        /** A leader is replaced without hearing of it, by one that takes writes but reaches only its voter. */
        List<String> runWithHiddenLeader() {
            world.keepWriting();
            world.every(Duration.ofMillis(60), this::query);
            sim.run(Duration.ofSeconds(1).plus(upTo(Duration.ofSeconds(1))));
            ModelLog<?> log = world.groups.get(1).log();
            // Hiding a node that leads another group would only stop the cuts.
            List<String> followers = new ArrayList<>(log.members().subList(1, 3));
            followers.sort(Comparator.comparing(this::ledAtFirst));
            String successor = followers.getFirst();
            String voter = followers.getLast();
            world.nodes.stream()
                    .filter(node -> !node.equals(successor) && !node.equals(voter))
                    .forEach(node -> sim.network().block(successor, node));
            log.elect(successor, voter);
            sim.run(Duration.ofSeconds(2));
            return recover();
        }

        private boolean ledAtFirst(String node) {
            return world.logs().stream()
                    .anyMatch(log -> log.members().getFirst().equals(node));
        }

        private List<String> recover() {
            calm();
            sim.run(RECOVERY);
            List<CompletableFuture<CutLease>> after = world.nodes.stream()
                    .map(node -> world.cuts(node).acquire(world.wanted(false, "a", "b")))
                    .toList();
            List<String> violations = new ArrayList<>(judge.violations());
            if (!after.stream().allMatch(lease -> lease.isDone() && lease.join().ageMillis() < 1500)) {
                violations.add("stuck: some node has no fresh cut 5 s after the faults ended");
            }
            return violations;
        }

        private void query() {
            String node = world.pick(world.nodes);
            if (world.node(node).isRunning()) {
                boolean latest = sim.random().nextInt(4) == 0;
                long beganNanos = sim.nowNanos();
                world.cuts(node)
                        .acquire(world.wanted(
                                latest, world.pick(List.of("a", "b", "a b")).split(" ")))
                        .thenAccept(lease -> {
                            // A stalled clock understates an age. It cannot fool latest, which compares two readings,
                            // unless it goes back, as no kernel lets it.
                            long byAge = clockFault ? Long.MIN_VALUE : sim.nowNanos() - lease.ageMillis() * 1_000_200;
                            judge.saw(lease.cut(), latest && !clocksGoBack ? Math.max(beganNanos, byAge) : byAge);
                            lease.close();
                        });
            }
        }

        private void fault() {
            if (!stormy) {
                return;
            }
            String name = world.pick(world.nodes);
            SimNode node = world.node(name);
            switch (sim.random().nextInt(10)) {
                case 0 -> {
                    node.pause();
                    sim.after(upTo(Duration.ofSeconds(2)), node::resume);
                }
                case 1 -> {
                    node.crash();
                    sim.after(upTo(Duration.ofSeconds(1)), () -> restartIfDown(name));
                }
                case 2 -> sim.network().isolate(name, world.nodes);
                case 3 -> sim.network().block(name, world.pick(world.nodes));
                case 4 -> sim.network().loseMessages(sim.random().nextDouble(0.1));
                case 5 -> sim.network().delayMessages(sim.random().nextDouble(), upTo(Duration.ofMillis(60)));
                case 6 -> sim.network().slowDown(name, upTo(Duration.ofMillis(200)));
                default -> sim.network().heal();
            }
        }

        private void upsetAClock() {
            SimClock clock = world.node(world.pick(world.nodes)).clock();
            Duration amount =
                    upTo(world.pick(List.of(Duration.ofMillis(3), Duration.ofMillis(50), Duration.ofSeconds(2))));
            if (sim.random().nextBoolean()) {
                clock.jump(amount);
            } else {
                clock.runAt(0);
                sim.after(amount, () -> clock.runAt(1));
            }
        }

        /** Deposes healthy leaders too, as a one-way partition can. */
        private void electAtRandom(ModelLog<?> log) {
            List<String> running = new ArrayList<>(log.members().stream()
                    .filter(member -> world.node(member).isRunning())
                    .toList());
            if (stormy && running.size() >= 2) {
                String candidate = running.remove(sim.random().nextInt(running.size()));
                log.elect(candidate, world.pick(running));
            }
        }

        private void calm() {
            stormy = false;
            world.gateTimersErr = false;
            sim.network().heal();
            world.nodes.forEach(name -> world.node(name).resume());
            world.nodes.forEach(this::restartIfDown);
            for (ModelLog<?> log : world.logs()) {
                log.elect(log.members().get(0), log.members().get(1));
                log.elect(log.members().get(0), log.members().get(2));
            }
        }

        private void restartIfDown(String name) {
            if (world.node(name).hasCrashed()) {
                world.start(name);
            }
        }

        private Duration upTo(Duration most) {
            return Duration.ofNanos(sim.random().nextLong(most.toNanos()));
        }
    }
}
