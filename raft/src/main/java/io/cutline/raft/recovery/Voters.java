package io.cutline.raft.recovery;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A group's configuration.
 *
 * @param previous the voters being left behind, while a change is under way; otherwise empty
 */
public record Voters(List<String> current, List<String> previous) {
    public List<String> all() {
        return Stream.concat(current.stream(), previous.stream()).distinct().toList();
    }

    public boolean isQuorum(Collection<String> nodes) {
        return isMajority(nodes, current) && (previous.isEmpty() || isMajority(nodes, previous));
    }

    /** Whether this node is a voter both before and after any change that is under way. */
    public boolean isEligible(String node) {
        return current.contains(node) && (previous.isEmpty() || previous.contains(node));
    }

    public boolean halfAdds(String node) {
        return current.contains(node) && !isEligible(node);
    }

    /** A newcomer may have the best log. But it never stands against a lone voter, which takes its terms without asking. */
    public boolean mayStand(String node) {
        return isEligible(node) || (halfAdds(node) && previous.size() > 1);
    }

    public boolean isOnly(String node) {
        return all().equals(List.of(node));
    }

    /** Whether Ratis would elect this node without asking another. */
    public boolean letsLeadAlone(String node) {
        return current.equals(List.of(node)) || previous.equals(List.of(node));
    }

    /**
     * The voters to send a follower in place of these, which later ones have replaced, if its log must not end in them. As the only
     * voter it would elect itself, ask nobody, and lead with a fraction of the log. Half added, it is no heir
     * and cannot always stand, so it is told what the next entry about voters will tell it.
     */
    public Optional<List<String>> standInFor(String follower, Voters today) {
        if (letsLeadAlone(follower)) {
            return Optional.of(today.current);
        }
        return halfAdds(follower) ? Optional.of(current) : Optional.empty();
    }

    /**
     * The voters after the next removal on the way to {@code target}. One that is not voting goes first. Empty if those that
     * are voting would be no majority of the rest, since a change that cannot be committed cannot be undone either.
     */
    public Optional<List<String>> withOneLess(List<String> target, Collection<String> voting) {
        return current.stream()
                .filter(voter -> !target.contains(voter))
                .min(Comparator.comparing(voting::contains))
                .map(leaver ->
                        current.stream().filter(voter -> !voter.equals(leaver)).toList())
                .filter(rest -> isMajority(voting, rest));
    }

    private static boolean isMajority(Collection<String> nodes, List<String> voters) {
        return 2 * voters.stream().filter(nodes::contains).count() > voters.size();
    }
}
