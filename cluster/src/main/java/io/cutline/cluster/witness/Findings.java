package io.cutline.cluster.witness;

import java.util.List;
import java.util.UUID;

/**
 * What is known after one hearing.
 *
 * @param testimony all that binds
 * @param unheard the listed nodes that did not testify in it, be they up or down
 */
public record Findings(Testimony testimony, List<String> unheard, WitnessRoll roll) {
    public static final Findings NONE = new Findings(Testimony.NONE, List.of(), WitnessRoll.EMPTY);

    /** The nodes whose word an only voter of this group still needs, if its disk may have gone back. */
    public List<String> awaitedBy(UUID group) {
        return roll.awaited(group, unheard, testimony);
    }
}
