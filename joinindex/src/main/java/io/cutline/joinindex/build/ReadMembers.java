package io.cutline.joinindex.build;

import io.cutline.joinindex.slab.Sight;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.ShardReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Which of a projection's members serve some readers. The scans at one cut share it, so that each does not look up every shard. It never
 * changes, and members do, so a scan asks {@link #allServe} before it relies on it.
 */
final class ReadMembers {
    private final Member[] members;
    private final List<Integer> numbers = new ArrayList<>();
    private final Sight sight;
    private final List<ShardReader> others;

    /** @param others the readers that none of the members serves */
    ReadMembers(List<Member> members, Sight sight, List<ShardReader> others) {
        this.members = members.toArray(Member[]::new);
        members.forEach(member -> numbers.add(member.number));
        this.sight = sight;
        this.others = List.copyOf(others);
    }

    /** Each one's number, in the order of their readers. */
    List<Integer> numbers() {
        return numbers;
    }

    Sight sight() {
        return sight;
    }

    List<ShardReader> others() {
        return others;
    }

    /** Whether each has these columns now, and is exact at its reader's number. */
    boolean allServe(Fitness fitness) {
        for (Member member : members) {
            if (!fitness.serves(member, sight.of(member.number))) {
                return false;
            }
        }
        return true;
    }

    /** Members mostly share one list of columns, which it need look through only once. For one thread. */
    static final class Fitness {
        private final Collection<Stored> needed;
        private List<Stored> sufficient;

        Fitness(Collection<Stored> needed) {
            this.needed = needed;
        }

        @SuppressWarnings("ReferenceEquality")
        boolean serves(Member member, long seqNo) {
            if (seqNo > member.followed() || seqNo < member.floor() || member.isGone()) {
                return false;
            }
            List<Stored> columns = member.columns();
            sufficient = columns == sufficient || columns.containsAll(needed) ? columns : null;
            return sufficient != null;
        }
    }
}
