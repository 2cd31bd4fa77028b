package io.cutline.cluster;

import static io.cutline.cluster.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An only replica that starts while a node is away which may have witnessed its last writes. No cuts are made here. */
@Execution(CONCURRENT)
class SilentWitnessTest {
    @TempDir
    Path root;

    private TestCluster cluster;
    private GroupInfo group;
    private int holder;
    private int away;
    private int bystander;

    /** Among five voters the metadata does without two nodes. */
    @BeforeEach
    void start() throws IOException {
        cluster = new TestCluster(root, 5).start(0, 1, 2, 3, 4);
        cluster.awaitGreen();
        cluster.createIndex("a", 1, 0);
        cluster.write("a", 10);
        group = cluster.groups("a").getFirst();
        holder = TestCluster.number(group.members().getFirst());
        int[] others = IntStream.range(0, 5).filter(node -> node != holder).toArray();
        bystander = others[0];
        away = others[1];
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    private void awaitTheWaitFor(int node) {
        Health health = cluster.awaitProblem(bystander, "The silent nodes [" + TestCluster.name(node) + "]");
        assertThat(health.status()).isEqualTo(Health.Status.RED);
        assertThat(health.problems().toString()).contains("cutline admin accept-data-loss a");
    }

    @ParameterizedTest(name = "its disk goes back: {0}")
    @ValueSource(booleans = {true, false})
    void itAnswersNothingUntilThatNodeIsHeard(boolean goesBack) throws IOException {
        cluster.crash(holder);
        Path old = cluster.copyDisk(holder);
        cluster.start(holder).awaitGreen();
        cluster.write(cluster.node(away), "a", 1);
        cluster.crash(holder, away);
        if (goesBack) {
            Path replica = cluster.folder(holder, group);
            IOUtils.rm(replica);
            Files.move(old.resolve(cluster.disk(holder).relativize(replica)), replica);
        }
        cluster.start(holder);

        CompletableFuture<Long> count =
                cluster.node(bystander).documents().count(cluster.state().requireIndex("a"));
        awaitTheWaitFor(away);
        assertThat(count).isNotCompleted();

        cluster.start(away);
        if (goesBack) {
            eventually().until(() -> cluster.state().requireIndex("a").lostWrites());
            assertThat(count).failsWithin(TestCluster.PATIENCE);
        } else {
            cluster.awaitGreen();
            cluster.assertNothingLost("a");
        }
    }

    @Test
    void anOperatorLetsItGoOnAndThatOutlastsAnotherCrash() throws IOException {
        cluster.crash(holder, away);
        cluster.start(holder);
        awaitTheWaitFor(away);
        eventually().until(() -> !cluster.state().isUp(TestCluster.name(away)));

        cluster.node(bystander).admin().acceptDataLoss("a").join();
        cluster.crash(holder);
        cluster.start(holder).awaitHealth(Health.Status.YELLOW);

        assertThat(cluster.count("a")).isEqualTo(10);
    }

    @Test
    void afterACleanStopItWaitsForNobody() throws IOException {
        cluster.stop(holder);
        cluster.crash(away);
        cluster.start(holder).awaitHealth(Health.Status.YELLOW);

        assertThat(cluster.count("a")).isEqualTo(10);
    }

    @Test
    void norDoesItWaitForANodeThatItHadKnownToBeDown() throws IOException {
        cluster.crashAndExcuse(away);
        cluster.crash(holder);
        cluster.start(holder).awaitHealth(Health.Status.YELLOW);

        assertThat(cluster.count("a")).isEqualTo(10);
    }
}
