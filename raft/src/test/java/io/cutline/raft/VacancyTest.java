package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.simulation.Stalls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a has handed over to b, which has been elected, but cannot get ready until a test lets it apply. */
class VacancyTest {
    @TempDir
    Path root;

    private final CompletableFuture<Void> mayApply = new CompletableFuture<>();
    private TestGroup group;
    private RaftReplica former;
    private long term;

    private void handOverIn(TestGroup three) {
        group = three;
        // On a busy machine any leader may seem to lag, and be replaced for it.
        group.forbidTakeovers();
        former = group.leader("a").replica;
        group.assertWhole();
        TestGroup.Node heir = group.node("b");
        CompletableFuture<Void> appliesNothing = new CompletableFuture<>();
        var machine = heir.machine;
        Thread.ofPlatform().start(() -> {
            synchronized (machine) {
                appliesNothing.complete(null);
                mayApply.join();
            }
        });
        appliesNothing.join();
        group.write(1, 0);
        eventually().until(() -> {
            group.currentLeader().ifPresent(this::passLeadOn);
            return former.status().leader().filter("b"::equals).isPresent();
        });
    }

    /** By way of a. A hand-over may come to nothing, and an election may have given c the lead. */
    private void passLeadOn(TestGroup.Node leader) {
        term = leader.term();
        leader.replica
                .transferLeadership(leader.self().equals("a") ? "b" : "a")
                .exceptionally(_ -> null)
                .join();
    }

    @AfterEach
    void stop() {
        mayApply.complete(null);
        group.close();
    }

    @Test
    void itLastsUntilTheHeirServes() throws IOException {
        handOverIn(TestGroup.steady(root, Duration.ofSeconds(15), "a", "b", "c"));
        // A voter that is silent for a second rightly ends a vacancy.
        group.alwaysDeliver(Vacancy.ASK);
        assertThat(former.confirmLeadership(term).join()).isFalse();
        assertThat(former.handedOverTerm()).hasValue(term);
        assertThat(former.confirmVacancy(term).join()).isTrue();

        mayApply.complete(null);
        assertThat(group.leader().self()).isEqualTo("b");
        assertThat(former.confirmVacancy(term).join()).isFalse();
        assertThat(former.handedOverTerm()).isEmpty();
    }

    @Test
    void itIsConfirmedWithinItsOwnTimeout() throws IOException {
        try (Stalls stalls = new Stalls(root)) {
            handOverIn(new TestGroup(root, TestGroup.PATIENT, "a", "b", "c"));
            stalls.assertUnlessStalledFor(
                    Duration.ofMillis(500),
                    () -> assertThat(former.confirmVacancy(term).join()).isTrue());
        }
    }

    @Test
    void aMajorityCannotSpeakForASilentHeir() throws IOException {
        handOverIn(new TestGroup(root, TestGroup.PATIENT, "a", "b", "c"));
        group.barCalls("a", "b");
        mayApply.complete(null);
        group.write(1, 0);
        assertThat(former.confirmVacancy(term).join()).isFalse();
    }

    @Test
    void anHeirThatRestartsDoesNotDenyThatItServed() throws IOException {
        handOverIn(new TestGroup(root, TestGroup.PATIENT, "a", "b", "c"));
        mayApply.complete(null);
        group.write(1, 0);
        group.heal();
        group.stop("b");
        group.start("b");
        eventually().until(() -> group.node("b").role() != RaftReplica.Role.RECOVERING);
        assertThat(former.confirmVacancy(term).join()).isFalse();
    }
}
