package io.cutline.shard.join;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;
import java.util.Optional;

/**
 * Joins a scan's rows to the <i>members</i> of some sets of numbers. Wherever the scan's output names the key column, it has the
 * member's <i>tag</i> instead, as an integer.
 *
 * <p>A member's <i>place</i> is its rank, counted through the sets in turn. So it means the same on every node, however that has laid
 * out its rows.
 *
 * @param column the key, among the scan's columns. Equal values of it and of the origin's key must have equal codes, as an integer
 *     and a bigint do. No two joins of a scan have the same position, though the same column may stand at both
 * @param sets by rising shard, and at most one for each. An empty one tells of its shard's numbering, which helps to lay rows out well
 * @param codeBases one for each set. A member's tag is that plus its code
 * @param givesPlaces whether its tag is its place instead
 * @param classes if present, it has the members and their tags, and there are no sets. Such members have no places, so all of them are
 *     joined at once, as if they were place 0. With {@code givesPlaces} the output has the key itself, and with {@link Match#MEMBER_ONCE}
 *     the tag
 */
public record IndexJoin(
        int column,
        Origin origin,
        List<NumberSet> sets,
        int[] codeBases,
        boolean givesPlaces,
        Match match,
        @Since(9) @Added(tag = 0) Optional<ClassSet> classes) {
    public IndexJoin {
        if (classes.isPresent() && !sets.isEmpty()) {
            throw new IllegalArgumentException("members that are given as classes have no numbers");
        }
        int last = -1;
        for (NumberSet set : sets) {
            int shard = set.extent().name().shard();
            if (shard <= last || shard >= origin.shards()) {
                throw new IllegalArgumentException(
                        "shard %d follows %d, of %d".formatted(shard, last, origin.shards()));
            }
            last = shard;
        }
    }

    public IndexJoin(
            int column, Origin origin, List<NumberSet> sets, int[] codeBases, boolean givesPlaces, Match match) {
        this(column, origin, sets, codeBases, givesPlaces, match, Optional.empty());
    }

    public IndexJoin(int column, Origin origin, ClassSet classes, boolean givesKeys, Match match) {
        this(column, origin, List.of(), new int[0], givesKeys, match, Optional.of(classes));
    }

    public enum Match {
        /** A row is given once for each member that spells its key. */
        @Tag(0)
        PAIRS,
        /** It is given once, for the first of those members. */
        @Tag(1)
        ROW_ONCE,
        /** As {@link #PAIRS}, and a row with no member is given once with a NULL tag. Not for the join that drives. */
        @Tag(2)
        KEEP_UNMATCHED,
        /** Each member that has a matching row is given once, and no other column is. Only for the join that drives. */
        @Tag(3)
        MEMBER_ONCE
    }

    /** How many places there are. */
    public int size() {
        return classes.isPresent()
                ? 1
                : Math.toIntExact(sets.stream().mapToLong(NumberSet::size).sum());
    }

    /** How many members there are, or about how many if they are given as classes. */
    public int members() {
        return classes.map(ClassSet::expectedSize).orElseGet(this::size);
    }
}
