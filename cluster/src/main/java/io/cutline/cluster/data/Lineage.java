package io.cutline.cluster.data;

import io.cutline.cluster.raft.Machine;
import java.util.ArrayList;
import java.util.List;

/**
 * Which entries a group's state was made of: the last of each recent term. Numbers cannot tell that, since a group that has
 * lost writes gives their numbers to new ones. Every replica works out the same from the log.
 *
 * @param forgottenThrough nothing is known of this term and those before it
 * @param ends for each later term that has entries, in order
 */
public record Lineage(long forgottenThrough, List<Mark> ends) {
    /** It goes with every answer about a cut. A loss is missed only if so many terms pass before one is given. */
    private static final int TERMS_KEPT = 8;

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
    }

    /** For a state of which only the last position is known. */
    public static Lineage unknownThrough(Machine.Position position) {
        return new Lineage(position.term(), List.of());
    }

    public Mark last() {
        return ends.isEmpty() ? Mark.NONE : ends.getLast();
    }

    /** With one more entry, which its leader made at that time. */
    public Lineage then(Machine.Position position, long timeMillis) {
        if (position.term() <= forgottenThrough) {
            return this;
        }
        List<Mark> next = new ArrayList<>(ends);
        long began = last().term() == position.term() ? next.removeLast().termBeganMillis() : timeMillis;
        next.add(new Mark(position.term(), began, position.index()));
        long forgotten = next.size() > TERMS_KEPT ? next.removeFirst().term() : forgottenThrough;
        return new Lineage(forgotten, next);
    }

    /** True only if the entry is certainly not among these. */
    public boolean lacks(Mark mark) {
        return mark.term() > forgottenThrough
                && ends.stream()
                        .noneMatch(end -> end.term() == mark.term()
                                && end.termBeganMillis() == mark.termBeganMillis()
                                && end.index() >= mark.index());
    }
}
