package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.DeletedNames;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Restoring;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Any index may take another's place, so it must use none of its terms. */
class FirstEpochsTest {
    private static final List<String> HOSTS = List.of("a");
    private static final Restoring SNAPSHOT = new Restoring("r", "s", new UUID(0, 1), "sum", Optional.empty());

    private ClusterState state = ClusterState.EMPTY;
    private long made;

    @Test
    void noTwoIndicesShareAnEpochThoughTheyWerePlannedAtOnce() {
        var first = FirstEpochs.create(index("first"), state);
        var second = FirstEpochs.create(index("second"), state);
        var again = FirstEpochs.create(index("second"), state);
        apply(first);
        apply(second);
        assertThat(state.requireIndex("first").epoch()).isZero();
        assertThat(state.requireIndex("second").epoch()).isEqualTo(1);
        delete("second");
        apply(again);
        assertThat(state.requireIndex("second").epoch()).isEqualTo(2);
    }

    @Test
    void anAcceptedLossTakesNoOtherIndexsEpoch() {
        create(index("first"));
        Command.AcceptLoss loss = FirstEpochs.accept(new Command.AcceptLoss("first", List.of(), List.of()), state);
        IndexInfo second = create(index("second").inEpoch(loss.leastEpoch()));
        apply(loss);
        assertThat(state.requireIndex("first").epoch()).isGreaterThan(second.epoch());
    }

    @Test
    void norOneThatALossOfMetadataHasForgotten() {
        create(index("t"));
        create(index("ahead-of-the-clock").inEpoch(2_000_000_000));
        ClusterState before = state;
        var loss = new Command.AcceptLoss("t", List.of(), List.of());
        apply(FirstEpochs.accept(loss, state));
        int forgotten = state.requireIndex("t").epoch();

        state = before.withVersion(new Era(7).start() + 1);
        apply(FirstEpochs.accept(loss, state));

        assertThat(state.requireIndex("t").epoch()).isGreaterThan(forgotten);
    }

    @Test
    void indicesOfTwoClustersBeginAtDifferentTermsOfOneEpoch() {
        assertThat(Stream.of(index("t").inEpoch(3), index("t").inEpoch(3)).map(FirstEpochs::startingTerm))
                .doesNotHaveDuplicates()
                .allMatch(term -> Era.of(term).number() == 3);
    }

    /** A voter that replays them must come to the epochs that the groups have. */
    @Test
    void entriesWithoutAnOwnEpochFollowOnlyADeletedName() {
        assertThat(createAsBefore("t")).isZero();
        delete("t");
        assertThat(createAsBefore("other")).isZero();
        assertThat(createAsBefore("t")).isEqualTo(1);
        apply(new Command.AcceptLoss("other", List.of(), List.of()));
        assertThat(state.requireIndex("other").epoch()).isEqualTo(1);
    }

    @Test
    void noNameIsForgottenHoweverManyAreDeleted() {
        for (int i = 0; i < DeletedNames.MOST + 2; i++) {
            createAsBefore("t" + i);
            delete("t" + i);
        }
        assertThat(state.deletedNames().orElseThrow().hashes()).hasSize(DeletedNames.MOST);
        assertThat(createAsBefore("t0")).isPositive();
        assertThat(createAsBefore("t" + (DeletedNames.MOST + 1))).isPositive();
    }

    /** Its source's epoch is far ahead of the clock. */
    @Test
    void aRestoredIndexFollowsItsSourceAndEveryOtherUnderAnyName() {
        int source = 2_000_000_000;
        IndexInfo first = create(index("one").withRowsOfEpoch(source).restoredFrom(SNAPSHOT));
        assertThat(first.epoch()).isGreaterThan(source);
        apply(new Command.AcceptLoss("one", List.of(), List.of()));
        int last = state.requireIndex("one").epoch();
        assertThat(last).isGreaterThan(first.epoch());
        delete("one");
        assertThat(create(index("two").restoredFrom(SNAPSHOT)).epoch()).isGreaterThan(last);
    }

    @Test
    void aNewIndexFollowsThoseThatALossOfMetadataHasForgotten() {
        state = state.withVersion(new Era(7).start() + 1);
        assertThat(create(index("t")).epoch()).isEqualTo(7);
    }

    /** A voter that replays it must agree with one of an earlier build. */
    @Test
    void anEarlierLevelsDeletionNotesNothing() {
        create(index("t"));
        apply(new Command.DeleteIndex("t", Optional.empty(), false));
        assertThat(state.deletedNames()).isEmpty();
    }

    private IndexInfo index(String name) {
        GroupInfo group = GroupInfo.unstarted(new UUID(1, ++made), 0, 1, HOSTS);
        return new IndexInfo(name, new UUID(2, made), 0, false, IndexSettings.DEFAULT, Mapping.EMPTY, List.of(group));
    }

    private IndexInfo create(IndexInfo index) {
        apply(FirstEpochs.create(index, state));
        return state.requireIndex(index.name());
    }

    private int createAsBefore(String name) {
        apply(new Command.CreateIndex(index(name)));
        return state.requireIndex(name).epoch();
    }

    private void delete(String name) {
        UUID uuid = state.requireIndex(name).uuid();
        apply(new Command.DeleteIndex(name));
        apply(new Command.FinishDeletion(uuid));
    }

    /** By way of the delta, as a node that is no voter learns it. */
    private void apply(Command command) {
        ClusterState next = command.applyTo(state);
        Codec<StateDelta> codec = Codec.of(StateDelta.class);
        state = codec.decode(codec.encode(StateDelta.between(state, next))).applyTo(state);
        assertThat(state).isEqualTo(next);
    }
}
