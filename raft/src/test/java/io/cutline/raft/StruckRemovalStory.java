package io.cutline.raft;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Three voters become two, and a follower dies just as the leader has logged that. It returns on any disk. */
final class StruckRemovalStory extends MovingStory {
    private static final Duration WHILE = Duration.ofSeconds(30);

    StruckRemovalStory(long seed) {
        super(seed, Bug.NONE, 3);
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        names.forEach(this::start);
        sim.run(WHILE);
        names.forEach(this::backUp);
        List<String> followers =
                names.stream().filter(name -> !replicas.get(name).leads()).toList();
        String leaver = followers.getFirst();
        moveTo(names.stream().filter(name -> !name.equals(leaver)).toList());
        check(
                sim.runUntil(
                        () -> replicas.values().stream()
                                .anyMatch(replica -> !replica.configuration().isEligible(leaver)),
                        WHILE),
                "the removal did not begin");

        String victim = followers.get(random.nextInt(2));
        node(victim).crash();
        sim.run(WHILE);
        check(
                replicas.values().stream().anyMatch(ModelRaft::leads) == victim.equals(leaver),
                "the group should have a leader just if both voters that stay are up");
        replaceDisk(
                victim,
                List.of(disks.get(victim), backups.get(victim), new Disk()).get(random.nextInt(3)));
        recover();
        return violations.stream().findFirst();
    }
}
