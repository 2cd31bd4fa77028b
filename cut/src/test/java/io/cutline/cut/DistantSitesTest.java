package io.cutline.cut;

import static io.cutline.cut.SlowNodeTest.oldestCut;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts in a healthy cluster of two sites. The assembler and index a are at the near one, and index b is at the far one. */
class DistantSitesTest {
    private static final List<String> NEAR = List.of("n0", "n1", "n2");
    private static final List<String> FAR = List.of("n3", "n4", "n5");

    private final CutWorld world =
            new CutWorld(1, CutWorld.Bug.NONE, new CutWorld.Shape(6, Tree.DEFAULT, new int[] {0}, new int[] {3}));

    private void separateBy(Duration roundTrip) {
        world.keepWriting();
        separateIdleSitesBy(roundTrip);
    }

    private void separateIdleSitesBy(Duration roundTrip) {
        world.sim.run(Duration.ofSeconds(3));
        separate(world, NEAR, FAR, roundTrip);
    }

    private static void separate(CutWorld world, List<String> site, List<String> otherSite, Duration roundTrip) {
        for (String near : site) {
            for (String far : otherSite) {
                world.sim.network().slowDown(near, far, roundTrip.dividedBy(2));
                world.sim.network().slowDown(far, near, roundTrip.dividedBy(2));
            }
        }
        world.sim.run(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 350, 500, 1000})
    void cutsGoOnAndAWriteWaitsLittleMoreThanARoundTrip(int roundTripMillis) {
        separateBy(Duration.ofMillis(roundTripMillis));
        assertThat(oldestCut(world, world.nodes, Duration.ofSeconds(20)))
                .isLessThan(Duration.ofMillis(300 + 3 * roundTripMillis));
        assertThat(Duration.ofNanos(world.slowestWriteNanos)).isLessThan(Duration.ofMillis(250 + roundTripMillis));
        assertThat(world.takeovers).isZero();
    }

    @Test
    void aNewLeaderNeedNotFindOutAgainThatTheAssemblerIsFar() {
        separateBy(Duration.ofMillis(500));
        world.groups.getLast().log().elect("n3", "n4");
        world.groups.getLast().log().tellTerm("n3", "n5");
        assertThat(oldestCut(world, world.nodes, Duration.ofSeconds(10))).isLessThan(Duration.ofSeconds(4));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void cutsResumeInTimeWhenTheNextAssemblerIsAtTheOtherSite(long seed) {
        assertThat(oldestCutAsTheAssemblerChangesSite(seed, Duration.ofMillis(250)))
                .isLessThan(Duration.ofSeconds(5));
    }

    /** Promise 6 asks for 5 s at any distance. The election and the first cut take some ten round trips. */
    @Test
    void expectedToFailTheyDoSoAtHalfASecond() {
        assertThat(oldestCutAsTheAssemblerChangesSite(1, Duration.ofMillis(500)))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }

    /** Index a is beside n0, which dies, so its leader has needed no long hold. Index b is beside n2, which takes over. */
    private static Duration oldestCutAsTheAssemblerChangesSite(long seed, Duration roundTrip) {
        CutWorld world = new CutWorld(
                seed, CutWorld.Bug.NONE, new CutWorld.Shape(8, Tree.DEFAULT, new int[] {5}, new int[] {2}));
        world.keepWriting();
        separate(world, List.of("n0", "n1", "n5", "n6", "n7"), List.of("n2", "n3", "n4"), roundTrip);
        world.node("n0").crash();
        // The mean timeout, and a round trip each for the pre-vote, the vote and the term's first entry.
        Duration election = Duration.ofMillis(1200).plus(roundTrip.multipliedBy(3));
        world.sim.after(election, () -> world.metadata.elect("n2", "n1"));
        return oldestCut(world, SlowNodeTest.allBut(world, "n0"), Duration.ofSeconds(10));
    }

    @Test
    void writesAreQuickAgainOnceTheDelayEnds() {
        separateBy(Duration.ofMillis(500));
        world.sim.network().heal();
        world.sim.run(Duration.ofSeconds(3));
        world.slowestWriteNanos = 0;
        world.sim.run(Duration.ofSeconds(1));
        assertThat(Duration.ofNanos(world.slowestWriteNanos)).isLessThan(Duration.ofMillis(30));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void bothSitesCutsAreFreshAtHalfASecond(int jitterMillis) {
        world.sim.network().delayMessages(1, Duration.ofMillis(jitterMillis));
        separateBy(Duration.ofMillis(500));
        assertThat(oldestCut(world, world.nodes, Duration.ofSeconds(20))).isLessThan(Duration.ofMillis(1500));
    }

    /** A far leader is asked about a forecast of its clock, which a jump makes wrong. It was idle, so no long hold hides that. */
    @Test
    void noCutIsTornWhenAFarClockJumps() {
        separateIdleSitesBy(Duration.ofMillis(500));
        world.node("n5").clock().jump(Duration.ofSeconds(1));
        world.write(world.groups.getLast());
        world.sim.after(Duration.ofMillis(50), () -> world.write(world.groups.getFirst()));
        assertThat(oldestCut(world, world.nodes, Duration.ofSeconds(5))).isLessThan(Duration.ofSeconds(5));
    }

    /** Promise 4 asks for 1.5 s at any distance. Asking, publishing and dating take two round trips. */
    @Test
    void expectedToFailTheFarSitesCutsAreFreshAtASecond() {
        separateBy(Duration.ofSeconds(1));
        assertThat(oldestCut(world, NEAR, Duration.ofSeconds(5))).isLessThan(Duration.ofMillis(1500));
        assertThat(oldestCut(world, FAR, Duration.ofSeconds(5))).isGreaterThan(Duration.ofMillis(1500));
    }
}
