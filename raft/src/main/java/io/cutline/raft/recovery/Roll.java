package io.cutline.raft.recovery;

import java.util.List;
import java.util.stream.Stream;

/**
 * Who votes in a group, by its owner's word. A log that may be old is checked against this.
 *
 * @param target where the members are moving
 * @param abandoned nodes of a target that was given up, which may have become voters
 */
public record Roll(List<String> members, List<String> target, List<String> abandoned) {
    public Roll(List<String> members, List<String> target) {
        this(members, target, List.of());
    }

    /**
     * Those whom a recovery election must hear. One of two voters and a newcomer make a quorum of three, which the other may never
     * have heard of. Giving up the move does not undo that.
     *
     * @param ofTwoVoters whether the claimant's log names just two
     */
    List<String> witnesses(boolean ofTwoVoters) {
        if (ofTwoVoters) {
            return Stream.of(members, target, abandoned).flatMap(List::stream).toList();
        }
        return members.size() > 2
                ? members
                : Stream.concat(members.stream(), target.stream()).toList();
    }
}
