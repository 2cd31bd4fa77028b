package io.cutline.cluster.meta;

import io.cutline.core.knob.Knob;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.RaftReplica;
import java.security.SecureRandom;
import java.time.Instant;

/**
 * Chooses the epoch in which an index begins or goes on. A condition on a document names a number and a term, and no index, and an alias or a
 * restore may put any index in another's place. So no two use the same terms. The log's entry settles the epoch, since others may be planned at once.
 */
public final class FirstEpochs {
    /** At 0 the wall clock counts as set back, which must change no answer. */
    private static final Knob HEEDS_CLOCK = new Knob("epochs.heeds_clock", 1, 0);

    private FirstEpochs() {}

    /** A restored index also follows its source, which may have been in another cluster, and any other those that a loss of metadata has forgotten. */
    public static Command.CreateIndex create(IndexInfo index, ClusterState state) {
        if (!WireLevel.allows(9)) {
            return new Command.CreateIndex(index);
        }
        int least = index.isWhole() ? Era.of(state.version()).number() : above(index.lastEpoch(), state);
        return new Command.CreateIndex(index.notBeforeEpoch(least), WireLevel.allows(10));
    }

    /** A loss of metadata may have forgotten an epoch of this very index, which followed others that are ahead of the clock. */
    public static Command.AcceptLoss accept(Command.AcceptLoss loss, ClusterState state) {
        if (!WireLevel.allows(10)) {
            return loss;
        }
        return loss.notBeforeEpoch(Era.of(state.version()).number() > 0 ? unused(state) : 1);
    }

    /**
     * The term before a new group's first election. Its place in the epoch goes by the index's uuid. That keeps apart, all but certainly, indices
     * that the metadata cannot: those of different clusters, and those made below wire level 10. Half of the epoch is left for elections.
     */
    public static long startingTerm(IndexInfo index) {
        long offset = WireLevel.allows(9)
                ? Math.floorMod(index.uuid().hashCode(), RaftReplica.TERMS_SKIPPED_BY_FORCE / 2)
                : 0;
        return RaftReplica.firstTermOf(index.epoch()) + offset;
    }

    /** Above every epoch whose terms a row of the cluster may have. The clock also gets past those that the cluster has no record of. */
    public static int unused(ClusterState state) {
        return above(0, state);
    }

    private static int above(int least, ClusterState state) {
        int last = Math.max(least, state.firstUnusedEpoch() - 1);
        return new Era(Math.max(last, Era.of(state.version()).number()))
                .next(HEEDS_CLOCK.value() == 0 ? Instant.EPOCH : Instant.now(), new SecureRandom())
                .number();
    }
}
