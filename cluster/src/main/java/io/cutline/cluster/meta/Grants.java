package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.Fences;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Holder;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@link Lease}s that the metadata's leader has granted, and so when an act that waits for them may finish. It starts afresh in
 * each term, and assumes that each of the state's holders was granted one just before. Not thread-safe.
 */
final class Grants {
    /** What an override has, once the leases have lapsed, to look again and to log its loss. */
    private static final Duration TIME_TO_ACCEPT = Duration.ofSeconds(30);

    /** How long each of a node's two leases lasts, from when it asked. */
    record Grant(Duration queries, Duration writes) {
        static final Grant NONE = new Grant(Duration.ZERO, Duration.ZERO);
    }

    /** @param closed the deleted indices that the process has heard of, and of which it has no replica open */
    private record Heard(long version, Set<UUID> closed) {
        static final Heard NOTHING = new Heard(0, Set.of());
    }

    private final Duration writeLease;
    private final LongUnaryOperator awake;
    private final OtherClocks otherClocks;
    private final long termBeganNanos;
    private final Map<Holder, Heard> heard = new HashMap<>();
    private final Map<Holder, Long> grantedNanos = new HashMap<>();
    private final PendingActs acts;

    private OptionalLong confirmedNanos = OptionalLong.empty();

    /** For a node that has seen no earlier state. */
    Grants(Duration writeLease, long nowNanos, LongUnaryOperator awake, OtherClocks otherClocks) {
        this(writeLease, nowNanos, awake, otherClocks, new PendingActs());
    }

    /** @param awake turns a reading of this node's clock into one without its leaps, since a jump here ends no lease elsewhere */
    Grants(Duration writeLease, long nowNanos, LongUnaryOperator awake, OtherClocks otherClocks, PendingActs acts) {
        this.acts = acts;
        this.otherClocks = otherClocks;
        this.awake = awake;
        this.writeLease = writeLease;
        termBeganNanos = nowNanos;
    }

    /** A quorum that was asked at this time knew of no later leader. */
    void confirmed(long askedNanos) {
        if (askedNanos - confirmedNanos.orElse(askedNanos) >= 0) {
            confirmedNanos = OptionalLong.of(askedNanos);
        }
    }

    boolean wasLatelyConfirmed(long nowNanos) {
        return confirmedNanos.isPresent()
                && unconfirmedAt(nowNanos) <= Lease.LENGTH.dividedBy(2).toNanos();
    }

    /** A later leader may have been elected while this node's clock stood still. */
    private long unconfirmedAt(long nanos) {
        long since = confirmedNanos.orElseThrow();
        return nanos - since + otherClocks.lostNanosSince(since);
    }

    void asked(Holder holder, long version, Set<UUID> closed) {
        heard.put(holder, new Heard(version, closed));
    }

    /**
     * The leases for a request that came at {@code askedNanos}. A process that is not listed as up gets none, since a later leader
     * might not wait for it.
     *
     * @param confirmed whether a quorum that was asked after the request came knew of no later leader. Each lease then ends within
     *     its length of the start of any later term, whatever this node's clocks have done
     */
    Grant grant(Holder holder, long askedNanos, boolean confirmed, ClusterState state) {
        if (!state.isUp(holder.node())
                || !holder.isInPlaceOf(Holder.of(state.nodes().get(holder.node())))) {
            return Grant.NONE;
        }
        grantedNanos.merge(holder, askedNanos, (last, _) -> last - askedNanos > 0 ? last : askedNanos);
        if (!state.listsAsUp(holder)) {
            // A dead process's late poll may get it listed. It then stands for its successor's lease.
            return Grant.NONE;
        }
        return confirmed ? new Grant(Lease.LENGTH, writeLease) : Grant.NONE;
    }

    /** An entry that has been waiting for leases to lapse, or for their holders to hear, and need wait no longer. */
    Optional<Command> due(ClusterState state, long nowNanos) {
        acts.see(state, nowNanos);
        return finishedDeletion(state, nowNanos)
                .or(() -> abandonedFreeze(state, nowNanos))
                .or(() -> lapsedLeases(state, nowNanos));
    }

