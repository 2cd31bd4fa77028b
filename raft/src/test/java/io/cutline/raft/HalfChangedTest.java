package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Roll;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults that strike while a replica's log ends in voters that are not the group's last word. */
@Execution(ExecutionMode.CONCURRENT)
class HalfChangedTest {
    private static final List<String> THREE = List.of("a", "b", "c");

    @TempDir
    Path folder;

    @Test
    void aReplicaRefilledAsFarAsItsTimeAloneDoesNotLeadAlone() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.write(3 * RatisProperties.BATCH_BYTES / EntryChunk.MAX_BYTES, EntryChunk.MAX_BYTES - 100);
            group.start("b", "c");
            group.changeMembers(THREE);
            group.assertWhole();
            group.leader("b");
            group.stop("a");
            group.wipe("a");
            group.beforeAppendTo = (node, entries) -> {
                if (node.equals("a") && !entries.isEmpty() && entries.getFirst().getIndex() > 0) {
                    group.isolate("a");
                }
            };
            group.start("a", THREE);
            eventually().until(() -> !group.node("a").machine.entries().isEmpty());
            group.stop("a");
            group.start("a", THREE);
            throughout().until(() -> group.node("a").role() == RaftReplica.Role.RECOVERING);

            mend(group);
            group.assertWhole();
        }
    }

    @Test
    void theLeaderIsLostWhileTheVoterOnItsWayOutCouldBeAhead() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            TestGroup.Node leader = group.leader("a");
            group.beforeAppendTo = (node, entries) -> {
                if (node.equals("b") && holdsAChange(entries)) {
                    group.cut("b", "a");
                    group.writeAtOnce(1);
                }
            };
            beginChangeAtA(group, List.of("a", "b"));
            eventually().until(() -> isChanging(group, "b") && leader.role() != RaftReplica.Role.LEADER);
            group.stop("a");
            group.wipe("a");
            mend(group);
            group.start("a");

            group.write(1, 0);
            group.stop("c");
            group.assertWhole();
        }
    }

    @Test
    void theLeaderRestartsAfterTheVoterOnItsWayOutHasStoppedVoting() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c", "d")) {
            stopTheLeaderWhileItRemovesD(group);
            throughout().until(() -> group.currentLeader().isEmpty());
            mend(group);
            group.start("a");

            group.write(1, 0);
            group.stop("d");
            group.assertWhole();
        }
    }

    @Test
    void anOldDiskHoldsNoRollCallWithAFormerVoterThatIsJoiningAgain() throws IOException {
        List<String> members = List.of("b", "c", "d");
        try (TestGroup group = new TestGroup(folder, "a", "b")) {
            backUp(group, "b");
            group.start("c", "d");
            group.changeMembersAt("b", members);
            group.stop("a");
            group.assertWhole();
            group.stop("b", "c", "d");
            group.wipe("a");
            group.restore("b");

            group.start("a", members);
            TestGroup.Node old = group.open("b", members);
            throughout().until(() -> group.currentLeader().isEmpty());
            old.replica.expectMembers(new Roll(members, List.of("a", "b", "c", "d")));
            throughout().until(() -> group.currentLeader().isEmpty());

            group.stop("a");
            group.start("c", "d");
            group.assertWhole();
        }
    }

    /** One lost disk can leave the same logs, if the other voter never heard of the change. */
    @Test
    void twoOldVotersHoldNoRollCallWithoutTheirNewcomer() throws IOException {
        List<String> members = List.of("a", "b");
        try (TestGroup group = new TestGroup(folder, "a", "b")) {
            backUp(group, "a", "b");
            group.start("c");
            group.changeMembers(THREE);
            group.assertWhole();
            group.stop("a", "b", "c");

            for (String name : members) {
                group.restore(name);
                group.open(name, members).replica.expectMembers(new Roll(members, THREE));
            }
            throughout().until(() -> group.currentLeader().isEmpty());

            group.start("c");
            group.assertWhole();
        }
    }

    /** The others' old disks stand for any faults that leave it the best log. */
    @Test
    void aNewcomerWhoseLogEndsInsideTheChangeIsElected() throws IOException {
        List<String> members = List.of("a", "b");
        try (TestGroup group = new TestGroup(folder, "a", "b")) {
            backUp(group, "a", "b");
            group.stop("a", "b");
            group.moveDisk("a", "c");
            group.restore("a");
            group.restore("b");
            Machine.Position last = ((RatisReplica) group.open("c", members).replica).last();
            group.stop("c");
            group.log("c")
                    .writeConfiguration(LogEntryProto.newBuilder()
                            .setTerm(last.term())
                            .setIndex(last.index())
                            .setConfigurationEntry(RatisRun.configurationOf(THREE).toBuilder()
                                    .addAllOldPeers(
                                            RatisRun.configurationOf(members).getPeersList()))
                            .build());

            for (String name : THREE) {
                group.open(name, members);
            }
            assertThat(isChanging(group, "c")).isTrue();
            group.nodes().forEach(node -> node.replica.expectMembers(new Roll(members, THREE)));
            group.assertWhole();
        }
    }

    /** Wherever a fault cut its log short, it could then stand. */
    @Test
    void aReplicaIsNotRefilledWithTheEntryThatHalfAddedIt() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b")) {
            group.start("c");
            group.changeMembersAt("a", THREE);
            group.assertWhole();
            group.stop("c");
            group.wipe("c");
            AtomicBoolean halfAdded = new AtomicBoolean();
            group.beforeAppendTo = (node, entries) -> {
                if (node.equals("c") && holdsAChange(entries)) {
                    halfAdded.set(true);
                }
            };
            group.start("c");
            group.assertWhole();
            assertThat(halfAdded).isFalse();
        }
    }

    @Test
    void aNewcomerRemembersThatItWasFilledAndDoesNotWaitForTheMemberThatItReplaced() throws IOException {
        List<String> target = List.of("a", "b", "d");
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.start("d");
            group.changeMembersAt("a", target);
            group.stop("c");
            group.assertWhole();
            group.stop("b", "d");

            for (String name : List.of("b", "d")) {
                group.open(name, THREE).replica.expectMembers(new Roll(THREE, target));
            }
            group.assertWhole();
        }
    }

    /** Leaves the change half made in every log, and b cut off. */
    static void stopTheLeaderWhileItRemovesD(TestGroup group) {
        group.assertWhole();
        group.leader("a");
        group.beforeAppendTo = (node, entries) -> {
            if (!node.equals("b") && holdsAChange(entries)) {
                group.cut(node, "a");
                group.cut(node, "b");
                group.cut("b", node);
            }
        };
        beginChangeAtA(group, THREE);
        eventually().until(() -> Stream.of("b", "c", "d").allMatch(node -> isChanging(group, node)));
        group.stop("a");
    }

    /** A stall may cost a its lead, or its voters' answers, before it has logged the change. Then it is asked again. */
    private static void beginChangeAtA(TestGroup group, List<String> members) {
        eventually().until(() -> {
            if (!isChanging(group, "a")) {
                CompletableFuture<Void> change = group.leader("a").replica.changeMembers(members);
                eventually().until(() -> change.isDone() || isChanging(group, "a"));
            }
            return isChanging(group, "a");
        });
    }

    private static void backUp(TestGroup group, String... names) throws IOException {
        group.assertWhole();
        group.stop(names);
        for (String name : names) {
            group.backUp(name);
        }
        group.start(names);
        group.assertWhole();
    }

    static void mend(TestGroup group) {
        group.beforeAppendTo = (_, _) -> {};
        group.heal();
    }

    private static boolean holdsAChange(List<LogEntryProto> entries) {
        return entries.stream().anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
    }

    private static boolean isChanging(TestGroup group, String node) {
        return !((RatisReplica) group.node(node).replica).voters().previous().isEmpty();
    }
}
