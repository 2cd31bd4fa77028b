package io.cutline.joinindex.slab;

import java.util.Optional;
import java.util.Set;

/**
 * What runs derive from their columns, to be read faster. A scan does without whatever is missing.
 *
 * @param filtered the columns that get {@link Planes}
 * @param ranked those that get {@link Ceilings}. An empty one stands for the count of rows
 * @param highest the one that gets {@link HighestValues}
 */
public record Aids(
        Set<Stored> filtered,
        Set<Optional<Stored>> ranked,
        Set<Summed> summed,
        Optional<Stored> highest,
        Set<Link> links) {
    public static final Aids NONE = new Aids(Set.of(), Set.of(), Set.of(), Optional.empty(), Set.of());

    /** Asks for {@link RunningSums} of some columns, in the order of another or in none. */
    public record Summed(Optional<Stored> by, Set<Stored> columns) {}

    Aids withoutSums() {
        return new Aids(filtered, ranked, Set.of(), highest, links);
    }
}
