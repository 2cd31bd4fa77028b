package io.cutline.cluster.data;

import io.cutline.raft.recovery.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * Which entries a group's state was made of: the last of each recent term. Numbers cannot tell that, since a group that has
 * lost writes gives their numbers to new ones. Every replica works out the same from the log.
 *
 * @param forgottenThrough nothing is known of this term and those before it
 * @param ends for each later term that has entries, in order
 */
public record LogLineage(long forgottenThrough, List<Mark> ends) {
    /** If so many terms with writes pass and no cut covers the group, it can no longer show that it has lost nothing. */
    private static final int TERMS_KEPT = 1000;

    /** These go with every answer about a cut, and the rest only when the assembler asks. */
    private static final int RECENT_TERMS = 8;

    /**
     * Names one entry.
     *
     * @param termBeganMillis the time in its term's first entry. A lone replica on an old disk leads in the same terms again
     */
    public record Mark(long term, long termBeganMillis, long index) {
        public static final Mark NONE = new Mark(0, 0, -1);

        /** Of two marks of one log. */
        public Mark orLater(Mark other) {
            return other.index > index ? other : this;
        }

        /** Whether both are of one leader's term, and a log with this entry therefore has the other. */
        public boolean implies(Mark other) {
            return term == other.term && termBeganMillis == other.termBeganMillis && index >= other.index;
        }
    }

    /** For a state of which only the last position is known. */
    public static LogLineage unknownThrough(Machine.Position position) {
        return new LogLineage(position.term(), List.of());
    }

    public Mark last() {
        return ends.isEmpty() ? Mark.NONE : ends.getLast();
    }

    /** With one more entry, which its leader made at that time. */
    public LogLineage then(Machine.Position position, long timeMillis) {
        if (position.term() <= forgottenThrough) {
            return this;
        }
        List<Mark> next = new ArrayList<>(ends);
        long began = last().term() == position.term() ? next.removeLast().termBeganMillis() : timeMillis;
        next.add(new Mark(position.term(), began, position.index()));
        long forgotten = next.size() > TERMS_KEPT ? next.removeFirst().term() : forgottenThrough;
        return new LogLineage(forgotten, next);
    }

    LogLineage recent() {
        int older = ends.size() - RECENT_TERMS;
        return older > 0 ? new LogLineage(ends.get(older - 1).term(), ends.subList(older, ends.size())) : this;
    }

    /** Whether it goes back as far as the entry's term. */
    public boolean reaches(Mark mark) {
        return mark.equals(Mark.NONE) || mark.term() > forgottenThrough;
    }

    /** Whether the entry must be taken for lost. One from before a lineage was kept is not. */
    public boolean lacks(Mark mark) {
        if (!reaches(mark)) {
            return ends.size() >= TERMS_KEPT;
        }
        return !mark.equals(Mark.NONE) && ends.stream().noneMatch(end -> end.implies(mark));
    }
}
