package io.cutline.cluster.meta;

import static io.cutline.cluster.meta.DelegatesWorld.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.meta.DelegatesWorld.Bug;
import io.cutline.core.knob.Tuning;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Leases and changes that pass through {@link Delegates}. */
class DelegatesSimulationTest {
    private static final int NODES = 12;
    private static final NodeTraits SMALL_WORKER = new NodeTraits(1, true, false);
    private static Tuning.Applied tuning;

    @TempDir
    Path folder;

    @BeforeAll
    static void useDelegatesAmongFew() {
        tuning = Tuning.apply(Tuning.of(Map.of("metadata.delegates_above", 6), _ -> false));
    }

    @AfterAll
    static void restore() {
        tuning.close();
    }

    private DelegatesWorld few(long seed, Bug bug) {
        return new DelegatesWorld(seed, NODES, NodeTraits.DEFAULT, bug, folder);
    }

    @Test
    void noLeaseOutlastsItsStateWhateverFails() {
        Seeds.run(10, 40, seed -> suffer(few(seed, Bug.NONE)));
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aDelegateThatDoesMoreThanCarryIsCaught(Bug bug) {
        assertThatThrownBy(() -> LongStream.range(0, 20).forEach(seed -> suffer(few(seed, bug))))
                .hasMessageFindingMatch("too old|never was");
    }

    private static void suffer(DelegatesWorld world) {
        for (int step = 0; step < 20; step++) {
            fault(world);
            world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
            for (int change = 0; change < 5; change++) {
                world.changeAndSpread(world.any(world.nodes));
                world.sim.run(Duration.ofMillis(world.sim.random().nextInt(300)));
            }
            world.sim.run(Duration.ofMillis(world.sim.random().nextInt(8000)));
        }
        world.heal();
        world.log.elect("n0", "n1");
        world.sim.run(Duration.ofSeconds(30));
        assertThat(world.nodes).allMatch(node -> world.client(node).holdsLease());
        assertThat(world.agreed().nodes().values()).allMatch(NodeInfo::up);
        assertThat(world.spread).isPositive();
    }

    private static void fault(DelegatesWorld world) {
        String name = world.any(world.nodes);
        SimNode node = world.process(name);
        var network = world.sim.network();
        switch (world.sim.random().nextInt(13)) {
            case 0, 1 -> {
                int winner = world.sim.random().nextInt(3);
                world.log.elect(VOTERS.get(winner), VOTERS.get((winner + 1) % 3));
            }
            case 2 -> node.pause();
            case 3 -> network.isolate(name, world.nodes);
            case 4 -> network.block(name, world.any(world.nodes));
            case 5 ->
                network.slowDown(name, Duration.ofMillis(world.sim.random().nextInt(1200)));
            case 6 -> world.process(world.any(world.nodes.subList(3, NODES))).crash();
            case 7 -> node.clock().jump(Duration.ofMillis(world.sim.random().nextInt(30_000)));
            case 8 -> {
                world.excused.add(node);
                node.pause();
                node.clock().runAt(0);
            }
            case 9 -> splitOffALeader(world);
            case 10 -> network.delayMessages(0.2, Duration.ofMillis(300));
            default -> world.heal();
        }
    }

    /** n0 may go on believing that it leads, and half of the others hear from no other. */
    private static void splitOffALeader(DelegatesWorld world) {
        world.heal();
        world.log.elect("n0", "n1");
        world.sim.run(Duration.ofSeconds(3));
        List<String> rest = world.nodes.subList(1, NODES / 2);
        world.sim.network().isolate("n0", rest);
        world.nodes
                .subList(NODES / 2, NODES)
                .forEach(away -> world.sim.network().isolate(away, rest));
        world.log.elect("n1", "n2");
    }

    @Test
    void aBadDelegateCostsNoOtherNodeItsLeaseOrItsPlace() {
        List<BiConsumer<DelegatesWorld, String>> faults = List.of(
                (world, node) -> world.process(node).crash(),
                (world, node) -> world.process(node).pause(),
                (world, node) -> world.sim.network().isolate(node, world.nodes),
                (world, node) -> world.sim.network().isolate(node, VOTERS),
                (world, node) -> world.sim
                        .network()
                        .slowDown(node, Duration.ofMillis(world.sim.random().nextInt(3000))));
        Seeds.run(10, 30, seed -> {
            DelegatesWorld world = few(seed, Bug.NONE);
            String delegate = world.delegatesOf("n5").stream()
                    .filter(node -> !node.equals("n5"))
                    .findFirst()
                    .orElseThrow();
            faults.get((int) (seed % faults.size())).accept(world, delegate);
            assertThat(world.sim.runUntil(
                            () -> world.nodes.stream()
                                    .filter(node -> !node.equals(delegate))
                                    .anyMatch(node -> !world.client(node).holdsLease()
                                            || !world.agreed().isUp(node)),
                            Duration.ofSeconds(70)))
                    .isFalse();
        });
    }

    @Test
    void aLeaderThatIsCutOffFromMostDelegatesCostsNoNodeItsLease() {
        Seeds.run(10, 30, seed -> {
            DelegatesWorld world = few(seed, Bug.NONE);
            world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
            world.sim.network().isolate("n0", world.nodes.subList(3, NODES - 1));
            assertThat(anyLosesItsLease(world, world.nodes)).isFalse();
        });
    }

    @Test
    void norDoesAFailover() {
        Seeds.run(10, 30, seed -> {
            DelegatesWorld world = few(seed, Bug.NONE);
            world.sim.run(Duration.ofMillis(world.sim.random().nextInt(1000)));
            world.sim.network().isolate("n0", world.nodes);
            world.sim.after(Duration.ofSeconds(3), () -> world.log.elect("n1", "n2"));
            assertThat(anyLosesItsLease(world, world.nodes.subList(1, NODES))).isFalse();
        });
    }

    private static boolean anyLosesItsLease(DelegatesWorld world, List<String> nodes) {
        return world.sim.runUntil(
                () -> !nodes.stream().allMatch(node -> world.client(node).holdsLease()), Duration.ofSeconds(70));
    }

    /** A bundle is answered whole. In the leader's queue for answers, each would wait for all, be sent again, and lengthen it. */
    @Test
    void pollsThatAreNotHeldWaitInNoQueue() {
        DelegatesWorld world = few(1, Bug.NONE);
        var poll = new MetadataCalls.Poll(
                world.client("n5").self(),
                MetadataCalls.Stamp.NONE,
                0,
                Set.of(),
                0,
                false,
                Optional.empty(),
                Optional.empty(),
                Set.of(),
                Map.of(),
                Set.of());
        List<CompletableFuture<MetadataCalls.Answer>> answers = Stream.generate(
                        () -> world.process("n5").call("n0", MetadataCalls.POLL, poll, Duration.ofSeconds(5)))
                .limit(1000)
                .toList();
        world.sim.run(MetadataLeader.TICK.multipliedBy(2));

        assertThat(answers).allMatch(CompletableFuture::isDone).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void aCrowdCallsTheLeaderThroughTenNodesOnceTheUpgradeIsFinished() {
        WireLevel.startProcessAt(8);
        try {
            DelegatesWorld world = new DelegatesWorld(1, 200, SMALL_WORKER, Bug.NONE, folder);
            assertThat(world.sim.runUntil(() -> world.agreed().nodes().size() == 200, Duration.ofMinutes(1)))
                    .isTrue();
            assertThat(world.sim.takeCallCounts()).doesNotContainKey(Bundles.ERRAND.name());

            WireLevel.ofProcess().raiseTo(WireLevel.NEWEST);
            world.sim.run(Duration.ofSeconds(10));
            long version = world.agreed().version();
            Map<String, Long> before = world.process("n0").callsByName();
            world.sim.run(Duration.ofSeconds(10));

            Map<String, Long> calls = world.process("n0").callsByName();
            calls.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
            long gaps = Duration.ofSeconds(10)
                    .dividedBy(MembershipTimeouts.of(world.agreed()).bundleGap());
            assertThat(calls.get("meta.bundle")).isBetween(10L, 10 * (gaps + 1));
            assertThat(calls.get("meta.poll") - calls.get("made meta.poll"))
                    .as("the other voters' polls")
                    .isLessThan(150);
            assertThat(world.agreed().version()).isEqualTo(version);
            assertThat(world.agreed().nodes().values()).hasSize(200).allMatch(NodeInfo::up);
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }
}
