package io.cutline.plan.physical;

import java.util.List;
import java.util.Set;

/**
 * The ways to run a pipeline, in the order in which they are tried. All give the same rows. Each is offered only where its own estimate
 * says that it beats those after it, and the last can run any pipeline.
 */
public enum JoinMethod {
    /** An export that takes a few shards of its origin at a time. */
    BY_NUMBERS_IN_PARTS(Premise.JOIN_INDEX),
    /** The first groups by a sum, proved by bounds that a join index gives. */
    TOP_GROUPS_BY_NUMBERS(Premise.JOIN_INDEX, Premise.GROUP_BOUNDS),
    /** A {@link NumberedJoin}: sets of numbers go to the workers' join indices. */
    BY_NUMBERS(Premise.JOIN_INDEX),
    TOP_GROUPS_BY_KEYS(Premise.GROUP_BOUNDS),
    /** A {@link PartitionedJoin}, as tasks on several nodes. */
    DIVIDED,
    /** A table turns out to have no keys, so the source need not be read. */
    NO_KEYS,
    /** A {@link TopNPushdown}. */
    TOP_ROWS(Premise.ROW_BOUNDS),
    /** A page far into a sorted scan. */
    DEEP_OFFSET,
    /** A scan of an origin for a few keys, whose numbers another index's join index knows. */
    LOCATED(Premise.LOCATIONS),
    /** The tables' keys go to the shards as they are. */
    BY_KEYS;

    /** What a method counts on, and may find to be false. No other method that counts on the same is then tried. */
    public enum Premise {
        /** The origins have numbers at the cut, and a replica of each joined shard has the join index. */
        JOIN_INDEX,
        /** A few keys' sums lie above the bounds of all others. */
        GROUP_BOUNDS,
        /** The first rows of the join come from the first rows of one side. */
        ROW_BOUNDS,
        /** The origin can read rows by their numbers. */
        LOCATIONS
    }

    private static final List<JoinMethod> ALL = List.of(values());

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<Premise> premises;

    JoinMethod(Premise... premises) {
        this.premises = Set.of(premises);
    }

    public static List<JoinMethod> inOrder() {
        return ALL;
    }

    /** A method that has none never declines. */
    public Set<Premise> premises() {
        return premises;
    }

    /** Whether it reads by numbers itself, and not only through its parts. */
    public boolean readsNumbers() {
        return this == TOP_GROUPS_BY_NUMBERS || this == BY_NUMBERS || this == LOCATED;
    }
}
