package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.raft.RaftReplica.Role;
import io.cutline.raft.TestGroup.Node;
import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Elections, entries, term checks and snapshots, on real Ratis. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicationTest {
    @TempDir
    Path folder;

    @Test
    void aNewGroupIsLedByItsFirstMember() throws IOException {
        try (TestGroup group = new TestGroup(folder, "b", "a", "c")) {
            Node leader = group.leader();
            assertThat(leader.self()).isEqualTo("b");
            assertThat(leader.replica.submit(leader.term(), new byte[0]).join()).isEqualTo(1);
            assertThat(leader.replica.status().members()).containsExactly("a", "b", "c");
            group.assertWhole();
        }
    }

    @Test
    void aLoneVoterLeadsAndReplaysItsLog() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a")) {
            group.writeAndTruncate();
            group.write(3, 10);
            group.stop("a");
            group.start("a");
            group.assertWhole();
            assertThat(group.leader()
                            .replica
                            .confirmLeadership(group.leader().term())
                            .join())
                    .isTrue();
        }
    }

    @Test
    void anEntryOfTwentyMegabytesArrivesWhole() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.write(1, 20 << 20);
            group.write(1, EntryChunk.MAX_BYTES - 1);
            group.write(1, EntryChunk.MAX_BYTES);
            group.assertWhole();
        }
    }

    @Test
    void aFollowerThatDoesNotApplyIsSentLittleMoreAndHoldsUpNobody() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c");
                Stalls stalls = new Stalls(folder)) {
            group.assertWhole();
            Node a = group.leader("a");
            Node b = group.node("b");
            long term = a.term();
            // After a stall there may be another leader, which has an allowance of its own. But c could never get
            // ready.
            group.failCalls("c", Calls.VOTE);
            Map<Long, Long> bytesByTerm = new ConcurrentHashMap<>();
            group.beforeAppendTo = (node, entries) -> {
                if (node.equals("c")) {
                    long now = Math.max(a.term(), b.term());
                    entries.forEach(entry -> bytesByTerm.merge(now, (long) entry.getSerializedSize(), Long::sum));
                }
            };
            ListMachine stuck = group.node("c").machine;
            synchronized (stuck) {
                group.write(20, 1 << 20);
                throughout()
                        .until(() ->
                                bytesByTerm.values().stream().allMatch(bytes -> bytes < 2 * ApplyBacklog.MOST_BYTES));
            }
            group.assertWhole();
            stalls.assertUnlessStalledFor(
                    TestGroup.ELECTION_STALL,
                    () -> assertThat(group.leader().term()).isEqualTo(term));
        }
    }

    @Test
    void aFollowerThatTheQuorumNeedsIsSentMoreThanItHasApplied() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.leader("a");
            group.stop("b");
            ListMachine stuck = group.node("c").machine;
            synchronized (stuck) {
                for (int i = 0; i < 12; i++) {
                    assertThat(group.tryWrite(1 << 20)).isTrue();
                }
            }
            group.assertWhole();
        }
    }

    @Test
    void anEntryForAnotherTermOrToAFollowerIsRefused() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            Node leader = group.leader("a");
            assertThatThrownBy(leader.replica.submit(leader.term() - 1, new byte[1])::join)
                    .hasCauseInstanceOf(NotAppended.class);
            assertThatThrownBy(group.node("b").replica.submit(leader.term(), new byte[1])::join)
                    .hasCauseInstanceOf(NotAppended.class);
            group.assertWhole();
            assertThat(leader.machine.entries()).hasSize(1);
        }
    }

    @Test
    void aLeaderThatIsCutOffCannotConfirmAndItsEntriesAreReplaced() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            Node old = group.leader();
            long term = old.term();
            assertThat(old.replica.confirmLeadership(term).join()).isTrue();
            group.isolate(old.self());
            List<CompletableFuture<Object>> lost = IntStream.range(0, 50)
                    .mapToObj(_ -> old.replica.submit(term, new byte[1000]))
                    .toList();
            assertThat(old.replica.confirmLeadership(term).join()).isFalse();
            eventually().until(() -> lost.stream().allMatch(CompletableFuture::isCompletedExceptionally));
            group.write(60, 10);
            group.heal();
            group.assertWhole();
            assertThat(old.machine.entries()).allMatch(entry -> entry.length() < 1000);
        }
    }

    @Test
    void aBusyLeaderThatCanSendButNotHearResigns() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            Node deaf = group.leader("a");
            long term = deaf.term();
            group.cut("b", "a");
            group.cut("c", "a");
            AtomicInteger values = new AtomicInteger();
            eventually().until(() -> {
                deaf.replica.submit(term, ("v" + values.incrementAndGet()).getBytes(StandardCharsets.UTF_8));
                return group.currentLeader()
                        .filter(leader -> !leader.equals(deaf))
                        .isPresent();
            });
            group.heal();
            group.assertWhole();
        }
    }

    @Test
    void aFollowerThatWasCutOffStartsNoTerm() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.leader("a");
            group.assertWhole();
            Node away = group.node("c");
            long term = away.term();
            group.isolate("c");
            // The others may have begun a term just before the links were cut.
            long heardOf = Math.max(
                    term, Math.max(group.node("a").term(), group.node("b").term()));
            throughout().until(() -> away.term() <= heardOf);
            group.heal();
            group.assertWhole();
        }
    }

    @Test
    void aLaggingReplicaInstallsASnapshotAndCanThenLead() throws IOException {
        try (TestGroup group = new TestGroup(folder, "a", "b", "c")) {
            group.assertWhole();
            group.leader("a");
            group.stop("c");
            group.write(1, 3 << 20);
            group.writeAndTruncate();
            group.start("c");
            group.assertWhole();
            assertThat(group.node("c").machine.installs).hasValue(1);
            eventually().until(() -> group.nodes().stream().allMatch(node -> node.machine.pins.get() == 0));
            group.stop("b");
            assertThat(group.leader("c").role()).isEqualTo(Role.LEADER);
            group.assertWhole();
        }
    }
}
