package io.cutline.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.NodeTraits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random histories of nodes and indices, with moves that end at random times. */
class PlacementPlannerTest {
    private static final int HISTORIES = Integer.getInteger("histories", 200);

    private final long seed = Long.getLong("seed", new Random().nextLong());

    @Test
    void aNewIndexIsEvenAndCoversEachShardOnce() {
        SplittableRandom random = new SplittableRandom(seed);
        for (int run = 0; run < 2000; run++) {
            int nodes = random.nextInt(1, random.nextBoolean() ? 10 : 200);
            IndexSettings settings =
                    new IndexSettings(random.nextInt(1, random.nextBoolean() ? 10 : 600), random.nextInt(4), 1);
            PlacementWorld world = new PlacementWorld(random, nodes);
            List<GroupInfo> groups = InitialPlacement.groups(world.state, settings, random);
            String story = "seed %d: %s on %d nodes".formatted(seed, settings, nodes);
            assertThat(groups.stream()
                            .flatMapToInt(group ->
                                    IntStream.range(0, group.shardCount()).map(i -> group.firstShard() + i))
                            .toArray())
                    .as(story)
                    .isEqualTo(IntStream.range(0, settings.shards()).toArray());
            assertThat(groups)
                    .as(story)
                    .allMatch(group -> group.shardCount() >= 1
                            && group.shardCount() <= 200
                            && Set.copyOf(group.planned()).size() == Math.min(nodes, settings.replicas() + 1)
                            && group.members().size() == Math.min(nodes, settings.voters()));
            assertThat(world.gap(NodeCounts.replicas(groups.stream())))
                    .as(story)
                    .isLessThanOrEqualTo(1);
            assertThat(world.gap(NodeCounts.leaders(groups.stream()))).as(story).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void aChosenNumberOfGroupsIsEvenAndLiesOnSetsThatHoldTheSameShards() {
        SplittableRandom random = new SplittableRandom(seed);
        for (int run = 0; run < 2000; run++) {
            int nodes = random.nextInt(3, random.nextBoolean() ? 10 : 100);
            int count = random.nextInt(1, random.nextBoolean() ? 10 : 481);
            PlacementWorld world = new PlacementWorld(random, nodes);
            List<GroupInfo> groups = InitialPlacement.groups(world.state, new IndexSettings(480, 2, 1, count), random);
            String story = "seed %d: %d groups on %d nodes".formatted(seed, count, nodes);
            assertThat(groups).as(story).hasSize(count);
            assertThat(world.gap(NodeCounts.replicas(groups.stream())))
                    .as(story)
                    .isLessThanOrEqualTo(1);
            assertThat(world.gap(NodeCounts.leaders(groups.stream()))).as(story).isLessThanOrEqualTo(1);
            assertThat(nodesOutsideSets(groups)).as(story).isLessThanOrEqualTo(nodes % 3 == 0 ? 0 : 3 + nodes % 3);
        }
    }

    /** The nodes that hold groups of more than one set of nodes. */
    private static long nodesOutsideSets(List<GroupInfo> groups) {
        NodeCounts sets = NodeCounts.of(groups.stream()
                .map(group -> Set.copyOf(group.members()))
                .distinct()
                .flatMap(Set::stream));
        return groups.stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .filter(node -> sets.get(node) > 1)
                .count();
    }

    @ParameterizedTest
    @CsvSource({
        "6, 4, 480, 6",
        "6, 1, 480, 6",
        "3, 8, 480, 3",
        "3, 8, 1000, 5",
        "6, 4, 4, 4",
        "30, 16, 30, 20",
        "30, 16, 480, 30",
        "6, 4, 64, 4",
        "6, 4, 200, 4",
        "6, 4, 201, 6",
        "5, 4, 8, 5",
        "64, 1, 480, 21",
        "64, 2, 480, 42",
        "64, 1, 8, 8",
        "12, 1, 480, 4",
        "12, 1, 1000, 8",
        "1000, 1, 480, 333"
    })
    void autoUsesEveryNodeButGivesNoneMoreGroupsThanItCanRun(int nodes, int cores, int shards, int groups) {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        IntStream.range(0, nodes).forEach(i -> world.put(node("n" + i, new NodeTraits(cores, true, true))));
        assertThat(InitialPlacement.groups(world.state, new IndexSettings(shards, 2, 1), world.random))
                .hasSize(groups);
    }

    @ParameterizedTest
    @CsvSource({"6, 480, 200, 2", "6, 480, 201, 6", "6, 20, 20, 4", "9, 480, 24, 3", "7, 480, 24, 7", "3, 480, 24, 3"})
    void besideEnoughGroupsAnIndexOfFewShardsGetsOneForEachWholeSet(
            int nodes, int otherShards, int shards, int groups) {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        IntStream.range(0, nodes).forEach(i -> world.put(node("n" + i, new NodeTraits(4, true, true))));
        world.createIndex(otherShards, 2);
        List<GroupInfo> placed = InitialPlacement.groups(world.state, new IndexSettings(shards, 2, 1), world.random);
        assertThat(placed).hasSize(groups);
        assertThat(placed.stream().flatMap(group -> group.planned().stream()).distinct())
                .hasSize(nodes);
    }

    private static NodeInfo node(String name, NodeTraits traits) {
        return new NodeInfo(name, "", "", "", "", true, false, traits);
    }

    @Test
    void aSetFormsAgainWhenItsLostNodeReturns() {
        for (long history = seed; history < seed + 50; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, 3 * random.nextInt(3, 12));
            List.of(480, 64).forEach(shards -> world.createIndex(shards, 2));
            world.calmDown();
            world.put(world.state.nodes().get("n1").asDown());
            world.gone.add("n1");
            world.settle();
            world.calmDown();
            for (IndexInfo index : world.state.indices().values()) {
                assertThat(nodesOutsideSets(index.groups()))
                        .as("seed %d", history)
                        .isZero();
            }
        }
    }

    @Test
    void nothingIsEvenedOutWhileManyNodesFallSilent() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 6);
        world.createIndex(20, 2);
        world.calmDown();
        world.addNode();
        var unrest = new PlacementPlanner.Conditions(
                Set.of(), Outages.NONE, Set.of(), true, Map.of(), Set.of(), Disks.SOUND);
        assertThat(PlacementPlanner.plan(world.state, unrest, world.destinations, world.random))
                .isEmpty();
        assertThat(world.plan()).isNotEmpty();
    }

    @Test
    void aNodeThatHoldsNoDataIsGivenNoneAndLosesWhatItHad() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 5);
        world.createIndex(20, 2);
        world.calmDown();
        world.put(node("n1", new NodeTraits(4, false, true)));
        world.createIndex(20, 2);
        world.settle();
        assertThat(world.state.dataGroups())
                .allMatch(group -> !group.isOn("n1") && group.members().size() == 3);
        assertThat(world.state.metadata().members()).contains("n1");
    }

    @Test
    void plansAreSafeAndComeToRestRepairedAndEven() {
        for (long history = seed; history < seed + HISTORIES; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, random.nextInt(1, 9));
            try {
                for (int step = 0; step < 60; step++) {
                    world.upset();
                    world.plan();
                    world.finishMoves(0.3);
                }
                world.calmDown();
                world.assertRepairedAndEven();
            } catch (AssertionError e) {
                throw new AssertionError("with -Dseed=" + history + " in " + world.state, e);
            }
        }
    }

    @Test
    void plansAreSafeAndComeToRestWhileTheNumberOfReplicasChanges() {
        for (long history = seed; history < seed + HISTORIES; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, random.nextInt(1, 12));
            try {
                for (int step = 0; step < 60; step++) {
                    world.upset();
                    world.state.indices().values().stream()
                            .filter(_ -> random.nextInt(8) == 0)
                            .forEach(index -> world.setReplicas(index, random.nextInt(7)));
                    world.plan();
                    world.finishMoves(0.3);
                }
                world.calmDown();
                world.assertRepairedAndEven();
            } catch (AssertionError e) {
                throw new AssertionError("with -Dseed=" + history + " in " + world.state, e);
            }
        }
    }

    @Test
    void aLearnerTakesALostVotersPlaceAndVotersGoBackToTheirZones() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        IntStream.range(0, 6).forEach(i -> world.put(new NodeInfo("n" + i, "", "", "", "z" + i / 2, true, false)));
        world.createIndex(12, 5);
        world.calmDown();
        for (String node : List.of("n0", "n1")) {
            world.put(world.state.nodes().get(node).asDown());
            world.gone.add(node);
        }
        world.settle();
        assertThat(world.state.dataGroups())
                .allMatch(group ->
                        group.members().stream().filter(world.state::isUp).count() == 3);
        world.calmDown();
        assertThat(world.state.dataGroups())
                .allMatch(group -> group.readers().size() == 6
                        && group.members().stream()
                                        .map(world.state::zoneOf)
                                        .distinct()
                                        .count()
                                == 3);
    }

    @Test
    void aNodeThatIsBrieflyDownKeepsItsReplicas() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 6);
        world.createIndex(480, 2);
        world.calmDown();
        world.put(world.state.nodes().get("n2").asDown());
        assertThat(world.plan()).as("seed %d", seed).isEmpty();
        world.gone.add("n2");
        assertThat(world.plan()).as("seed %d", seed).isNotEmpty();
    }

    @Test
    void theMetadataKeepsTheVotersThatAreUp() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 5);
        world.settle();
        List.of("n2", "n4")
                .forEach(node -> world.put(world.state.nodes().get(node).asDown()));
        assertThat(world.plan()).isEmpty();
        world.gone.add("n4");
        world.plan();
        assertThat(world.state.metadata().target()).containsExactlyInAnyOrder("n0", "n1", "n3");

        world.bringUp(world.state.nodes().get("n2"));
        world.put(world.state.nodes().get("n1").asDown());
        world.plan();
        assertThat(world.state.metadata().target()).containsExactlyInAnyOrder("n0", "n2", "n3");
    }

    @Test
    void aDrainedNodeLeavesTheMetadataOnceItHoldsNothingElse() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 3);
        world.createIndex(3, 2);
        world.settle();
        List.of("n1", "n2")
                .forEach(node -> world.put(world.state.nodes().get(node).withDraining(true)));
        world.settle();
        assertThat(world.state.metadata().members()).hasSize(3);

        world.state = world.state.withoutIndex("i0");
        world.plan();
        assertThat(world.state.metadata().target()).hasSize(2);
        world.settle();
        assertThat(world.state.metadata().members()).containsExactly("n0");
    }

    @Test
    void foundingVotersStayWhileTheyHaveYetToJoin() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 3);
        GroupInfo five = world.state.metadata().settledOn(List.of("n0", "n1", "n2", "n3", "n4"));
        world.state = world.state.withChanges(List.of(new GroupChange(world.state.metadata(), five)));
        assertThat(world.plan()).isEmpty();
    }

    @Test
    void onSixNodesEachNodeAndOnePartnerHoldAllOfEveryIndex() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 6);
        List.of(480, 64, 8).forEach(shards -> world.createIndex(shards, 2));
        world.calmDown();
        for (String node : world.state.nodes().keySet()) {
            assertThat(world.state.nodes().keySet())
                    .as("seed %d", seed)
                    .anyMatch(partner ->
                            world.state.dataGroups().allMatch(group -> group.isOn(node) || group.isOn(partner)));
        }
    }

    @Test
    void manyIndicesShareFewSetsOfNodesAndNeedNoMove() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 100);
        for (int index = 0; index < 40; index++) {
            world.createIndex(world.random.nextInt(1, 200), 2);
        }
        long laid = world.sets();
        world.calmDown();
        long rested = world.sets();
        world.put(world.state.nodes().get("n50").withDraining(true));
        world.calmDown();
        System.out.printf(
                "%d groups lie on %d sets, at rest on %d, after a drain on %d%n",
                world.state.dataGroups().count(), laid, rested, world.sets());
        assertThat(rested).as("seed %d", seed).isLessThanOrEqualTo(100);
    }

    @Test
    void replicasAndVotersSpreadOverZonesAndGoBackAfterAnOutage() {
        for (long history = seed; history < seed + 30; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, 0);
            int nodes = random.nextInt(6, 40);
            for (int i = 0; i < nodes; i++) {
                world.put(new NodeInfo("n" + i, "", "", "", "z" + (i < 6 ? i / 2 : random.nextInt(3)), true, false));
            }
            world.createIndex(random.nextInt(1, 500), 2);
            world.createIndex(random.nextInt(1, 20), 2);
            Predicate<GroupInfo> spread = group ->
                    group.members().stream().map(world.state::zoneOf).distinct().count() == 3;
            assertThat(world.state.dataGroups()).as("seed %d", history).allMatch(spread);
            world.calmDown();

            for (NodeInfo node : world.state.nodes().values()) {
                if (node.zone().equals("z1")) {
                    world.put(node.asDown());
                    world.gone.add(node.name());
                    world.longGone.add(node.name());
                }
            }
            world.settle();
            assertThat(world.state.groups())
                    .as("seed %d", history)
                    .allMatch(group -> group.members().size() >= 3
                            && group.members().stream().allMatch(world.state::isUp));
            world.calmDown();
            assertThat(world.state.groups()).as("seed %d", history).allMatch(spread);
        }
    }

    /** 48 nodes in three zones, at rest, with the large index in 96 groups. */
    private PlacementWorld harborline() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        world.growTo(48, 3);
        world.createIndex(new IndexSettings(480, 2, 1, 96));
        world.createIndex(new IndexSettings(64, 2, 1, 16));
        world.createIndex(new IndexSettings(8, 2, 1, 8));
        world.settle();
        assertWholeSets(world, 16);
        assertThat(world.copies).as("seed %d", seed).isZero();
        return world;
    }

    private void assertWholeSets(PlacementWorld world, int sets) {
        assertThat(world.sets()).as("sets, seed %d", seed).isEqualTo(sets);
        assertThat(nodesOutsideSets(world.state.dataGroups().toList())).isZero();
        world.assertRepairedAndEven();
    }

    @Test
    void nothingMovesWhileAZoneIsAwayOrWhenItReturns() {
        PlacementWorld world = harborline();
        world.inZone("z1").forEach(world::lose);
        world.settle();
        assertThat(world.state.metadata().members()).hasSize(5).allMatch(world.state::isUp);
        assertThat(new Shortages(world.state, Map.of()).describe())
                .anyMatch(line -> line.contains("zone [z1] is away"));
        world.calmDown();
        assertThat(world.copies).as("seed %d", seed).isZero();
        assertWholeSets(world, 16);
    }

    @Test
    void theSetsFormAgainAfterAZoneWasRebuiltOnTheOthers() {
        PlacementWorld world = harborline();
        world.inZone("z1").forEach(world::lose);
        world.longGone.addAll(world.gone);
        world.settle();
        assertThat(world.state.dataGroups())
                .allMatch(group -> group.members().stream().allMatch(world.state::isUp));
        world.calmDown();
        assertWholeSets(world, 16);
    }

    @ParameterizedTest
    @CsvSource({"51, 17", "60, 20", "96, 32"})
    void newNodesFormNewSetsAndAreTheOnlyOnesThatAreSentAnything(int nodes, int sets) {
        PlacementWorld world = harborline();
        world.growTo(nodes, 3);
        world.settle();
        assertWholeSets(world, sets);
        List<String> added = IntStream.range(48, nodes).mapToObj(i -> "n" + i).toList();
        assertThat(world.copies)
                .as("seed %d", seed)
                .isEqualTo(NodeCounts.replicas(world.state.dataGroups()).sum(added));
    }

    @Test
    void nodesThatJoinOneByOneWhileLeadersChangeAndIndicesAreMadeEndInWholeSets() {
        PlacementWorld world = harborline();
        for (int nodes = 49; nodes <= 60; nodes++) {
            world.growTo(nodes, 3);
            for (int step = world.random.nextInt(6); step > 0; step--) {
                world.plan();
                world.finishMoves(0.5);
                switch (world.random.nextInt(6)) {
                    case 0 -> world.destinations = new Destinations();
                    case 1 -> world.createIndex(world.random.nextInt(1, 30), 2);
                    default -> {}
                }
            }
        }
        world.settle();
        assertWholeSets(world, 20);
        int copies = world.copies;
        world.createIndex(480, 2);
        world.settle();
        assertThat(world.copies)
                .as("a new index lies on those sets, seed %d", seed)
                .isEqualTo(copies);
    }

    @Test
    void aLostNodeCostsOnlyItsOwnReplicasUntilAnotherTakesItsPlace() {
        PlacementWorld world = harborline();
        int held = NodeCounts.replicas(world.state.dataGroups()).get("n6");
        world.lose("n6");
        world.settle();
        assertThat(world.copies).as("seed %d", seed).isBetween(held, held + 2);
        world.growTo(49, 3);
        world.settle();
        assertWholeSets(world, 16);
    }

    @Test
    void aClusterThatAnEarlierBuildScatteredHeals() {
        PlacementWorld world = harborline();
        List<List<String>> zones =
                Stream.of("z0", "z1", "z2").map(world::inZone).toList();
        world.state = world.state.withChanges(world.state
                .dataGroups()
                .map(group -> new GroupChange(
                        group,
                        group.settledOn(zones.stream()
                                .map(zone -> zone.get(world.random.nextInt(zone.size())))
                                .toList())))
                .toList());
        world.settle();
        assertWholeSets(world, 16);
        assertThat(world.copies).as("seed %d", seed).isLessThanOrEqualTo(2 * 120);
    }

    @Test
    void duringAHoldASecondLossLosesNoReplicaAndADrainIsStillCarriedOut() {
        PlacementWorld world = harborline();
        world.inZone("z1").forEach(world::lose);
        world.lose("n0");
        world.settle();
        assertThat(world.copies)
                .as("its groups have no majority, seed %d", seed)
                .isZero();

        world.bringUp(world.state.nodes().get("n0"));
        for (String node : List.of("n0", "n4")) {
            world.put(world.state.nodes().get(node).withDraining(true));
            world.settle();
            assertThat(world.state.dataGroups()).as("seed %d", seed).noneMatch(group -> group.isOn(node));
            world.put(world.state.nodes().get(node).withDraining(false));
        }
        world.calmDown();
        assertWholeSets(world, 16);
    }

    @Test
    void aFourthZoneTakesTheReplicasOfOneThatIsAway() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        world.growTo(12, 4);
        world.createIndex(48, 2);
        world.settle();
        world.inZone("z1").forEach(world::lose);
        world.settle();
        assertThat(world.state.dataGroups())
                .as("seed %d", seed)
                .allMatch(group -> group.members().stream().allMatch(world.state::isUp)
                        && Zones.crowding(world.state, group.members()) == 0);
        world.calmDown();
        assertWholeSets(world, 4);
    }

    @Test
    void theLastNodesOfAZoneThatReturnsGetTheirTime() {
        PlacementWorld world = harborline();
        Outages.Watch watch = new Outages.Watch(Duration.ofNanos(60));
        List<String> zone = world.inZone("z1");
        zone.subList(0, 8).forEach(world::lose);
        assertThat(watch.look(world.state, Set.of(), 0).awayZones()).isEmpty();
        zone.forEach(world::lose);
        assertThat(watch.look(world.state, Set.of(), 100).awayZones()).containsExactly("z1");
        zone.subList(0, 12).forEach(node -> world.bringUp(world.state.nodes().get(node)));
        assertThat(watch.look(world.state, Set.of(), 160).awayZones()).containsExactly("z1");
        assertThat(watch.look(world.state, Set.of(), 161).awayZones()).isEmpty();
    }

    @Test
    void votersAreChosenAmongTheLargerNodes() {
        PlacementWorld world = new PlacementWorld(new SplittableRandom(seed), 0);
        IntStream.range(0, 200).forEach(i -> world.put(node("n" + i, new NodeTraits(i < 195 ? 1 : 8, true, true))));
        world.settle();
        assertThat(world.state.metadata().members()).containsExactlyInAnyOrder("n195", "n196", "n197", "n198", "n199");
    }

    /** Zones of any number and size, which come and go, with any number of replicas. */
    @Test
    void plansAmongZonesAreSafeAndANewLeaderFindsNothingToDo() {
        for (long history = seed; history < seed + HISTORIES / 4; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, 0);
            int zones = random.nextInt(1, 6);
            try {
                for (int step = 0; step < 40; step++) {
                    if (step == 0 || random.nextInt(3) == 0) {
                        for (int added = random.nextInt(1, 4); added > 0; added--) {
                            String name = "n" + world.state.nodes().size();
                            world.put(new NodeInfo(name, "", "", "", "z" + random.nextInt(zones), true, false));
                        }
                    }
                    switch (random.nextInt(20)) {
                        case 0 -> world.inZone("z" + random.nextInt(zones)).forEach(world::lose);
                        case 1 -> world.longGone.addAll(world.gone);
                        case 2 -> world.destinations = new Destinations();
                        case 3 -> world.createIndex(random.nextInt(1, 50), random.nextInt(6));
                        case 4 -> world.settle();
                        default -> world.upset();
                    }
                    world.plan();
                    world.finishMoves(0.5);
                }
                world.calmDown();
                world.assertRepaired();
                List<String> takers = InitialPlacement.dataTakers(world.state);
                assertThat(world.state.dataGroups())
                        .allMatch(group -> Zones.crowding(world.state, group.members())
                                == Zones.crowding(
                                        world.state,
                                        Zones.spreadOut(
                                                world.state,
                                                takers,
                                                group.members().size(),
                                                String::compareTo)));
                world.destinations = new Destinations();
                assertThat(world.plan()).isEmpty();
            } catch (AssertionError e) {
                throw new AssertionError("with -Dseed=" + history, e);
            }
        }
    }

    @Test
    void atRestTheSetsAreDisjointButForTheRemainder() {
        for (long history = seed; history < seed + HISTORIES / 4; history++) {
            SplittableRandom random = new SplittableRandom(history);
            PlacementWorld world = new PlacementWorld(random, 0);
            int zones = random.nextBoolean() ? 1 : 3;
            world.growTo(random.nextInt(3, 20), zones);
            int indices = random.nextBoolean() ? 1 : random.nextInt(2, 5);
            for (int index = 0; index < indices; index++) {
                world.createIndex(random.nextInt(1, 100), 2);
                world.settle();
                world.growTo(world.state.nodes().size() + random.nextInt(7), zones);
            }
            // To even out several indices, or unequal zones, a spare node may have to take replicas from further sets.
            if (zones > 1 || indices > 1) {
                world.growTo(Math.ceilDiv(world.state.nodes().size(), 3) * 3, zones);
            }
            world.settle();
            world.assertRepairedAndEven();
            assertThat(nodesOutsideSets(world.state.dataGroups().toList()))
                    .as("-Dseed=%d", history)
                    .isLessThanOrEqualTo(4L * (world.state.nodes().size() % 3));
        }
    }
}
