package io.cutline.metadata;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's replicas beyond its voters. They are sent what has been committed, serve reads, and count in no quorum.
 *
 * @param members the nodes whose learners have been filled
 * @param target the nodes that should have one. The group's leader makes them the members once all have caught up
 * @param guests those of them that are there only for their own queries. They count toward no number of replicas
 */
public record Learners(
        List<String> members,
        List<String> target,
        @Since(9) @Added(tag = 0) List<String> guests) {
    public static final Learners NONE = new Learners(List.of(), List.of());

    public Learners {
        guests = guests.isEmpty()
                ? List.of()
                : guests.stream()
                        .filter(node -> members.contains(node) || target.contains(node))
                        .toList();
    }

    public Learners(List<String> members, List<String> target) {
        this(members, target, List.of());
    }

    public Learners withoutGuests() {
        return new Learners(without(members, guests), without(target, guests));
    }

    /** Every node that may have a learner now. */
    public List<String> hosts() {
        return Stream.concat(members.stream(), target.stream()).distinct().toList();
    }

    /** The nodes whose learners are being filled. */
    public List<String> arrivals() {
        return without(target, members);
    }

    public boolean moving() {
        return members.size() != target.size() || !members.containsAll(target);
    }

    public Learners movingTo(List<String> nodes) {
        return new Learners(members, nodes, guests);
    }

    public Learners settled() {
        return new Learners(target, target, guests);
    }

    /** A learner that is to become a voter goes on serving reads until it is one. */
    Learners promoting(List<String> voters) {
        return movingTo(without(target, voters));
    }

    Learners promoted(List<String> voters) {
        return new Learners(without(members, voters), without(target, voters), guests);
    }

    private static List<String> without(List<String> nodes, List<String> left) {
        return nodes.stream().filter(node -> !left.contains(node)).toList();
    }
}
