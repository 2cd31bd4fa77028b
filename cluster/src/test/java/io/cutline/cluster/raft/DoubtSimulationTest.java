package io.cutline.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.raft.ModelRaft.Bug;
import io.cutline.cluster.raft.ModelRaft.Disk;
import io.cutline.cluster.raft.ModelRaft.Entry;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The doubtful-copy rule under crashes, old and empty disks, pauses, partitions and late messages. */
class DoubtSimulationTest {
    private static final int SEEDS = Integer.getInteger("cutline.seeds", 300);

    @Test
    void nothingCommittedIsLostAndTheGroupRecovers() {
        List<String> violations = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> new Story(seed, Bug.NONE).run())
                .flatMap(Optional::stream)
                .toList();
        assertThat(violations).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aPlantedBugIsCaught(Bug bug) {
        Optional<String> violation = LongStream.range(0, 1000)
                .mapToObj(seed -> new Story(seed, bug).run())
                .flatMap(Optional::stream)
                .filter(found -> !found.contains("recover"))
                .findFirst();
        System.out.println(bug + ": " + violation.orElse("not caught"));
        assertThat(violation).isPresent();
    }

    private static final class Story implements ModelRaft.Observer {
        private final long seed;
        private final Bug bug;
        private final Simulation sim;
        private final RandomGenerator random;
        private final List<String> names;
        private final Map<String, Disk> disks = new TreeMap<>();
        private final Map<String, Disk> backups = new TreeMap<>();
        private final Map<String, ModelRaft> copies = new TreeMap<>();
        private final Map<String, Integer> committedAtStart = new TreeMap<>();
        private final List<Entry> committed = new ArrayList<>();
        private final List<String> violations = new ArrayList<>();
        private final TreeSet<Long> ledTerms = new TreeSet<>();

        Story(long seed, Bug bug) {
            this.seed = seed;
            this.bug = bug;
            sim = new Simulation(seed);
            random = sim.random();
            names = List.of("a", "b", "c", "d", "e")
                    .subList(0, List.of(2, 3, 3, 3, 4, 5).get((int) (seed % 6)));
        }

        /** The first violation, if any. */
        Optional<String> run() {
            names.forEach(name -> disks.put(name, new Disk()));
            names.forEach(this::start);
            for (int step = 0; step < 120 && violations.isEmpty(); step++) {
                disturb(names.get(random.nextInt(names.size())));
                names.forEach(this::use);
                sim.run(Duration.ofMillis(random.nextBoolean() ? random.nextInt(150) : random.nextInt(2500)));
                names.forEach(this::checkVoice);
            }
            if (violations.isEmpty()) {
                recover();
            }
            return violations.stream()
                    .findFirst()
                    .map(what -> "seed %d, %d voters: %s".formatted(seed, names.size(), what));
        }

        private void disturb(String name) {
            switch (random.nextInt(20)) {
                case 0 -> node(name).crash();
                case 1 -> start(name);
                case 2, 3 -> backups.put(name, disks.get(name).copy());
                case 4, 5, 6 -> replaceDisk(name, backups.getOrDefault(name, new Disk()));
                case 7 -> replaceDisk(name, new Disk());
                case 8 -> names.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::start);
                case 9 -> node(name).pause();
                case 10 -> sim.network().isolate(name, names);
                case 11, 12 -> cutOneLink(name, names.get(random.nextInt(names.size())));
                case 13 -> sim.network().delayMessages(0.3, Duration.ofMillis(700));
                case 14, 15, 16 -> heal();
                case 17 -> deposeAndRollBack(name);
                default -> {}
            }
        }

        /** The others move on without the leader, and then one of them returns to it on an old disk. */
        private void deposeAndRollBack(String name) {
            backups.put(name, disks.get(name).copy());
            names.stream()
                    .filter(other -> copies.get(other).leads())
                    .forEach(leader -> sim.network().isolate(leader, names));
            sim.run(Duration.ofSeconds(3));
            sim.network().heal();
            names.stream()
                    .filter(other -> !other.equals(name))
                    .forEach(other -> cutOneLink(other, names.get(random.nextInt(names.size()))));
            replaceDisk(name, backups.get(name));
        }

        private void cutOneLink(String from, String to) {
            sim.network().block(from, to);
            if (random.nextBoolean()) {
                sim.network().block(to, from);
            }
        }

        /** Any number of disks may be lost, so long as one keeps what has been committed. */
        private void replaceDisk(String name, Disk older) {
            if (names.stream()
                    .anyMatch(other -> holds(other.equals(name) ? older : disks.get(other), committed.size()))) {
                disks.put(name, older);
                backups.remove(name);
                start(name);
            }
        }

        private boolean holds(Disk disk, int count) {
            return disk.log.size() >= count && disk.log.subList(0, count).equals(committed.subList(0, count));
        }

        private void checkVoice(String name) {
            check(
                    !copies.get(name).isTrusted() || holds(disks.get(name), committedAtStart.get(name)),
                    name + " is trusted, but lacks what was committed before it started");
        }

        private void use(String name) {
            ModelRaft copy = copies.get(name);
            if (node(name).isRunning() && copy.leads() && copy.isTrusted()) {
                copy.write(random.nextLong());
                long term = copy.term();
                boolean deposed = ledTerms.higher(term) != null;
                copy.confirmLeadership()
                        .thenAccept(confirmed -> check(
                                !(confirmed && deposed), "the deposed leader of term " + term + " was confirmed"));
            }
        }

        private void heal() {
            sim.network().heal();
            for (String name : names) {
                if (node(name).hasCrashed()) {
                    start(name);
                }
                node(name).resume();
            }
        }

        private void recover() {
            heal();
            boolean recovered = sim.runUntil(
                    () -> copies.values().stream().anyMatch(ModelRaft::leads)
                            && copies.values().stream()
                                    .allMatch(copy -> copy.isTrusted() && copy.appliedIndex() >= committed.size() - 1),
                    Duration.ofSeconds(60));
            check(recovered, "the group did not recover");
        }

        private void start(String name) {
            committedAtStart.put(name, committed.size());
            copies.put(name, new ModelRaft(sim.start(name), disks.get(name), names, random, bug, this));
        }

        private SimNode node(String name) {
            return sim.node(name).orElseThrow();
        }

        @Override
        public void elected(long term) {
            // Terms that every disk has forgotten may be used again.
            long remembered =
                    disks.values().stream().mapToLong(disk -> disk.term).max().orElseThrow();
            ledTerms.tailSet(remembered, false).clear();
            ledTerms.add(term);
        }

        @Override
        public void applied(int index, Entry entry) {
            if (index == committed.size()) {
                committed.add(entry);
            }
            check(committed.get(index).equals(entry), "the committed entry " + index + " was replaced");
        }

        private void check(boolean condition, String otherwise) {
            if (!condition) {
                violations.add(otherwise);
            }
        }
    }
}
