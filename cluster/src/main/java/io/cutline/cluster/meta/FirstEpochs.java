package io.cutline.cluster.meta;

import io.cutline.core.knob.Knob;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.DeletedNames;
import io.cutline.metadata.IndexInfo;
import java.security.SecureRandom;
import java.time.Instant;

/**
 * Chooses the epoch in which an index begins. A condition on a document names a number and a term, and no index. So one that takes another's
 * place must use none of its terms.
 */
public final class FirstEpochs {
    /** At 0 the wall clock counts as set back, which must change no answer. */
    private static final Knob HEEDS_CLOCK = new Knob("epochs.heeds_clock", 1, 0);

    private FirstEpochs() {}

    /**
     * The index as it is to be created. A restored one follows its source, which may have been in another cluster, and any other follows those
     * that a loss of metadata has forgotten. {@link Command.CreateIndex} then puts it after a deleted index of its name.
     */
    public static IndexInfo plan(IndexInfo index, ClusterState state) {
        if (!WireLevel.allows(9)) {
            return index;
        }
        return index.notBeforeEpoch(
                index.isWhole() ? Era.of(state.version()).number() : above(index.lastEpoch(), state));
    }

    /** Above every epoch whose terms a row of the cluster may have. The clock also gets past those that the cluster has no record of. */
    public static int unused(ClusterState state) {
        return above(0, state);
    }

    private static int above(int least, ClusterState state) {
        int last = state.indices().values().stream()
                .mapToInt(IndexInfo::lastEpoch)
                .reduce(
                        Math.max(
                                least,
                                state.deletedNames()
                                        .map(DeletedNames::lastEpoch)
                                        .orElse(0)),
                        Math::max);
        return new Era(Math.max(last, Era.of(state.version()).number()))
                .next(HEEDS_CLOCK.value() == 0 ? Instant.EPOCH : Instant.now(), new SecureRandom())
                .number();
    }
}
