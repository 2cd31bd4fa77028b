package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.allBut;
import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.net.relay.Tree;
import io.cutline.simulation.SimClock;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What gates cost writes, and that they need no clock. The last node leads a group of index b, whose followers are in no other. */
class GatedCutsTest {
    private CutWorld world;
    private String last;

    private void start(int nodes, int fanOut, int level) {
        var shape = new CutWorld.Shape(nodes, new Tree(fanOut), new int[] {1, 2}, new int[] {nodes - 3});
        world = new CutWorld(1, CutWorld.Bug.NONE, shape, level);
        last = world.nodes.getLast();
        world.every(Duration.ofMillis(2), () -> world.write(world.pick(world.groups)));
        world.sim.run(Duration.ofSeconds(3));
    }

    /** Of the writes to index a in the period, through which cuts must stay fresh. */
    private Duration p99OfOtherWrites(Duration period, Duration mostAge) {
        long from = world.sim.nowNanos();
        assertThat(oldestCut(world, allBut(world, last), period)).isLessThan(mostAge);
        long[] took = world.groups.subList(0, 2).stream()
                .flatMap(group -> group.log().committed().stream())
                .filter(write -> write.sentNanos > from)
                .mapToLong(write -> Math.min(write.revealedNanos, world.sim.nowNanos()) - write.sentNanos)
                .sorted()
                .toArray();
        return Duration.ofNanos(took[took.length * 99 / 100]);
    }

    @ParameterizedTest
    @CsvSource({"8,16", "40,4"})
    void aWriteWaitsForNoMoreThanTheTreesRoundTrip(int nodes, int fanOut) {
        start(nodes, fanOut, 9);
        assertThat(p99OfOtherWrites(Duration.ofSeconds(5), Duration.ofMillis(400)))
                .isLessThan(Duration.ofMillis(5));
    }

    @ParameterizedTest
    @CsvSource({"8,16,50,67", "8,16,30,141", "8,16,200,813", "40,4,50,67", "40,4,30,141", "40,4,200,813"})
    void aLeaderThatKeepsStallingDoesNotHoldUpTheOthersWrites(
            int nodes, int fanOut, int stoppedMillis, int runningMillis) {
        start(nodes, fanOut, 9);
        stutter(world.node(last), Duration.ofMillis(stoppedMillis), Duration.ofMillis(runningMillis));
        world.sim.run(Duration.ofSeconds(2));
        assertThat(p99OfOtherWrites(Duration.ofSeconds(15), Duration.ofMillis(1000)))
                .isLessThan(Duration.ofMillis(11));
    }

    private void stutter(SimNode node, Duration stopped, Duration running) {
        node.pause();
        world.sim.after(stopped, node::resume);
        world.sim.after(stopped.plus(running), () -> stutter(node, stopped, running));
    }

