package io.cutline.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.ErrorCode;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node h hangs and is given up. It wakes while the metadata has no leader, unless a test brings one back. */
class LossNoticesTest {
    private static final UUID GIVEN_UP = new UUID(0, 1);
    private static final UUID OTHER = new UUID(0, 2);
    private static final long SURVEYED_VERSION = 6;
    private static final Duration MOMENT = Duration.ofMillis(500);

    private final Simulation simulation = new Simulation(1);
    private ClusterState known = listing(SURVEYED_VERSION - 1, true);
    private Optional<ClusterState> confirmed = Optional.empty();
    private final Catalog catalog = new Catalog() {
        @Override
        public ClusterState state() {
            return known;
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return confirmed
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no leader")));
        }
    };
    private LossNotices holder;

    @TempDir
    Path folder;

    private static ClusterState listing(long version, boolean holderIsUp) {
        Map<String, NodeInfo> nodes = new TreeMap<>();
        for (String name : List.of("a", "b", "h")) {
            nodes.put(name, new NodeInfo(name, "", "", "", "", holderIsUp || !name.equals("h"), false));
        }
        return new ClusterState(version, nodes, Map.of());
    }

    private LossNotices start(String name) {
        SimNode node = simulation.start(name);
        return new LossNotices(node, node, catalog, folder.resolve(name), node);
    }

    private SimNode node(String name) {
        return simulation.node(name).orElseThrow();
    }

    @BeforeEach
    void startAll() {
        start("a");
        start("b");
        holder = start("h");
        simulation.run(MOMENT);
    }

    private void hang() {
        node("h").pause();
        simulation.run(LossNotices.STALL.plus(MOMENT));
    }

    private void leaveNoticeWith(String... nodes) {
        var notice = new LossNotices.Notice("h", SURVEYED_VERSION, List.of(GIVEN_UP));
        new ReplicaCalls(node("a")).leave(List.of(notice), List.of(nodes));
        simulation.run(MOMENT);
    }

    /** As for a write that was waiting, and is taken up before any timer has run. */
    private CompletableFuture<Void> wakeWithAnAnswerFor(UUID group) {
        node("h").resume();
        CompletableFuture<Void> answer = holder.noneAbout(group);
        simulation.run(MOMENT);
        return answer;
    }

    private void giveUpAndWake() {
        hang();
        leaveNoticeWith("a", "b");
        assertThat(wakeWithAnAnswerFor(GIVEN_UP)).isCompletedExceptionally();
    }

    @Test
    void aNodeThatWakesAnswersNothingForWhatMayBeGivenUpHoweverLongTheMetadataIsAway() {
        giveUpAndWake();
        simulation.run(Duration.ofMinutes(5));

        assertThat(holder.noneAbout(GIVEN_UP)).isCompletedExceptionally();
        assertThat(holder.noneAbout(OTHER)).isCompleted();
    }

    @Test
    void onePeerThatHasRestartedIsEnough() {
        hang();
        leaveNoticeWith("a", "b");
        node("a").crash();
        start("b");

        CompletableFuture<Void> answer = wakeWithAnAnswerFor(GIVEN_UP);
        simulation.run(LossNotices.PATIENCE);
        assertThat(answer).isCompletedExceptionally();
    }

    @Test
    void aPeerIsAskedAgain() {
        hang();
        leaveNoticeWith("b");
        node("b").crash();

        CompletableFuture<Void> answer = wakeWithAnAnswerFor(GIVEN_UP);
        start("b");
        simulation.run(MOMENT);
        assertThat(answer).isCompletedExceptionally();
    }

    @Test
    void aNodeThatWokeJustBeforeIsToldItself() {
        hang();
        assertThat(wakeWithAnAnswerFor(GIVEN_UP)).isCompleted();

        leaveNoticeWith("h");
        assertThat(holder.noneAbout(GIVEN_UP)).isCompletedExceptionally();
    }

    /** A leader that has its majority back may answer before it has committed the entry. */
    @Test
    void onlyALaterStateThatListsTheNodeAsUpSettlesIt() {
        giveUpAndWake();
        known = listing(SURVEYED_VERSION + 1, false);
        confirmed = Optional.of(known);
        simulation.run(MOMENT);
        assertThat(holder.noneAbout(GIVEN_UP)).isCompletedExceptionally();

        confirmed = Optional.empty();
        known = listing(SURVEYED_VERSION + 2, true);
        assertThat(holder.noneAbout(GIVEN_UP)).isCompleted();

        hang();
        assertThat(wakeWithAnAnswerFor(GIVEN_UP)).isCompleted();
    }

    @Test
    void soDoesALeaderWhoseVersionsHaveGoneBack() {
        giveUpAndWake();
        confirmed = Optional.of(known);
        simulation.run(MOMENT);

        assertThat(holder.noneAbout(GIVEN_UP)).isCompleted();
    }

    @Test
    void withoutANoticeANodeThatWakesNeedsNoMetadata() {
        hang();
        assertThat(wakeWithAnAnswerFor(GIVEN_UP)).isCompleted();
    }

    @Test
    void aNodeThatWakesAloneGoesOn() {
        hang();
        node("a").crash();
        node("b").pause();

        CompletableFuture<Void> answer = wakeWithAnAnswerFor(GIVEN_UP);
        simulation.run(LossNotices.PATIENCE);
        assertThat(answer).isCompleted();
    }

    @Test
    void aNodeThatNeverStallsAsksNobody() {
        simulation.run(Duration.ofMinutes(1));

        assertThat(holder.noneAbout(GIVEN_UP)).isCompleted();
        assertThat(simulation.takeCallCounts()).isEmpty();
    }
}
