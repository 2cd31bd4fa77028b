package io.cutline.raft;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Two voters are adding a third. At some stage that dies, and one or both of the two restart, on any disk. */
final class GrowingPairStory extends MovingStory {
    private static final Duration WHILE = Duration.ofSeconds(30);
    private static final String NEWCOMER = "c";

    private enum Stage {
        PLANNED,
        /** Only the leader has the change. */
        LOGGED,
        /** It has been elected again, and has committed with the newcomer alone. */
        COMMITTED_UNHEARD,
        /** All three have the change. */
        COMMITTED
    }

    private final Stage stage;

    GrowingPairStory(long seed) {
        super(seed, Bug.NONE, 2);
        stage = Stage.values()[(int) (seed % Stage.values().length)];
    }

    @Override
    Optional<String> run() {
        names.forEach(name -> disks.put(name, new Disk()));
        names.forEach(this::start);
        await(() -> replicas.values().stream().allMatch(ModelRaft::isTrusted));
        names.forEach(this::backUp);
        String leader = replicas.get("a").leads() ? "a" : "b";
        String follower = leader.equals("a") ? "b" : "a";
        moveTo(NODES.subList(0, 3));
        advance(leader, follower);

        node(NEWCOMER).crash();
        restart(stage == Stage.PLANNED && random.nextBoolean() ? follower : leader);
        if (stage == Stage.COMMITTED) {
            restart(follower);
        }
        sim.network().heal();
        sim.run(WHILE);
        recover();
        return violations.stream().findFirst();
    }

    private void advance(String leader, String follower) {
        ModelRaft leading = replicas.get(leader);
        if (stage == Stage.COMMITTED) {
            sim.run(WHILE);
        } else if (stage != Stage.PLANNED) {
            await(() -> leading.configuration().halfAdds(NEWCOMER));
            sim.network().block(leader, follower);
        }
        if (stage == Stage.COMMITTED_UNHEARD) {
            await(() -> !leading.leads());
            sim.network().heal();
            await(leading::leads);
            // Only in yet another term does it let the newcomer get ahead of the follower.
            sim.network().isolate(leader, names);
            await(() -> !leading.leads());
            sim.network().heal();
            sim.network().isolate(follower, names);
            int before = committed.size();
            await(() -> committed.size() > before);
        }
    }

    private void restart(String name) {
        if (random.nextInt(3) > 0) {
            disks.put(name, random.nextBoolean() ? backups.get(name) : new Disk());
        }
        start(name);
    }

    private void await(BooleanSupplier step) {
        check(sim.runUntil(step, WHILE.multipliedBy(10)), "the story did not reach " + stage);
    }
}
