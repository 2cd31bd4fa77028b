package io.cutline.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.meta.Command;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Restoring;
import io.cutline.snapshot.archive.Damaged;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SetbacksTest {
    private static final UUID INDEX = new UUID(1, 1);
    private static final GroupInfo GROUP = GroupInfo.unstarted(new UUID(2, 2), 0, 1, List.of("a", "b", "c"));

    private final Setbacks setbacks = new Setbacks();

    @Test
    void eachPieceBeginsTheMinuteAgain() {
        assertThat(isHopeless(new IOException(), 0)).isFalse();
        setbacks.pieceArrived(INDEX, "r");
        assertThat(isHopeless(new IOException(), 65)).isFalse();
        assertThat(isHopeless(new IOException(), 125)).isTrue();
    }

    @Test
    void anIndexThatWaitsForItsTurnIsNotFailingWhileItsRepositoryServesOthers() {
        assertThat(isHopeless(new IOException(), 0)).isFalse();
        setbacks.pieceArrived(new UUID(3, 3), "r");
        assertThat(isHopeless(new IOException(), 85)).isFalse();
        setbacks.pieceArrived(new UUID(3, 3), "another");
        assertThat(isHopeless(new IOException(), 145)).isTrue();
    }

    @Test
    void oneBadReplyOrALateMountIsNoDamage() {
        assertThat(isHopeless(new Damaged("other bytes"), 0)).isFalse();
        assertThat(isHopeless(new Damaged.Missing("piece"), 50)).isFalse();
        assertThat(isHopeless(new Damaged("other bytes"), 50)).isTrue();
    }

    @Test
    void aRestoreGoesOnWithoutOneVoterAndFailsWithTheNext() {
        ClusterState state = ClusterState.EMPTY.withIndex(
                new IndexInfo("i", INDEX, 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(GROUP))
                        .restoredFrom(new Restoring("r", "s", INDEX, "", Optional.empty())));

        ClusterState without = giveUp(state, GROUP, "c");
        GroupInfo next = without.requireIndex("i").groupOf(0);
        assertThat(next.members()).containsExactly("a", "b");
        assertThat(giveUp(without, GROUP, "c").requireIndex("i").describeNotOpen())
                .contains("is being restored");
        assertThat(giveUp(without, next, "a").requireIndex("i").describeNotOpen())
                .contains("no route");
    }

    private boolean isHopeless(IOException failure, int seconds) {
        return setbacks.isHopeless(
                INDEX, "r", failure, Duration.ofSeconds(seconds).toNanos());
    }

    private static ClusterState giveUp(ClusterState state, GroupInfo group, String node) {
        return Setbacks.outcome(state, group.id(), node, new Command.FailRestore(INDEX, "no route"), new Random(1))
                .applyTo(state);
    }
}
