package io.cutline.raft;

import io.cutline.raft.ModelCalls.Entry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Two voters are adding a third, and restart. The only one that has logged the change is elected, the other restarts again, and the
 * leader loses its disk just as a batch to the newcomer has ended with the entry that half adds it.
 */
final class HalfAddedStory extends MovingStory {
    private static final Duration WHILE = Duration.ofSeconds(20);
    /** The last of the second batch. */
    private static final int CHANGE = 5;

    /** Whether the change has gone on for many appends, and all three have its start. */
    private final boolean lengthy;

    HalfAddedStory(long seed, boolean lengthy) {
        super(seed, Bug.NONE, 2);
        this.lengthy = lengthy;
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        List<String> three = NODES.subList(0, 3);
        List<Entry> log = disks.get("a").log;
        for (int index = 0; index < (lengthy ? 10 : 2) * CHANGE; index++) {
            log.add(index == CHANGE ? new Entry(1, index, three, members) : new Entry(1, index, List.of(), List.of()));
        }
        disks.get("b").log.addAll(log.subList(0, lengthy ? CHANGE + 1 : CHANGE - 1));
        disks.values().forEach(disk -> disk.term = 1);
        moveTo(three);
        List<Entry> newcomers = disks.get("c").log;
        if (lengthy) {
            newcomers.addAll(disks.get("b").log);
            start("c");
        }
        members.forEach(this::start);

        check(sim.runUntil(replicas.get("a")::leads, WHILE), "nobody was elected");
        start("b");
        int ending = lengthy ? CHANGE + 4 : CHANGE + 1;
        sim.runUntil(() -> newcomers.size() >= ending, WHILE);
        check(newcomers.size() == ending, "no batch ended inside the change");
        replaceDisk("a", new Disk());
        recover();
        return violations.stream().findFirst();
    }
}
