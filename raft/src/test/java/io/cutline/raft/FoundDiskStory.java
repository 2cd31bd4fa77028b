package io.cutline.raft;

import java.time.Duration;
import java.util.Optional;

/**
 * The winner of a recovery election writes its first entry, the power goes, and it returns without its disk. The others go on, and
 * then the disk is put back. If they have used its term again, two logs that differ end in the same term and index.
 */
final class FoundDiskStory extends RecoveryStory {
    private static final Duration WHILE = Duration.ofSeconds(10);

    FoundDiskStory(long seed) {
        super(seed, Bug.NONE, 3);
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        restartAll();
        sim.run(WHILE);
        // An entry that it alone has makes this replica win the next recovery election.
        leader().orElseThrow().write(1);
        String winner = restartAll();

        Disk found = disks.put(winner, new Disk());
        restartAll();
        sim.run(WHILE);
        leader().orElseThrow().write(2);
        sim.run(WHILE);

        disks.put(winner, found);
        start(winner);
        recover();
        return violations.stream().findFirst();
    }

    /** Stops at the moment that one takes office, and names it. */
    private String restartAll() {
        names.forEach(this::start);
        sim.runUntil(() -> leader().isPresent(), WHILE);
        return leader().flatMap(ModelRaft::leader).orElseThrow();
    }

    private Optional<ModelRaft> leader() {
        return replicas.values().stream().filter(ModelRaft::leads).findFirst();
    }
}
