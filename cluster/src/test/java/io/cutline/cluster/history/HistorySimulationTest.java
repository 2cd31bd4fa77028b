package io.cutline.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.history.HistoryWorld.Disk;
import io.cutline.cluster.history.HistoryWorld.Node;
import io.cutline.metadata.IndexInfo;
import io.cutline.simulation.Seeds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random stories in a {@link HistoryWorld}, which checks each decision as it is made. */
class HistorySimulationTest {
    private static final int STEPS = 600;
    private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

    private enum Fault {
        CRASH,
        CLEAN_STOP,
        PARTITION,
        OLD_DISKS,
        EMPTY_DISK,
        OTHER_MACHINE,
        OVERRIDE
    }

    @Test
    void nothingIsDroppedUnlessAnOperatorSaysSo() {
        Set<String> seen = ConcurrentHashMap.newKeySet();
        Seeds.run(300, seed -> seen.addAll(new Story(seed, List.of(Fault.values())).run()));
        assertThat(seen)
                .containsExactlyInAnyOrder(
                        "gone back",
                        "override",
                        "joined by itself",
                        "stayed apart",
                        "start held back",
                        "copy held back",
                        "moved after a clean stop");
    }

    /** Rare stories: a node that an override reached takes writes on a fork (twice), and two copies of a disk reach one position. */
    @ParameterizedTest
    @ValueSource(longs = {2021, 43421, 41951})
    void norInTheseStories(long seed) {
        assertThat(new Story(seed, List.of(Fault.values())).run()).contains("override");
    }

    /** A start that is held back goes on once the nodes are back. */
    @Test
    void ordinaryFaultsNeedNoOperator() {
        Seeds.run(100, 500, seed -> {
            Story story = new Story(seed, List.of(Fault.CRASH, Fault.CLEAN_STOP, Fault.PARTITION));
            assertThat(story.run()).isSubsetOf("start held back");
            story.assertEveryIndexTakesWrites();
        });
    }

    private static final class Story {
        private record Machine(Node node, String address, Disk disk) {}

        private final HistoryWorld world;
        private final RandomGenerator random;
        private final List<Fault> faults;
        private final List<List<Disk>> snapshots = new ArrayList<>();
        private final List<Machine> switchedOff = new ArrayList<>();

        Story(long seed, List<Fault> faults) {
            world = new HistoryWorld(seed);
            random = world.random;
            // With all of them at once, few stories would get far.
            this.faults = Stream.generate(() -> pick(faults)).limit(6).toList();
            takeSnapshot();
        }

        Set<String> run() {
            for (int step = 0; step < STEPS; step++) {
                Node node = pick(world.nodes);
                switch (random.nextInt(20)) {
                    case 0, 1 -> strike(node);
                    case 2 -> heal();
                    case 3 -> takeSnapshot();
                    case 4, 5, 6 -> world.meet(node, pick(world.nodes), random.nextInt(8) == 0);
                    default -> world.poll(node).ifPresent(leader -> work(node, leader));
                }
                world.truth.checkSomePair(random);
            }
            return world.seen;
        }

        private void work(Node node, HistoryWorld.Leader leader) {
            String name = "i" + random.nextInt(6);
            world.createIndex(pick(world.nodes), leader, name);
            IndexInfo index = leader.state.requireIndex(name);
            int choice = random.nextInt(20);
            if (choice == 0 && faults.contains(Fault.OVERRIDE)) {
                world.acceptDataLoss(node, leader, index);
            } else if (choice < 6) {
                world.move(node, leader, index, pick(world.nodes));
            } else {
                world.write(node, leader, index);
            }
        }

        private void strike(Node node) {
            switch (pick(faults)) {
                case CRASH -> node.running = false;
                case CLEAN_STOP -> world.poll(node).ifPresent(leader -> world.stopCleanly(node, leader));
                case PARTITION -> split();
                case OLD_DISKS -> {
                    List<Disk> snapshot = pick(snapshots);
                    world.nodes.stream()
                            .filter(_ -> random.nextBoolean())
                            .forEach(struck -> setBack(struck, diskOf(struck, snapshot)));
                }
                case EMPTY_DISK -> setBack(node, new Disk(pick(world.nodes).disk.roster));
                case OTHER_MACHINE -> replace(node);
                case OVERRIDE -> {
                    split();
                    world.deposeLeaders();
                    world.acceptMetadataLoss(node, NOW.minusSeconds(random.nextInt(3)), random.nextInt(8) == 0);
                }
            }
            world.deposeLeaders();
        }

        private static void setBack(Node node, Disk disk) {
            node.disk = disk;
            node.wasSetBack = true;
        }

        /** Its name goes to a machine that had it before, or to a new one with a copy of its disk, of any age. */
        private void replace(Node node) {
            takeSnapshot();
            List<Disk> snapshot = random.nextBoolean() ? snapshots.getLast() : pick(snapshots);
            Machine next = switchedOff.stream()
                    .filter(machine -> machine.node().equals(node) && random.nextBoolean())
                    .findFirst()
                    .orElse(new Machine(node, "host" + snapshots.size(), diskOf(node, snapshot)));
            switchedOff.remove(next);
            switchedOff.addFirst(new Machine(node, node.address, node.disk));
            node.address = next.address();
            node.disk = next.disk();
        }

        private Disk diskOf(Node node, List<Disk> snapshot) {
            return snapshot.get(world.nodes.indexOf(node)).copy();
        }

        private void takeSnapshot() {
            snapshots.add(world.nodes.stream().map(node -> node.disk.copy()).toList());
        }

        private void split() {
            world.nodes.forEach(node -> node.side = random.nextInt(2));
        }

        private void heal() {
            for (Node node : world.nodes) {
                node.running = true;
                node.side = 0;
            }
        }

        void assertEveryIndexTakesWrites() {
            heal();
            world.nodes.forEach(world::poll);
            HistoryWorld.Leader leader = world.poll(world.nodes.getFirst()).orElseThrow();
            assertThat(leader.state.indices().values())
                    .allMatch(index -> world.nodes.stream().anyMatch(node -> world.write(node, leader, index)));
        }

        private <T> T pick(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }
}
