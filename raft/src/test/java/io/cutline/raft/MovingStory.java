package io.cutline.raft;

import io.cutline.raft.recovery.Voters;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The same faults while voters are added, removed and swapped. Only one disk is lost at a time, as several old disks can
 * make up a whole earlier set of voters.
 */
class MovingStory extends RecoveryStory {
    /** Nodes that lost their disk and have not been trusted since. */
    private final Set<String> recovering = new TreeSet<>();

    private boolean keepsLearners;

    MovingStory(long seed, Bug bug, int voters) {
        super(seed, bug, voters);
    }

    /** Learners also come and go, become voters, and are made of former voters. */
    @Override
    RecoveryStory withLearners(int count) {
        keepsLearners = true;
        return super.withLearners(count);
    }

    @Override
    void disturb(String name) {
        recovering.removeIf(other -> replicas.get(other).isTrusted());
        switch (random.nextInt(8)) {
            case 0 -> move();
            case 1 -> strikeInMidChange(name);
            case 2 -> restartInMidRefill(name);
            default -> super.disturb(name);
        }
        if (keepsLearners && random.nextInt(8) == 0) {
            addOrRemoveLearner();
        }
        settle();
    }

    private void move() {
        if (!target.equals(members) || committed.isEmpty()) {
            return;
        }
        Set<String> next = new TreeSet<>(members);
        if (random.nextBoolean()) {
            next.remove(anyNode());
        }
        if (next.isEmpty() || random.nextInt(3) > 0) {
            next.add(NODES.get(random.nextInt(NODES.size())));
        }
        moveTo(List.copyOf(next));
    }

    void moveTo(List<String> nodes) {
        target = nodes;
        tellReplicas();
        for (String joining : target) {
            if (!names.contains(joining)) {
                open(joining);
            }
        }
    }

    /** A change lasts a few round trips, so faults at random times would seldom meet one. */
    private void strikeInMidChange(String name) {
        heal();
        move();
        sim.runUntil(() -> leaderInMidChange().isPresent(), Duration.ofSeconds(3));
        leaderInMidChange().ifPresent(leader -> {
            runBriefly(200);
            cutOneLink(leader, name);
            use(leader);
            runBriefly(300);
            if (random.nextBoolean()) {
                replaceDisk(leader, backups.getOrDefault(leader, new Disk()));
            } else {
                start(leader);
            }
        });
    }

    private Optional<String> leaderInMidChange() {
        return names.stream()
                .filter(name -> replicas.get(name).leads()
                        && !replicas.get(name).configuration().previous().isEmpty())
                .findFirst();
    }

    /** Cuts a replica's log short among the configurations of the past. */
    private void restartInMidRefill(String name) {
        replaceDisk(name, new Disk());
        sim.runUntil(() -> !disks.get(name).log.isEmpty(), Duration.ofSeconds(4));
        runBriefly(random.nextBoolean() ? 100 : 2000);
        start(name);
    }

    private void tellReplicas() {
        replicas.values().forEach(replica -> replica.expectMembers(members));
    }

    void runBriefly(int mostMillis) {
        sim.run(Duration.ofMillis(random.nextInt(mostMillis)));
    }

    private boolean hasMoved() {
        return committed.reversed().stream()
                .filter(entry -> !entry.current().isEmpty())
                .findFirst()
                .filter(entry -> entry.voters().equals(new Voters(target, List.of())))
                .isPresent();
    }

    /** As the metadata does: it records a finished move, and the replicas that are left over are deleted. */
    void settle() {
        if (hasMoved()) {
            members = target;
            learners.removeAll(members);
            List<String> left = names.stream()
                    .filter(name -> !members.contains(name) && !learners.contains(name))
                    .toList();
            for (String name : left) {
                if (keepsLearners && random.nextBoolean()) {
                    // It is given a learner before it has deleted its replica.
                    learners.add(name);
                } else {
                    delete(name);
                }
            }
            tellReplicas();
        }
    }

    private void delete(String name) {
        node(name).crash();
        List.of(names, learners, disks.keySet(), replicas.keySet(), recovering).forEach(nodes -> nodes.remove(name));
    }

    /** The backups stay, so a voter may return with a learner's disk, and a learner with a voter's. */
    private void addOrRemoveLearner() {
        String name = NODES.get(random.nextInt(NODES.size()));
        if (!names.contains(name)) {
            learners.add(name);
            open(name);
        } else if (learners.contains(name) && !target.contains(name)) {
            delete(name);
        }
    }

    private void open(String name) {
        names.add(name);
        disks.put(name, new Disk());
        start(name);
    }

    /** A disk from a time alone carries a mark, and is emptied if it ever returns. */
    @Override
    void backUp(String name) {
        backups.put(name, hasLoneVoter() ? new Disk() : disks.get(name).duplicate());
    }

    @Override
    boolean mayReplace(String name, Disk older) {
        return !hasLoneVoter() && recovering.stream().allMatch(name::equals);
    }

    @Override
    void replaceDisk(String name, Disk older) {
        if (mayReplace(name, older)) {
            super.replaceDisk(name, older);
            recovering.add(name);
        }
    }

    private boolean hasLoneVoter() {
        return members.size() == 1 || target.size() == 1;
    }

    @Override
    void recover() {
        heal();
        check(sim.runUntil(this::hasMoved, Duration.ofMinutes(3)), "the group did not recover and finish its move");
        settle();
        super.recover();
    }
}
