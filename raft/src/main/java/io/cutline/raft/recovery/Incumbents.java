package io.cutline.raft.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The nonce under which each voter was last admitted. A node that hangs may be replaced under its name, and wake later, still
 * trusted in its own eyes. So only the incumbent's vote, acknowledgement and term count.
 *
 * <p>A leader seats a nonce before it appends the marker that admits it, and sends the incumbents with every append. Whoever has the
 * marker therefore knows the new incumbent, and whoever lacks it can no longer be elected or confirmed. Nothing is stored, since
 * a replica is trusted only after an append or a recovery election.
 *
 * <p>A seat outlasts its voter's removal, because a follower whose log is behind still takes that node for a voter.
 *
 * @param term that of the leader that wrote this
 * @param edition orders what one leader wrote
 */
public record Incumbents(long term, long edition, Map<String, Long> nonces) {
    public static final Incumbents NONE = new Incumbents(0, 0, Map.of());
    static final Comparator<Incumbents> BY_AGE =
            Comparator.comparingLong(Incumbents::term).thenComparingLong(Incumbents::edition);

    public Optional<Long> of(String node) {
        return Optional.ofNullable(nonces.get(node));
    }

    /** Whether another holds the seat of the node that has this nonce. */
    boolean displace(String node, long nonce) {
        return of(node).filter(seated -> seated != nonce).isPresent();
    }

    /** Whether {@code earlier} seated any of these nodes, and all of those have been displaced. */
    boolean displaceAll(List<String> nodes, Incumbents earlier) {
        List<String> seated = nodes.stream().filter(earlier.nonces::containsKey).toList();
        return !seated.isEmpty() && seated.stream().noneMatch(node -> of(node).equals(earlier.of(node)));
    }

    /** The next edition. A leader that has since followed a later one changes nothing. */
    Incumbents seat(long inTerm, String node, long nonce) {
        if (inTerm < term) {
            return this;
        }
        Map<String, Long> next = new TreeMap<>(nonces);
        next.put(node, nonce);
        return new Incumbents(inTerm, edition + 1, next);
    }
}
