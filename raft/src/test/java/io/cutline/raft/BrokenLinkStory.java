package io.cutline.raft;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** One link stays broken while the group is founded, and while any of its replicas restart, one perhaps on an old or empty disk. */
class BrokenLinkStory extends RecoveryStory {
    BrokenLinkStory(long seed) {
        this(seed, seed % 4 == 3 ? 5 : 3);
    }

    BrokenLinkStory(long seed, int voters) {
        super(seed, Bug.NONE, voters);
    }

    List<String> nextToRestart() {
        return names.stream().filter(_ -> random.nextBoolean()).toList();
    }

    void breakALink() {
        cutOneLink(anyNode(), anyNode());
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        restartBesideABrokenLink(names);
        for (int round = 0; round < 4 && violations.isEmpty(); round++) {
            recover();
            backUp(anyNode());
            names.forEach(this::use);
            String unlucky = anyNode();
            if (random.nextBoolean()) {
                replaceDisk(unlucky, backups.getOrDefault(unlucky, new Disk()));
            }
            restartBesideABrokenLink(nextToRestart());
        }
        return violations.stream().findFirst();
    }

    private void restartBesideABrokenLink(List<String> restarting) {
        breakALink();
        restarting.forEach(this::start);
        sim.run(Duration.ofSeconds(3));
        int before = committed.size();
        for (int second = 0; second < 60 && committed.size() == before; second++) {
            names.forEach(this::use);
            sim.run(Duration.ofSeconds(1));
        }
        check(committed.size() > before, "nothing was committed beside a broken link, after a start of " + restarting);
    }
}