    @Test
    void aLeaderThatFallsSilentCostsTheOthersOneGrace() {
        start(8, 16, 9);
        world.node(last).pause();
        world.slowestWriteNanos = 0;
        world.sim.run(Duration.ofMillis(300));
        assertThat(Duration.ofNanos(world.slowestWriteNanos)).isLessThan(Duration.ofMillis(20));
        world.slowestWriteNanos = 0;
        world.sim.run(Duration.ofSeconds(10));
        assertThat(Duration.ofNanos(world.slowestWriteNanos)).isLessThan(Duration.ofMillis(5));
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 80, 500})
    void aDistantSiteHoldsUpOnlyItsOwnWrites(int roundTripMillis) {
        start(8, 16, 9);
        for (String near : world.nodes.subList(0, 5)) {
            for (String far : world.nodes.subList(5, 8)) {
                world.sim.network().slowDown(near, far, Duration.ofMillis(roundTripMillis / 2));
                world.sim.network().slowDown(far, near, Duration.ofMillis(roundTripMillis / 2));
            }
        }
        world.sim.run(Duration.ofSeconds(5));
        world.slowestWriteNanos = 0;
        assertThat(p99OfOtherWrites(Duration.ofSeconds(5), Duration.ofMillis(1500)))
                .isLessThan(Duration.ofMillis(5));
        assertThat(Duration.ofNanos(world.slowestWriteNanos)).isLessThan(Duration.ofMillis(roundTripMillis + 10));
    }

    /** Promise 8. The assembler stops at each moment of a round, and so with the gates closed too. */
    @Test
    void aGateOpensByItselfWhenItsAssemblerStops() {
        List<Duration> slowest = IntStream.range(0, 10)
                .mapToObj(step -> {
                    start(8, 16, 9);
                    long calls = closes();
                    world.sim.runUntil(() -> closes() > calls, Duration.ofSeconds(1));
                    world.sim.run(Duration.ofNanos(step * 300_000L));
                    world.node("n0").pause();
                    world.sim.run(Duration.ofSeconds(1));
                    return Duration.ofNanos(world.slowestWriteNanos);
                })
                .toList();
        assertThat(slowest)
                .allMatch(took -> took.toMillis() < 210)
                .anyMatch(took -> took.toMillis() > 150)
                .anyMatch(took -> took.toMillis() < 10);
    }

    private long closes() {
        return world.node("n0").callsByName().get("made cut.close");
    }

    /** Probes before and after show a sound clock, so in a build of level 8 its bracket misses the instant. See journal/bugs/k16-clock-faults-that-cancel.md. */
    @Test
    void expectedToFailTwoFaultsOfAClockThatCancelTearNoCutBesideAnEarlierBuild() {
        start(8, 16, 8);
        assertThat(violationsWhileFaultsCancel()).anyMatch(violation -> violation.startsWith("torn"));
    }

    @Test
    void twoFaultsOfAClockThatCancelBetweenProbesTearNoCut() {
        start(8, 16, 9);
        assertThat(violationsWhileFaultsCancel()).isEmpty();
        assertThat(world.cuts("n0").ageMillis()).isLessThan(400);
    }

    private List<String> violationsWhileFaultsCancel() {
        SimClock clock = world.node(last).clock();
        CutJudge judge = new CutJudge(world);
        for (int fault = 0; fault < 200; fault++) {
            clock.runAt(0);
            world.sim.run(Duration.ofMillis(40));
            clock.runAt(1);
            clock.jump(Duration.ofMillis(40));
            world.sim.run(Duration.ofMillis(31));
            try (CutLease lease =
                    world.cuts("n0").acquire(world.wanted(false, "a", "b")).join()) {
                judge.saw(lease.cut(), Long.MIN_VALUE);
            }
        }
        return judge.violations();
    }

    @Test
    void cutsGoOnWhileALeadersClockStandsStill() {
        start(8, 16, 9);
        world.node(last).clock().runAt(0);
        assertThat(p99OfOtherWrites(Duration.ofSeconds(10), Duration.ofMillis(400)))
                .isLessThan(Duration.ofMillis(5));
    }

    /** All run this build, and level 8 is still in force. */
    private void startUnfinished(int nodes, int fanOut) {
        start(nodes, fanOut, 8);
        world.nodes.forEach(node -> world.restartWithBuild(node, 9));
        world.logs()
                .forEach(log -> log.elect(log.members().get(0), log.members().get(1)));
        world.sim.run(Duration.ofSeconds(3));
    }

    @Test
    void norDoTheyBeforeTheUpgradeIsFinished() {
        startUnfinished(8, 16);
        assertThat(violationsWhileFaultsCancel()).isEmpty();
    }

    /** Node n6, or n38, leads nothing. It is a leaf, below a relay if there is one. */
    @ParameterizedTest
    @CsvSource({"8,16", "40,4"})
    void cutsStayFreshAsANodeGoesBackAndForthAndOnlyMeanwhileAreWritesHeld(int nodes, int fanOut) {
        startUnfinished(nodes, fanOut);
        String wavering = world.nodes.get(nodes - 2);
        for (int build : new int[] {8, 9, 8, 9}) {
            world.restartWithBuild(wavering, build);
            assertThat(oldestCut(world, allBut(world, wavering), Duration.ofSeconds(2)))
                    .isLessThan(Duration.ofMillis(build == 8 ? 1000 : 800));
            Duration p99 = p99OfOtherWrites(Duration.ofSeconds(2), Duration.ofMillis(400));
            assertThat(p99)
                    .matches(
                            took -> build == 8 ? took.toMillis() >= 10 : took.toMillis() < 5,
                            "as build " + build + " has it");
        }
        world.levels.values().forEach(level -> level.raiseTo(9));
        assertThat(p99OfOtherWrites(Duration.ofSeconds(2), Duration.ofMillis(400)))
                .isLessThan(Duration.ofMillis(5));
    }

    @Test
    void anEarlierBuildThatHasStoppedKeepsNoGateFromUse() {
        startUnfinished(8, 16);
        world.restartWithBuild("n6", 8);
        world.sim.run(Duration.ofSeconds(2));
        world.node("n6").crash();
        world.sim.run(Duration.ofSeconds(5));

        assertThat(violationsWhileFaultsCancel()).isEmpty();
    }
}
