package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Codec;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.join.WarmHints;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that no query has asked is as ready as the one that they do ask. */
class TwinTest {
    @TempDir
    Path root;

    @Test
    void itBuildsTheJoinIndexAndLearnsNewEpochsButPassesNoWishOn() throws IOException {
        try (JoinedShards asked = new JoinedShards(root.resolve("asked"), 1 << 26);
                JoinedShards twin = new JoinedShards(root.resolve("twin"), 1 << 26)) {
            twin.store.joinIndices().learnFrom(asked.origin);
            for (JoinedShards node : List.of(asked, twin)) {
                node.put(0, 1000, n -> "k" + n % 400);
                node.pass(1);
            }
            for (int epoch = 1; epoch <= 2; epoch++) {
                JoinCheck check = asked.everything();
                asked.awaitAnswer(check);
                Codec<WarmHints> codec = Codec.of(WarmHints.class);
                awaitEpoch(
                        twin,
                        asked.origin.origin,
                        epoch,
                        codec.decode(codec.encode(readiness(asked).wishes().getFirst())));
                assertThat(readiness(twin).wishes()).isEmpty();

                asked.origin.setDown(true);
                assertThat(twin.answers(check)).isTrue();
                asked.origin.setDown(false);
                asked.origin.renumber(0, _ -> true);
                asked.origin.endOldEpochs();
                twin.pass(6);
            }
            assertThat(twin.store.joinIndices().states()).singleElement().satisfies(state -> {
                assertThat(state.stage()).isEqualTo(ProjectionState.Stage.READY);
                assertThat(state.columns()).contains(Column.ID);
                assertThat(state.savedBytes()).isPositive();
            });
            asked.pass(6);
            assertThat(readiness(asked).wishes()).isEmpty();
        }
    }

    @Test
    void aSavedIndexIsWorthAwaitingOnlyUntilItHasBeenRead() throws IOException {
        try (JoinedShards node = new JoinedShards(root, 1 << 26)) {
            node.put(0, 1000, n -> "k" + n % 400);
            node.awaitAnswer(node.everything());
            node.pass(1);
            assertThat(readiness(node).isWorthAwaiting(OneShard.INDEX)).isFalse();
            node.pass(8);
            node.close();
            node.start();
            node.background.pass(1);
            assertThat(readiness(node).isWorthAwaiting(OneShard.INDEX)).isTrue();
            node.background.runAll();
            assertThat(readiness(node).isWorthAwaiting(OneShard.INDEX)).isFalse();
        }
    }

    private static Readiness readiness(JoinedShards node) {
        return node.store.joinIndices().readiness();
    }

    /** Numbers are learnt on a thread of their own. The clock runs meanwhile, so the wish may have to be made again. */
    private static void awaitEpoch(JoinedShards node, Origin origin, long epoch, WarmHints wishes) {
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (node.store
                .joinIndices()
                .locate(origin, Vector.of(Type.TEXT, List.of("k1")))
                .filter(sets -> sets.getFirst().extent().name().epoch() == epoch)
                .isEmpty()) {
            assertThat(System.nanoTime() - deadline).as("it is never built").isNegative();
            readiness(node).prepareFor(wishes);
            node.pass(1);
        }
    }
}
