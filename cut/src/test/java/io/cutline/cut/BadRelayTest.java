package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 6 for relays that a prompt answer, or a late one, says little about. The last node relays to a leader, and holds no replica. */
class BadRelayTest {
    private static final Duration PROMISED = Duration.ofSeconds(5);

    private CutWorld world;
    private Tree.Branch branch;
    private List<String> others;

    private void start(int nodes, int fanOut) {
        Tree tree = new Tree(fanOut);
        world = new CutWorld(
                1, CutWorld.Bug.NONE, new CutWorld.Shape(nodes, tree, new int[] {nodes - 4}, new int[] {3}));
        branch = tree.branches(world.nodes).getLast();
        others = world.nodes.subList(0, nodes - 1);
        world.keepWriting();
        world.sim.run(Duration.ofSeconds(3));
    }

    private List<String> allButTheAssembler() {
        return others.subList(1, others.size());
    }

    private void assertCutsGoOn(Duration thenAtMost) {
        assertThat(SlowNodeTest.oldestCut(world, others, Duration.ofSeconds(6))).isLessThan(PROMISED);
        assertThat(SlowNodeTest.oldestCut(world, others, Duration.ofSeconds(12)))
                .isLessThan(thenAtMost);
    }

    @ParameterizedTest
    @CsvSource({"18,16", "40,4"})
    void aRelayThatReachesOnlyTheAssemblerLosesItsBranch(int nodes, int fanOut) {
        start(nodes, fanOut);
        world.sim.network().isolate(branch.head(), allButTheAssembler());
        assertCutsGoOn(Duration.ofMillis(600));
    }

    /** Ways round to them all take 4 s to find here, and among 1,000 nodes longer than is promised. */
    @Test
    void soDoesOneThatReachesOneOfManyChildren() {
        start(256, 16);
        String child = branch.below().getFirst();
        world.sim
                .network()
                .isolate(
                        branch.head(),
                        allButTheAssembler().stream()
                                .filter(node -> !node.equals(child))
                                .toList());
        assertThat(SlowNodeTest.oldestCut(world, others, Duration.ofSeconds(5))).isLessThan(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400, 2000})
    void soDoesOneThatIsSlowToAllOthers(int millis) {
        start(18, 16);
        allButTheAssembler()
                .forEach(node -> world.sim.network().slowDown(branch.head(), node, Duration.ofMillis(millis)));
        assertCutsGoOn(Duration.ofMillis(600));
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "slow", "cut off"})
    void aDeputyTakesOverThoughTheWholeBranchIsFarFromTheAssembler(String fault) {
        start(31, 16);
        for (String far : world.nodes.subList(20, 31)) {
            world.sim.network().slowDown("n0", far, Duration.ofMillis(25));
            world.sim.network().slowDown(far, "n0", Duration.ofMillis(25));
        }
        assertCutsGoOn(Duration.ofMillis(700));
        switch (fault) {
            case "crash" -> world.node(branch.head()).crash();
            case "pause" -> world.node(branch.head()).pause();
            case "slow" -> world.sim.network().slowDown(branch.head(), Duration.ofSeconds(2));
            default -> world.sim.network().isolate(branch.head(), allButTheAssembler());
        }
        assertCutsGoOn(Duration.ofMillis(700));
    }

    @Test
    void aWriteIsVisibleOnlyOnceTheNodesThatARelayCannotReachHaveItsCut() {
        start(18, 16);
        String reader = branch.below().getFirst();
        world.sim.network().isolate(branch.head(), allButTheAssembler());
        world.sim.run(Duration.ofSeconds(2));
        // It is late, but by less than the relay and then the writer wait for it.
        world.node(reader).pause();
        world.sim.after(Duration.ofMillis(2500), world.node(reader)::resume);
        CompletableFuture<CutLease> needed = world.cuts("n0").acquire(world.wanted(true, "b"));
        CompletableFuture<Boolean> visible =
                world.cuts("n0").awaitVisible(world.wanted(false, "b").indices());
        world.sim.runUntil(visible::isDone, Duration.ofSeconds(6));
        assertThat(visible).isCompletedWithValue(true);
        CutLease seen = world.cuts(reader).acquire(world.wanted(false, "b")).resultNow();
        assertThat(seen.cut().id())
                .isGreaterThanOrEqualTo(needed.resultNow().cut().id());
    }
}
