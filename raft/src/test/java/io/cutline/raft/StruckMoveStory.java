package io.cutline.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One move of a sound group, in which one node dies after any number of steps. The rest must commit without it. It then returns with
 * its own disk, an old one or none. In some seeds the leader has been cut off from one follower until then.
 */
final class StruckMoveStory extends MovingStory {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    StruckMoveStory(long seed, Bug bug) {
        super(seed, bug, 3);
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        names.forEach(this::start);
        sim.runUntil(() -> replicas.values().stream().allMatch(ModelRaft::isTrusted), PATIENCE);
        names.forEach(this::backUp);
        work(random.nextInt(30));
        if (random.nextBoolean()) {
            cutOneLink(leaderOrAny(), anyNode());
        }
        List<String> next = new ArrayList<>(NODES.subList(0, 4));
        next.remove(anyNode());
        moveTo(next);
        work(random.nextInt(60));

        String victim = random.nextBoolean() ? leaderOrAny() : anyNode();
        node(victim).crash();
        sim.network().heal();
        // What the victim had under way may still be committed, and shows nothing.
        sim.run(Duration.ofSeconds(3));
        int before = committed.size();
        for (int i = 0; i < 1200 && committed.size() == before; i++) {
            work(1);
        }
        check(committed.size() > before, "the group did not go on without " + victim);

        if (names.contains(victim) && random.nextInt(3) > 0) {
            replaceDisk(victim, random.nextBoolean() ? new Disk() : backups.getOrDefault(victim, new Disk()));
        }
        recover();
        return violations.stream().findFirst();
    }

    private void work(int steps) {
        for (int i = 0; i < steps; i++) {
            names.forEach(this::use);
            runBriefly(100);
            settle();
        }
    }

    private String leaderOrAny() {
        return names.stream()
                .filter(name -> replicas.get(name).leads())
                .findFirst()
                .orElseGet(this::anyNode);
    }
}
