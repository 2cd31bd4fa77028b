package io.cutline.joinindex.slab;

import java.util.Optional;
import java.util.Set;

/**
 * What runs derive from their columns, to be read faster. A scan does without whatever is missing.
 *
 * @param filtered the columns that get {@link Planes}
 * @param ranked those that get {@link Ceilings}. An empty one stands for the count of rows
 */
public record Aids(Set<Stored> filtered, Set<Optional<Stored>> ranked, Set<Link> links) {
    public static final Aids NONE = new Aids(Set.of(), Set.of(), Set.of());
}
