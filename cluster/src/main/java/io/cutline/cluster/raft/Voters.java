package io.cutline.cluster.raft;

import java.util.Collection;
import java.util.List;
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

    /** Whether this node is the only voter of either half. */
    boolean hasAlone(String node) {
        return current.equals(List.of(node)) || previous.equals(List.of(node));
    }

    private static boolean isMajority(Collection<String> nodes, List<String> voters) {
        return 2 * voters.stream().filter(nodes::contains).count() > voters.size();
    }
}
