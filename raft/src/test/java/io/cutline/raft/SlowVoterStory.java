package io.cutline.raft;

import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.simulation.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All the links of one voter are slower than a recovery election's round waits, though not than the model's appends do. */
final class SlowVoterStory extends BrokenLinkStory {
    SlowVoterStory(long seed) {
        super(seed);
    }

    /** Such voters come and go beside all the other faults, and changes of voters. */
    static RecoveryStory amongOtherFaults(long seed) {
        return new MovingStory(seed, Bug.NONE, List.of(2, 3, 3).get((int) (seed % 3))) {
            @Override
            void disturb(String name) {
                super.disturb(name);
                if (random.nextInt(4) == 0) {
                    sim.network().slowDown(anyNode(), Duration.ofMillis(random.nextInt(1000, 8000)));
                }
            }
        };
    }

    /** Three new voters, started. As on a slow disk, one answers each claim only after this time. */
    static RecoveryStory withPromisesTaking(Duration time) {
        RecoveryStory story = new RecoveryStory(0, Bug.NONE, 3);
        story.names.forEach(name -> story.disks.put(name, new Disk()));
        story.names.forEach(story::start);
        SimNode slow = story.node("a");
        RecoveryElection election = story.replicas.get("a").recoveryElection;
        slow.serve(RecoveryElection.PROMISE, (_, claim) -> {
            CompletableFuture<RecoveryElection.Answer> synced = new CompletableFuture<>();
            RecoveryElection.Answer answer = election.answer(claim);
            slow.schedule(time, () -> synced.complete(answer));
            return synced;
        });
        return story;
    }

    /** The model has no pre-vote, so one that stayed trusted would raise its term faster than a claim can reach it. */
    @Override
    List<String> nextToRestart() {
        return names;
    }

    @Override
    void breakALink() {
        sim.network().slowDown(anyNode(), Duration.ofMillis(random.nextInt(1100, 1900)));
    }
}
