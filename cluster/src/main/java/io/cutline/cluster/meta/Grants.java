package io.cutline.cluster.meta;

import io.cutline.cluster.state.ClusterState;
import io.cutline.cluster.state.Deletion;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The {@link Lease}s that the metadata's leader has granted, and so when a deletion may finish. It starts afresh in each
 * term, and assumes that every node was granted one just before. Not thread-safe.
 */
final class Grants {
    private static final long LAPSED_NANOS = Lease.surelyLapsed(Lease.LENGTH).toNanos();

    /** @param closed the deleted indices that the node has heard of, and of which it has no replica open */
    private record Asked(long atNanos, Set<UUID> closed) {}

    private final long termBeganNanos;
    private final Map<String, Asked> lastAsked = new HashMap<>();
    /** When each deletion was first seen here. Any lease asked for later came with news of it. */
    private final Map<UUID, Long> seenNanos = new HashMap<>();

    private OptionalLong confirmedNanos = OptionalLong.empty();

    Grants(long nowNanos) {
        termBeganNanos = nowNanos;
    }

    /** A quorum that was asked at this time knew of no later leader. */
    void confirmed(long askedNanos) {
        confirmedNanos = OptionalLong.of(askedNanos);
    }

    void asked(String node, Set<UUID> closed, long nowNanos) {
        lastAsked.put(node, new Asked(nowNanos, closed));
    }

    /**
     * The lease for a request that came at {@code askedNanos}. It ends within {@link Lease#LENGTH} of the last confirmation, and
     * so of the start of any later term. A node that is not listed gets none, since a later leader would not wait for it.
     */
    Duration grant(String node, long askedNanos, ClusterState state) {
        if (confirmedNanos.isEmpty() || !state.nodes().containsKey(node)) {
            return Duration.ZERO;
        }
        return Lease.LENGTH.minusNanos(Math.clamp(askedNanos - confirmedNanos.getAsLong(), 0, Lease.LENGTH.toNanos()));
    }

    /** A deletion whose groups are all fenced, and from whose index no node can answer any more. */
    Optional<Deletion> finished(ClusterState state, long nowNanos) {
        Set<UUID> pending =
                state.deletions().values().stream().map(Deletion::index).collect(Collectors.toSet());
        seenNanos.keySet().retainAll(pending);
        pending.forEach(index -> seenNanos.putIfAbsent(index, nowNanos));
        return state.deletions().values().stream()
                .filter(deletion -> isFenced(deletion, state) && noneCanAnswer(deletion, state, nowNanos))
                .findFirst();
    }

    /** A node that was forgotten is, on the operator's word, stopped for good. */
    private boolean isFenced(Deletion deletion, ClusterState state) {
        return deletion.unfenced(
                        node -> hasClosed(node, deletion) || !state.nodes().containsKey(node), state::isSupplanting)
                .isEmpty();
    }

    private boolean noneCanAnswer(Deletion deletion, ClusterState state, long nowNanos) {
        return nowNanos - seenNanos.get(deletion.index()) > LAPSED_NANOS
                || everyHolder(node -> hasClosed(node, deletion), state, nowNanos);
    }

    /** Whether this is true of every node that may hold a lease. A node cannot speak for its predecessor. */
    boolean everyHolder(Predicate<String> test, ClusterState state, long nowNanos) {
        Set<String> holders = new HashSet<>(state.nodes().keySet());
        holders.addAll(lastAsked.keySet());
        return holders.stream()
                .allMatch(node -> (test.test(node) && !state.isSupplanting(node)) || hasLapsed(node, nowNanos));
    }

    private boolean hasClosed(String node, Deletion deletion) {
        return lastAsked.containsKey(node) && lastAsked.get(node).closed().contains(deletion.index());
    }

    private boolean hasLapsed(String node, long nowNanos) {
        return nowNanos - (lastAsked.containsKey(node) ? lastAsked.get(node).atNanos() : termBeganNanos) > LAPSED_NANOS;
    }
}
