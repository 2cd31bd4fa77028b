package io.cutline.cluster.witness;

import io.cutline.core.wire.Since;
import io.cutline.metadata.IndexInfo;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What groups' leaders have made of testimony.
 *
 * @param held the entries that they have
 */
@Since(value = 9, early = true)
public record Verdicts(Testimony held, List<Loss> losses) {
    public static final Verdicts NONE = new Verdicts(Testimony.NONE, List.of());

    /** A replica that a quorum of these voters confirms as leader lacks an entry of that epoch. */
    @Since(value = 9, early = true)
    public record Loss(UUID group, int epoch, List<String> voters) {
        /**
         * An old disk may name voters that the group has outgrown, and its node's state may be as old. Their quorum says nothing of the
         * group, which rebuilds that replica. So only the metadata's leader can tell whether this is the group's loss.
         */
        boolean isOf(IndexInfo index) {
            return epoch == index.epoch()
                    && index.groups().stream()
                            .anyMatch(listed -> listed.id().equals(group)
                                    && (voters.containsAll(listed.members()) || voters.containsAll(listed.target())));
        }
    }

    public Verdicts plus(Verdicts other) {
        return new Verdicts(
                held.plus(other.held),
                Stream.concat(losses.stream(), other.losses.stream()).toList());
    }
}
