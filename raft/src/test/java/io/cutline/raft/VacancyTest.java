package io.cutline.raft;

import static io.cutline.raft.TestGroup.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a has handed over to b, which has been elected, but cannot get ready until a test lets it apply. */
class VacancyTest {
    private static final RaftSettings PATIENT = new RaftSettings(Duration.ofSeconds(3), 16 << 10, 1);

    private final CompletableFuture<Void> mayApply = new CompletableFuture<>();
    private TestGroup group;
    private RaftReplica former;
    private long term;

    @BeforeEach
    void handOver(@TempDir Path root) throws IOException {
        group = new TestGroup(root, PATIENT, "a", "b", "c");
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
        term = former.status().term();
        var _ = former.transferLeadership("b");
        eventually().until(() -> former.status().leader().filter("b"::equals).isPresent());
    }

    @AfterEach
    void stop() {
        mayApply.complete(null);
        group.close();
    }

    @Test
    void itLastsUntilTheHeirServes() {
        assertThat(former.confirmLeadership(term).join()).isFalse();
        assertThat(former.handedOverTerm()).hasValue(term);
        assertThat(former.confirmVacancy(term).join()).isTrue();

        mayApply.complete(null);
        assertThat(group.leader().self()).isEqualTo("b");
        assertThat(former.confirmVacancy(term).join()).isFalse();
        assertThat(former.handedOverTerm()).isEmpty();
    }

    @Test
    void aMajorityCannotSpeakForASilentHeir() {
        group.barCalls("a", "b");
        mayApply.complete(null);
        group.write(1, 0);
        assertThat(former.confirmVacancy(term).join()).isFalse();
    }

    @Test
    void anHeirThatRestartsDoesNotDenyThatItServed() throws IOException {
        mayApply.complete(null);
        group.write(1, 0);
        group.stop("b");
        group.start("b");
        eventually().until(() -> group.node("b").role() != RaftReplica.Role.RECOVERING);
        assertThat(former.confirmVacancy(term).join()).isFalse();
    }
}
