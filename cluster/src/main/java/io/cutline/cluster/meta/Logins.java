package io.cutline.cluster.meta;

import com.google.common.collect.Streams;
import io.cutline.cluster.NodeConfig;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Role;
import io.cutline.metadata.User;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * This node's view of the users, kept so that no node goes by one from before an acknowledged change. Thread-safe.
 *
 * <p>A node admits nobody without its write lease, so a change can always be acknowledged once those have lapsed. A quicker way
 * spares most of that wait. A node that has no lease on queries asks a quorum of any group what they know. So it is enough that
 * those shorter leases have lapsed, if every quorum of every group has a node that knows of the change.
 */
public final class Logins {
    /** How long a quorum's word is good for, from when it was asked. */
    private static final Duration WORD_LASTS = Duration.ofSeconds(3);

    /** For so long a node that is cut off may go by the word of a group that has since moved or gone. */
    private static final long REMEMBER_GROUPS_NANOS =
            Lease.surelyLapsed(NodeConfig.WRITE_LEASE).toNanos();

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** So that a large cluster without its metadata does not connect every node to every other. */
    private static final int GROUPS_AT_ONCE = 8;

    /** As of a version of the metadata, which is 0 on a node that has heard none since it started. */
    public record Known(
            long version,
            Map<String, User> users,
            @Added(tag = 1) Map<String, Role> roles) {}