    private Optional<Command> finishedDeletion(ClusterState state, long nowNanos) {
        return state.deletions().values().stream()
                .filter(deletion -> noneCanAnswer(deletion, state.holders(), Lease.LENGTH, nowNanos)
                        && deletion.groups().stream().allMatch(group -> isFenced(group, deletion, state, nowNanos)))
                .findFirst()
                .map(deletion -> new Command.FinishDeletion(deletion.index()));
    }

    /** The two ways do not mix: a follower needs no lease, so one whose lease has lapsed still counts in a quorum. */
    private boolean isFenced(GroupInfo group, Deletion deletion, ClusterState state, long nowNanos) {
        Predicate<String> hasClosed = node -> state.nodes().containsKey(node)
                && hasClosed(Holder.of(state.nodes().get(node)), deletion);
        return !state.mayHaveUnawareQuorum(group, hasClosed)
                || noneCanAnswer(deletion, named(group.voterHosts(), state), writeLease, nowNanos);
    }

    private boolean noneCanAnswer(Deletion deletion, Stream<Holder> holders, Duration lease, long nowNanos) {
        return hasPassed(Lease.surelyLapsed(lease), acts.seenNanos(deletion.index()), nowNanos)
                || holders.allMatch(holder -> hasClosed(holder, deletion) || hasLapsed(holder, lease, nowNanos));
    }

    /** The node that ran the override may have died. */
    private Optional<Command> abandonedFreeze(ClusterState state, long nowNanos) {
        Duration limit = Lease.surelyLapsed(writeLease).plus(TIME_TO_ACCEPT);
        return state.fences().freezes().stream()
                .filter(freeze -> hasPassed(limit, acts.seenNanos(freeze.id()), nowNanos))
                .findFirst()
                .map(freeze -> new Command.Thaw(freeze.id()));
    }

    private Optional<Command> lapsedLeases(ClusterState state, long nowNanos) {
        List<Fences.Lapsing> lapsed = state.fences().lapsing().stream()
                .filter(each -> hasLapsed(each.holder(), writeLease, nowNanos))
                .toList();
        return lapsed.isEmpty() ? Optional.empty() : Optional.of(new Command.EndLeases(lapsed));
    }

    /** Whether no process can begin a query by a state older than this. */
    boolean queriesGoBy(long version, ClusterState state, long nowNanos) {
        return state.version() >= version && haveHeard(state.holders(), version, Lease.LENGTH, nowNanos);
    }

    /** Whether none can serve a document or admit a user by one. */
    boolean writesGoBy(MetadataCalls.News news, ClusterState state, long nowNanos) {
        Stream<Holder> holders = news.nodes().map(nodes -> named(nodes, state)).orElseGet(state::holders);
        return state.version() >= news.version() && haveHeard(holders, news.version(), writeLease, nowNanos);
    }

    private boolean haveHeard(Stream<Holder> holders, long version, Duration lease, long nowNanos) {
        return holders.allMatch(holder ->
                heard.getOrDefault(holder, Heard.NOTHING).version() >= version || hasLapsed(holder, lease, nowNanos));
    }

    private static Stream<Holder> named(Collection<String> nodes, ClusterState state) {
        return nodes.stream().flatMap(state::holdersNamed);
    }

    private boolean hasClosed(Holder holder, Deletion deletion) {
        return heard.getOrDefault(holder, Heard.NOTHING).closed().contains(deletion.index());
    }

    private boolean hasLapsed(Holder holder, Duration lease, long nowNanos) {
        return hasPassed(Lease.surelyLapsed(lease), grantedNanos.getOrDefault(holder, termBeganNanos), nowNanos);
    }

    private boolean hasPassed(Duration time, long sinceNanos, long nowNanos) {
        return awake.applyAsLong(nowNanos) - awake.applyAsLong(sinceNanos) > time.toNanos();
    }
}
