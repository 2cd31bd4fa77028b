package io.cutline.raft;

import io.cutline.raft.recovery.Voters;
import java.time.Duration;
import java.util.List;

/** Moves may also be given up, at any step, and their newcomers then go down. */
final class GivenUpMoveStory extends MovingStory {
    /** Whether a leader has found the members to be the voters, since the move was given up. */
    private boolean undone;

    GivenUpMoveStory(long seed) {
        super(seed, Bug.NONE, 2 + (int) (seed % 2));
    }

    @Override
    void moveTo(List<String> nodes) {
        if (abandoned.isEmpty()) {
            super.moveTo(nodes);
        }
    }

    @Override
    void disturb(String name) {
        super.disturb(name);
        List<String> newcomers =
                target.stream().filter(node -> !members.contains(node)).toList();
        if (members.size() > 1 && target.size() > 1 && !newcomers.isEmpty() && random.nextInt(4) == 0) {
            abandoned = newcomers;
            undone = false;
            super.moveTo(members);
            newcomers.forEach(newcomer -> node(newcomer).crash());
        }
    }

    /** As the {@code Reconfigurer} does, it takes a confirmed leader's word that the newcomers do not vote. */
    @Override
    void settle() {
        if (abandoned.isEmpty() || undone) {
            abandoned = List.of();
            super.settle();
        } else {
            names.stream().filter(this::leadsJustTheMembers).forEach(this::confirm);
        }
    }

    private boolean leadsJustTheMembers(String name) {
        ModelRaft replica = replicas.get(name);
        return node(name).isRunning()
                && replica.leads()
                && replica.isTrusted()
                && replica.configuration().equals(new Voters(members, List.of()))
                && replica.appliedIndex() >= disks.get(name).configured();
    }

    private void confirm(String leader) {
        replicas.get(leader).confirmLeadership().thenAccept(confirmed -> undone |= confirmed);
    }

    @Override
    void recover() {
        heal();
        for (int second = 0; second < 180 && !abandoned.isEmpty(); second++) {
            sim.run(Duration.ofSeconds(1));
            settle();
        }
        check(abandoned.isEmpty(), "the group did not recover and undo its move");
        super.recover();
    }
}