    /** Takes the caller's version, and leaves the users out unless they are newer. */
    static final Rpc<Long, Known> ASK = Rpc.of("meta.users", Rpc.Lane.CONTROL, Long.class, Known.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final AwakeClock awake;
    private final MetadataView catalog;
    private final LongFunction<CompletableFuture<Void>> spreadToWriters;
    private final Lease word;
    private volatile Known told = new Known(0, Map.of(), Map.of());

    /** The rest is for the scheduler's thread. */
    private CompletableFuture<Void> lastWaiter = CompletableFuture.completedFuture(null);

    /** Groups as they were before their voters changed or they went, and when this node heard of that. */
    private final Map<GroupInfo, Long> formerGroups = new HashMap<>();

    private ClusterState seen = ClusterState.EMPTY;

    /** The last state before which a group may have come and gone unseen, and when this node heard it. */
    private record Gap(long version, long nanos) {}

    private volatile Optional<Gap> gap = Optional.empty();
    private boolean asking;
    private int firstGroup;

    /** @param spreadToWriters completes once no node has a write lease on a state older than a version */
    public Logins(
            Transport transport,
            Scheduler scheduler,
            MetadataView catalog,
            LongFunction<CompletableFuture<Void>> spreadToWriters) {
        this.transport = transport;
        this.scheduler = scheduler;
        awake = scheduler.awakeClock();
        this.catalog = catalog;
        this.spreadToWriters = spreadToWriters;
        word = new Lease(
                scheduler,
                catalog.otherClocks(),
                "this node reaches neither the metadata nor a majority of any group, so it cannot tell who may log in");
        transport.serve(ASK, (_, version) -> {
            Known known = known();
            return CompletableFuture.completedFuture(
                    known.version() > version ? known : new Known(known.version(), Map.of(), Map.of()));
        });
    }

    /** To be told of each new state, on the scheduler's thread. */
    public void see(ClusterState state) {
        long now = awake.nanoTime();
        Set<GroupInfo> present = state.groups().collect(Collectors.toSet());
        formerGroups.values().removeIf(nanos -> now - nanos > REMEMBER_GROUPS_NANOS);
        seen.groups()
                .filter(group -> group.started() && !present.contains(group))
                .forEach(group -> formerGroups.put(group, now));
        if (mayHaveMissedAGroup(seen, state)) {
            gap = Optional.of(new Gap(state.version(), now));
        }
        seen = state;
    }

    private static boolean mayHaveMissedAGroup(ClusterState before, ClusterState next) {
        if (next.version() <= before.version() + 1) {
            return false;
        }
        Map<UUID, Long> nextPlans =
                before.groups().collect(Collectors.toMap(GroupInfo::id, group -> group.generation() + 1));
        return !next.deleted().equals(before.deleted())
                || next.groups().anyMatch(group -> group.generation() > nextPlans.getOrDefault(group.id(), 0L));
    }

    /** The newest that this node has heard of. */
    public Map<String, User> users() {
        return known().users();
    }

    /** The same, with the roles of that version. */
    public Known known() {
        ClusterState own = catalog.state();
        Known heard = told;
        return heard.version() > own.version() ? heard : new Known(own.version(), own.users(), own.roles());
    }

    /**
     * Completes once {@link #users} has every change that {@link #awaitKnown} has let be acknowledged. That usually takes one
     * reply of any peer, for its clock. Fails with UNAVAILABLE on a node that has no write lease, or reaches no majority of any group.
     */
    public CompletableFuture<Void> current() {
        return catalog.otherClocks().catchUp().thenCompose(_ -> leased());
    }

    private CompletableFuture<Void> leased() {
        if (catalog.holdsLease()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> waiter = word.held();
        if (!waiter.isDone()) {
            scheduler.execute(() -> {
                lastWaiter = waiter;
                askQuorums();
            });
        }
        return CompletableFuture.allOf(waiter.thenCompose(_ -> catalog.writeLeased()));
    }

    private void askQuorums() {
        if (asking || lastWaiter.isDone()) {
            return;
        }
        asking = true;
        List<GroupInfo> groups = nextGroups();
        long askedNanos = scheduler.nanoTime();
        Set<String> answered = new HashSet<>();
        CompletableFuture<Boolean> vouched = new CompletableFuture<>();
        Set<String> voters = groups.stream()
                .flatMap(group -> group.voterHosts().stream())
                .collect(Collectors.toCollection(TreeSet::new));
        ask(voters, (node, known) -> {
                    if (known.version() > 0
                            && answered.add(node)
                            && groups.stream()
                                    .anyMatch(group -> !group.quorumAmong(answered::contains)
                                            .isEmpty())) {
                        word.extend(askedNanos, WORD_LASTS);
                        vouched.complete(true);
                    }
                })
                .thenRun(() -> vouched.complete(false));
        vouched.thenAccept(found -> {
            firstGroup += found ? 0 : GROUPS_AT_ONCE;
            scheduler.schedule(RETRY_PAUSE, () -> {
                asking = false;
                askQuorums();
            });
        });
    }

    /** This node's own come first. It stays with those that answer, and otherwise goes round them all. */
    private List<GroupInfo> nextGroups() {
        Set<Set<String>> seen = new HashSet<>();
        List<GroupInfo> groups = catalog.state()
                .groups()
                .filter(group -> group.started() && seen.add(Set.copyOf(group.voterHosts())))
                .sorted(Comparator.comparing(group -> !group.isOn(transport.self())))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(groups, -firstGroup);
        return groups.stream().limit(GROUPS_AT_ONCE).toList();
    }

    /**
     * Completes once no node can go by a user or role that this node knows to have changed. If some node has just gone silent, that takes as long as a lease
     * on queries. If those that have may be a majority of some group, it takes as long as a write lease.
     */
    public CompletableFuture<Void> awaitKnown() {
        Spread spread = new Spread();
        scheduler.execute(spread::askTheRest);
        return spread.done;
    }

    /** One wait for a version to be known. */
    private final class Spread {
        private final long version = Math.max(catalog.lastRevocation(), told.version());
        private final long startNanos = awake.nanoTime();
        private final Set<String> heard = new HashSet<>();
        private final CompletableFuture<Void> done = spreadToWriters.apply(version);

        /** Until then, some node may go by a group that this one knows nothing of. */
        private final CompletableFuture<Void> beyondGap = gap.filter(
                        last -> startNanos - last.nanos() <= REMEMBER_GROUPS_NANOS)
                .map(last -> last.version() >= version ? done : spreadToWriters.apply(last.version()))
                .orElseGet(() -> CompletableFuture.completedFuture(null));

        void askTheRest() {
            ask(unheard(), (node, known) -> {
                        if (known.version() >= version) {
                            heard.add(node);
                        }
                    })
                    .thenRun(this::judge);
        }

        private List<String> unheard() {
            return catalog.state().nodes().keySet().stream()
                    .filter(node -> !heard.contains(node))
                    .toList();
        }

        private void judge() {
            Duration lastWord = Lease.surelyLapsed(WORD_LASTS);
            boolean queriesWillHaveEnded = awake.nanoTime() - startNanos
                    >= Lease.surelyLapsed(Lease.LENGTH).minus(lastWord).toNanos();
            if (queriesWillHaveEnded && beyondGap.isDone() && everyQuorumKnows()) {
                awake.onceAt(awake.nanoTime() + lastWord.toNanos(), () -> done.complete(null));
            } else if (!done.isDone()) {
                scheduler.schedule(RETRY_PAUSE, this::askTheRest);
            }
        }

        /** A node that has not heard of a deletion still goes by the word of that index's groups. */
        private boolean everyQuorumKnows() {
            ClusterState now = catalog.state();
            return Streams.concat(
                            formerGroups.keySet().stream()
                                    .filter(group ->
                                            awake.nanoTime() - formerGroups.get(group) <= REMEMBER_GROUPS_NANOS),
                            now.groups(),
                            now.deletions().values().stream().flatMap(deletion -> deletion.groups().stream()))
                    .noneMatch(group -> now.mayHaveUnawareQuorum(group, heard::contains));
        }
    }

    /** Answers are taken in on the scheduler's thread, where this also completes when all have come or failed. */
    private CompletableFuture<Void> ask(Collection<String> nodes, BiConsumer<String, Known> onAnswer) {
        long version = known().version();
        return CompletableFuture.allOf(nodes.stream()
                        .map(node -> transport
                                .call(node, ASK, version, TIMEOUT)
                                .thenAcceptAsync(
                                        known -> {
                                            told = known.version() > Math.max(version, told.version()) ? known : told;
                                            onAnswer.accept(node, known);
                                        },
                                        scheduler))
                        .toArray(CompletableFuture[]::new))
                .handleAsync((_, _) -> null, scheduler);
    }
}
