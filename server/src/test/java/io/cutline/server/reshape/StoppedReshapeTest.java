package io.cutline.server.reshape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutline.cluster.meta.Command;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Reshape;
import io.cutline.metadata.Reshape.Stage;
import io.cutline.metadata.ReshapeChange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After an accepted loss the hidden index may have the only copy of some writes. Nothing that happens later may forget that. */
class StoppedReshapeTest {
    private static final String NAME = "orders";

    private final IndexInfo original = newIndex();
    private ClusterState state =
            new ClusterState(1, Map.of("n", new NodeInfo("n", "", "", "", "", true, false)), Map.of(NAME, original));

    private static IndexInfo newIndex() {
        GroupInfo group = new GroupInfo(UUID.randomUUID(), 0, 1, List.of("n"), List.of("n"));
        return new IndexInfo(
                NAME, UUID.randomUUID(), 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(group));
    }

    @BeforeEach
    void acceptALoss() {
        apply(new ReshapeChange.Begin(newIndex(), new Reshape.Terms(original.uuid(), 0, 1000), true));
        state = new Command.AcceptLoss(NAME, List.of(), List.of())
                .applyTo(state)
                .withVersion(state.version() + 1);
    }

    @Test
    void aLaterProblemDoesNotLetTheHiddenIndexGoUnforced() {
        Reshape.Progress later = reshape().progress().withProblem("a group has no leader");
        var _ = catchThrowable(
                () -> apply(new ReshapeChange.Advance(NAME, reshape().turn(), Stage.STOPPED, Stage.STOPPED, later)));

        requireForce();
    }

    @Test
    void norDoesALossOfMetadata() {
        state = state.withHistory(state.history().afterLoss(7, state.version() + 1, List.of()));
        apply(new ReshapeChange.Claim(NAME, reshape().turn()));
        apply(new ReshapeChange.Recover(NAME, reshape().turn(), false));

        requireForce();
    }

    @Test
    void aHiddenIndexWhoseLossWasAcceptedTakesItsEpochAlong() {
        state = state.withHistory(state.history().afterLoss(7, state.version() + 1, List.of()));
        apply(new ReshapeChange.Claim(NAME, reshape().turn()));
        for (int losses = 0; losses < 2; losses++) {
            state = new Command.AcceptLoss(Followers.otherName(NAME), List.of(), List.of()).applyTo(state);
        }
        apply(new ReshapeChange.Recover(NAME, reshape().turn(), true));
        int epoch = state.requireIndex(NAME).epoch();

        state = new Command.AcceptLoss(NAME, List.of(), List.of()).applyTo(state);

        assertThat(state.requireIndex(NAME).epoch()).isGreaterThan(epoch);
        requireForce(state.requireIndex(NAME));
    }

    private void requireForce() {
        requireForce(original);
    }

    private void requireForce(IndexInfo holder) {
        assertThatThrownBy(() -> apply(new ReshapeChange.Discard(NAME, holder.uuid(), Optional.empty(), false)))
                .hasMessageContaining("force=true");
    }

    private Reshape reshape() {
        return state.requireIndex(NAME).reshape().orElseThrow();
    }

    private void apply(ReshapeChange change) {
        state = change.applyTo(state).withVersion(state.version() + 1);
    }
}
