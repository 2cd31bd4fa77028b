package io.cutline.cluster.raft;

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
    List<String> all() {
        return Stream.concat(current.stream(), previous.stream()).distinct().toList();
    }

    boolean isQuorum(Collection<String> nodes) {
        return isMajority(nodes, current) && (previous.isEmpty() || isMajority(nodes, previous));
    }

    /** Whether Ratis lets this node stand. */
    boolean isEligible(String node) {
        return current.contains(node) && (previous.isEmpty() || previous.contains(node));
    }

    boolean isOnly(String node) {
        return all().equals(List.of(node));
    }

    /** Whether this node is the only voter of either half. */
    boolean hasAlone(String node) {
        return current.equals(List.of(node)) || previous.equals(List.of(node));
    }

    /**
     * The voters after the next removal on the way to {@code target}. One that is not voting goes first. Empty if those that
     * are voting would be no majority of the rest, since a change that cannot be committed cannot be undone either.
     */
    Optional<List<String>> withOneLess(List<String> target, Collection<String> voting) {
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
