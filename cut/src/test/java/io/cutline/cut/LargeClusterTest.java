package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.NodeInfo;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cuts among many nodes: what they cost each node, and what a relay's failure costs. */
class LargeClusterTest {
    private static CutWorld world(int nodes, int groupsOfA, int groupsOfB, Tree tree) {
        CutWorld world = new CutWorld(
                1,
                CutWorld.Bug.NONE,
                new CutWorld.Shape(nodes, tree, spaced(groupsOfA, nodes), spaced(groupsOfB, nodes)));
        world.every(Duration.ofMillis(1), () -> world.write(world.pick(world.groups)));
        world.sim.run(Duration.ofSeconds(2));
        return world;
    }

    private static int[] spaced(int groups, int nodes) {
        return IntStream.range(0, groups).map(i -> i * (nodes - 2) / groups).toArray();
    }

    private static long oldestMillis(CutWorld world) {
        return world.nodes.stream()
                .filter(node -> world.node(node).isRunning())
                .mapToLong(node -> (long) world.cuts(node).ageMillis())
                .max()
                .orElseThrow();
    }

    @Test
    void amongAThousandNodesNoneMakesManyCallsOrHasManyPeers() {
        CutWorld world = world(1000, 480, 72, new Tree(Integer.getInteger("cutline.fanOut", Tree.DEFAULT.fanOut())));
        long[] before = calls(world);
        world.sim.run(Duration.ofSeconds(1));
        long[] calls = calls(world);
        Arrays.setAll(calls, node -> calls[node] - before[node]);
        Arrays.sort(calls);
        int peers = world.nodes.stream()
                .mapToInt(node -> world.node(node).peers().size())
                .max()
                .orElseThrow();
        System.out.printf(
                "calls a second: median %d, most %d; most peers %d; oldest cut %d ms%n",
                calls[500], calls[999], peers, oldestMillis(world));
        assertThat(calls[999]).isLessThan(600);
        assertThat(peers).isLessThan(16);
        assertThat(world.nodes)
                .allMatch(node ->
                        world.cuts(node).acquire(world.wanted(false, "a", "b")).isDone());
        assertThat(oldestMillis(world)).isLessThan(600);
    }

    @Test
    void aThirdOfTheNodesBeingDownDoesNotBurdenTheRest() {
        CutWorld world = world(216, 1, 1, new Tree(6));
        Map<String, NodeInfo> nodes = new TreeMap<>(world.state.nodes());
        for (String node : world.nodes.subList(3, 216)) {
            if (world.sim.random().nextInt(3) == 0) {
                world.node(node).crash();
                nodes.put(node, nodes.get(node).asDown());
            }
        }
        world.state = world.state.withNodes(nodes);
        world.sim.run(Duration.ofSeconds(2));
        assertThat(world.nodes).allMatch(node -> world.node(node).peers().size() < 20);
        assertThat(oldestMillis(world)).isLessThan(600);
    }

    private static long[] calls(CutWorld world) {
        return world.nodes.stream().mapToLong(node -> world.node(node).calls()).toArray();
    }

    /** The last nodes head the last branch at each level. Here they lead no group, so only the relaying is at stake. */
    @ParameterizedTest
    @CsvSource({"crash,1", "pause,1", "isolate,1", "slow,1", "crash,2"})
    void cutsGoRoundRelaysThatFail(String fault, int count) {
        CutWorld world = world(64, 20, 4, new Tree(4));
        for (String relay : world.nodes.reversed().subList(0, count)) {
            switch (fault) {
                case "crash" -> world.node(relay).crash();
                case "pause" -> world.node(relay).pause();
                case "isolate" -> world.sim.network().isolate(relay, world.nodes);
                default -> world.sim.network().slowDown(relay, Duration.ofMillis(200));
            }
        }
        List<String> others = world.nodes.subList(0, 64 - count);
        double oldest = 0;
        for (int step = 0; step < 100; step++) {
            world.sim.run(Duration.ofMillis(50));
            for (String node : others) {
                oldest = Math.max(oldest, world.cuts(node).ageMillis());
            }
        }
        System.out.printf("%s of %d relays: the oldest cut was %.0f ms%n", fault, count, oldest);
        assertThat(oldest).isLessThan(2500);
        assertThat(others).allMatch(node -> world.cuts(node).ageMillis() < 600);
    }

