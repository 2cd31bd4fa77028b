package io.cutline.raft;

import io.cutline.raft.ModelCalls.Entry;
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
import java.util.stream.IntStream;

/** One seed of the recovering-replica simulation, in a group whose voters stay the same. */
class RecoveryStory implements ModelRaft.Owner {
    static final List<String> NODES = List.of("a", "b", "c", "d", "e");

    private final Bug bug;
    final Simulation sim;
    final RandomGenerator random;
    /** The nodes that have a replica. */
    final List<String> names;

    List<String> members;
    List<String> target;
    List<String> abandoned = List.of();
    final List<String> learners = new ArrayList<>();
    final Map<String, Disk> disks = new TreeMap<>();
    final Map<String, Disk> backups = new TreeMap<>();
    final Map<String, ModelRaft> replicas = new TreeMap<>();
    private final Map<String, Integer> committedAtStart = new TreeMap<>();
    final List<Entry> committed = new ArrayList<>();
    final List<String> violations = new ArrayList<>();
    private final TreeSet<Long> ledTerms = new TreeSet<>();

    RecoveryStory(long seed, Bug bug, int voters) {
        this.bug = bug;
        sim = new Simulation(seed);
        random = sim.random();
        members = NODES.subList(0, voters);
        target = members;
        names = new ArrayList<>(members);
    }

    /** Adds so many learners from the start. */
    RecoveryStory withLearners(int count) {
        learners.addAll(NODES.subList(members.size(), members.size() + count));
        names.addAll(learners);
        return this;
    }

    /** The first violation, if any. */
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        names.forEach(this::start);
        for (int step = 0; step < 120 && violations.isEmpty(); step++) {
            disturb(anyNode());
            names.forEach(this::use);
            sim.run(Duration.ofMillis(random.nextBoolean() ? random.nextInt(150) : random.nextInt(2500)));
            names.forEach(this::checkVoice);
        }
        if (violations.isEmpty()) {
            recover();
        }
        return violations.stream().findFirst();
    }

    void disturb(String name) {
        switch (random.nextInt(20)) {
            case 0 -> node(name).crash();
            case 1 -> start(name);
            case 2, 3 -> backUp(name);
            case 4, 5, 6 -> replaceDisk(name, backups.getOrDefault(name, new Disk()));
            case 7 -> replaceDisk(name, new Disk());
            case 8 -> names.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::start);
            case 9 -> node(name).pause();
            case 10 -> sim.network().isolate(name, names);
            case 11, 12 -> cutOneLink(name, anyNode());
            case 13 -> sim.network().delayMessages(0.3, Duration.ofMillis(700));
            case 14, 15, 16 -> heal();
            case 17 -> deposeAndRollBack(name);
            default -> {}
        }
    }

    /** The others move on without the leader, and then one of them returns to it on an old disk. */
    private void deposeAndRollBack(String name) {
        backUp(name);
        names.stream()
                .filter(other -> replicas.get(other).leads())
                .forEach(leader -> sim.network().isolate(leader, names));
        sim.run(Duration.ofSeconds(3));
        sim.network().heal();
        names.stream().filter(other -> !other.equals(name)).forEach(other -> cutOneLink(other, anyNode()));
        replaceDisk(name, backups.get(name));
    }

    void cutOneLink(String from, String to) {
        sim.network().block(from, to);
        if (random.nextBoolean()) {
            sim.network().block(to, from);
        }
    }

    void backUp(String name) {
        backups.put(name, disks.get(name).duplicate());
    }

    /** Any number of disks may be lost, so long as one voter keeps what has been committed. */
    boolean mayReplace(String name, Disk older) {
        return members.stream()
                .anyMatch(other -> holds(other.equals(name) ? older : disks.get(other), committed.size()));
    }

    void replaceDisk(String name, Disk older) {
        if (mayReplace(name, older)) {
            disks.put(name, older);
            backups.remove(name);
            start(name);
        }
    }

    private boolean holds(Disk disk, int count) {
        return disk.log.size() >= count
                && IntStream.range(0, count)
                        .allMatch(index -> disk.log.get(index).isSameAs(committed.get(index)));
    }

    private void checkVoice(String name) {
        check(
                !replicas.get(name).isTrusted() || holds(disks.get(name), committedAtStart.get(name)),
                name + " is trusted, but lacks what was committed before it started");
    }

    void use(String name) {
        ModelRaft replica = replicas.get(name);
        if (node(name).isRunning() && replica.leads() && replica.isTrusted()) {
            replica.write(random.nextLong());
            long term = replica.term();
            boolean deposed = ledTerms.higher(term) != null;
            replica.confirmLeadership()
                    .thenAccept(confirmed ->
                            check(!(confirmed && deposed), "the deposed leader of term " + term + " was confirmed"));
        }
    }

    void heal() {
        sim.network().heal();
        for (String name : names) {
            if (node(name).hasCrashed()) {
                start(name);
            }
            node(name).resume();
        }
    }

    void recover() {
        heal();
        recoverWithoutLearners();
        heal();
        boolean recovered = sim.runUntil(
                () -> replicas.values().stream().anyMatch(ModelRaft::leads)
                        && replicas.values().stream()
                                .allMatch(replica ->
                                        replica.isTrusted() && replica.appliedIndex() >= committed.size() - 1),
                Duration.ofSeconds(60));
        check(recovered, "the group did not recover");
    }

    /** Neither an election of any kind nor a commit may wait for a learner. */
    private void recoverWithoutLearners() {
        if (!learners.isEmpty()) {
            learners.forEach(name -> node(name).crash());
            members.forEach(this::start);
            int before = committed.size();
            check(
                    sim.runUntil(() -> committed.size() > before, Duration.ofSeconds(60)),
                    "the voters did not recover without the learners");
        }
    }

    void start(String name) {
        committedAtStart.put(name, committed.size());
        replicas.put(name, new ModelRaft(sim.start(name), disks.get(name), members, random, bug, this));
    }

    SimNode node(String name) {
        return sim.node(name).orElseThrow();
    }

    @Override
    public List<String> target() {
        return target;
    }

    @Override
    public List<String> abandoned() {
        return abandoned;
    }

    @Override
    public List<String> learners() {
        return learners;
    }

    String anyNode() {
        return names.get(random.nextInt(names.size()));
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
        check(committed.get(index).isSameAs(entry), "the committed entry " + index + " was replaced");
    }

    void check(boolean condition, String otherwise) {
        if (!condition) {
            violations.add("%s, with %s going to %s: %s".formatted(otherwise, members, target, replicas));
        }
    }
}
