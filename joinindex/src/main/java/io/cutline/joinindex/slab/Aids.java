package io.cutline.joinindex.slab;

import java.util.Set;

/**
 * What runs derive from their columns, to be read faster. A scan does without whatever is missing.
 *
 * @param filtered the columns that get {@link Planes}
 */
public record Aids(Set<Stored> filtered, Set<Link> links) {
    public static final Aids NONE = new Aids(Set.of(), Set.of());
}