    @ParameterizedTest
    @CsvSource({"crash", "pause"})
    void aWriteIsVisibleOnlyOnceTheNodesBelowARelayThatHasJustFailedHaveItsCut(String fault) {
        CutWorld world = world(20, 2, 1, Tree.DEFAULT);
        Tree.Branch branch = Tree.DEFAULT.branches(world.nodes).getLast();
        String reader = branch.below().getFirst();
        String writer = world.nodes.get(1);
        if (fault.equals("crash")) {
            world.node(branch.head()).crash();
        } else {
            world.node(branch.head()).pause();
        }
        // It is late, but by less than a writer waits for a node.
        world.node(reader).pause();
        world.sim.after(Duration.ofMillis(fault.equals("crash") ? 1000 : 2500), world.node(reader)::resume);
        CompletableFuture<CutLease> needed = world.cuts(writer).acquire(world.wanted(true, "a"));
        CompletableFuture<Boolean> visible =
                world.cuts(writer).awaitVisible(world.wanted(false, "a").indices());
        world.sim.runUntil(visible::isDone, Duration.ofSeconds(6));
        assertThat(visible)
                .as("the relay is listed as up, and has confirmed nothing")
                .isCompletedWithValue(false);
        assertThat(world.cuts(reader)
                        .acquire(world.wanted(false, "a"))
                        .resultNow()
                        .cut()
                        .id())
                .isGreaterThanOrEqualTo(needed.resultNow().cut().id());
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aWriteIsVisibleOnlyIfANodeBelowASoundRelayConfirmsItsCut(boolean isPaused) {
        CutWorld world = world(40, 2, 1, Tree.DEFAULT);
        if (isPaused) {
            world.node(Tree.DEFAULT.branches(world.nodes).getLast().below().getLast())
                    .pause();
        }
        CompletableFuture<Boolean> visible = world.cuts(world.nodes.get(1))
                .awaitVisible(world.wanted(false, "a").indices());
        world.sim.runUntil(visible::isDone, Duration.ofSeconds(4));
        assertThat(visible).isCompletedWithValue(!isPaused);
    }

    @Test
    void aCutThatIsHeldLongIsLeasedEverywhereThoughARelayIsDown() {
        CutWorld world = world(60, 20, 4, new Tree(4));
        Map<String, ModelShard> replicas = new HashMap<>();
        for (String node : world.nodes) {
            ModelShard replica = new ModelShard(world, () -> 0);
            replicas.put(node, replica);
            world.shards.put(
                    node,
                    (index, _, number) -> Optional.of(replica.shard)
                            .filter(_ -> number == 0
                                    && index.equals(
                                            world.state.requireIndex("a").uuid())));
        }
        String holder = world.nodes.get(58);
        CutLease lease = world.cuts(holder).acquire(world.wanted(false, "a")).join();
        world.node(world.nodes.get(59)).crash();
        replicas.remove(world.nodes.get(59));
        long held = lease.cut().seqNos(world.state.requireIndex("a"))[0];
        // By then, no node keeps it for having had it on offer.
        world.sim.run(Duration.ofSeconds(KeptHistory.RECENT_STEPS + 2));
        assertThat(replicas.values()).hasSize(59).extracting(ModelShard::leased).containsOnly(held);
        assertThat(world.node(holder).peers()).hasSizeLessThan(16);

        lease.close();
        // It is passed on for 20 s at most, and then lapses.
        world.sim.run(Duration.ofSeconds(20 + KeptHistory.RECENT_STEPS));
        assertThat(replicas.values()).allMatch(replica -> replica.leased() > held);
    }
}
