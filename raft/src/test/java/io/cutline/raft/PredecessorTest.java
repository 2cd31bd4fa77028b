package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static io.cutline.raft.TestGroup.throughout;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.raft.TestGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node b hangs and is replaced under its name. Then it wakes, still trusted in its own eyes. */
@Execution(ExecutionMode.CONCURRENT)
class PredecessorTest {
    private static final String NOWHERE = "127.0.0.1:1";

    @TempDir
    Path folder;

    private TestGroup group;
    private Node predecessor;

    private void replaceB(String leader) throws IOException {
        group = new TestGroup(folder, "a", "b", "c");
        group.assertWhole();
        group.leader(leader);
        predecessor = group.node("b");
        part(predecessor, group.node("a"));
        part(predecessor, group.node("c"));
        group.replace("b");
        group.assertWhole();
    }

    private static void part(Node one, Node other) {
        one.network.learn(other.self(), NOWHERE);
        other.network.learn(one.self(), NOWHERE);
    }

    private static boolean isConfirmed(Node node) {
        return node.replica.confirmLeadership(node.term()).join();
    }

    private static boolean commits(Node node) {
        return node.replica
                .submit(node.term(), new byte[1])
                .orTimeout(1, TimeUnit.SECONDS)
                .handle((_, failure) -> failure == null)
                .join();
    }

    /** It is asked for its term, its acknowledgement or its vote, by who led. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "c"})
    void itMakesNoSecondMajority(String leader) throws IOException {
        replaceB(leader);
        group.leader(leader);
        Node a = group.node("a");
        part(a, group.node("c"));
        part(a, group.node("b"));
        a.meet(predecessor);

        throughout().until(() -> Stream.of(a, predecessor).noneMatch(node -> isConfirmed(node) || commits(node)));
        group.write(10, 100);

        group.enlist(a);
        group.assertWhole();
    }

    /** The log of c still names b, while all that c has lately heard is from a leader whose log does not. */
    @Test
    void itMakesNoMajorityWithAVoterThatMissedItsRemoval() throws IOException {
        replaceB("a");
        Node c = group.node("c");
        AtomicInteger heartbeats = new AtomicInteger();
        group.beforeAppendTo = (node, entries) -> {
            if (node.equals("c")) {
                if (!entries.isEmpty()) {
                    throw new IllegalStateException("lost on the way");
                }
                heartbeats.incrementAndGet();
            }
        };
        group.start("d");
        MoveTest.change(group, "a", List.of("a", "c", "d"));
        int before = heartbeats.get();
        eventually().until(() -> heartbeats.get() > before + 2);
        Stream.of("a", "b", "d").forEach(other -> part(c, group.node(other)));
        group.stop("b");
        c.meet(predecessor);

        throughout().until(() -> Stream.of(c, predecessor).noneMatch(node -> isConfirmed(node) || commits(node)));
        group.write(10, 100);

        HalfChangedTest.mend(group);
        group.enlist(c);
        group.assertWhole();
    }

    @Test
    void itIsAdmittedAnewIfItsReplacementDies() throws IOException {
        replaceB("c");
        group.stop("b");
        group.enlist(predecessor);
        group.assertWhole();

        group.stop("c");
        group.write(1, 0);
    }

    /** Two of three call themselves trusted, and yet cannot elect anyone. */
    @Test
    void itDoesNotPutOffARecoveryElection() throws IOException {
        replaceB("c");
        group.leader("c");
        group.isolate("a");
        group.write(10, 100);
        group.stop("b", "c");
        group.heal();
        group.enlist(predecessor);
        eventually().until(() -> group.currentLeader().isEmpty());
        throughout().until(() -> group.currentLeader().isEmpty());

        group.start("c");
        group.assertWhole();
        assertThat(predecessor.machine.entries()).hasSizeGreaterThan(10);
    }

    @AfterEach
    void stop() {
        group.close();
        if (predecessor != null) {
            predecessor.stop();
        }
    }
}
