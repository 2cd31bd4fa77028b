package io.cutline.cluster.recovery;

import io.cutline.cluster.meta.Command;
import io.cutline.core.CutlineException;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.net.health.Peer;
import io.cutline.raft.RaftReplica;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a group's leader does for it: says that it has started, moves it to its target, and hands over to its preferred leader. */
final class Reconfigurer {
    private static final Logger LOG = LoggerFactory.getLogger(Reconfigurer.class);
    /**
     * A hand-over stalls writes for a moment and voids the cuts around it, so one after another they starve the cuts. All
     * nodes make theirs together, at multiples of this by the wall clock. Clocks that disagree only spread them out.
     */
    private static final Duration TRANSFER_ROUND = Duration.ofSeconds(5);

    private static final Duration AFTER_TRANSFER = Duration.ofSeconds(15);
    private static final Duration AFTER_FAILURE = Duration.ofMillis(500);

    private final OpenReplica replica;
    private final RaftReplica raft;
    private final ReplicaCommands orders;
    private final ReplicaManager.Context context;
    private CompletableFuture<Void> lastChange = CompletableFuture.completedFuture(null);
    private CompletableFuture<Long> settledInVersion = CompletableFuture.completedFuture(0L);
    private long transferFromNanos = System.nanoTime();

    /** Null until this replica first tries to start its group. */
    private CompletableFuture<Void> aliasesKnown;

    Reconfigurer(OpenReplica replica, ReplicaCommands orders, ReplicaManager.Context context) {
        this.replica = replica;
        this.raft = replica.raft();
        this.orders = orders;
        this.context = context;
    }

    /** Takes one step, if this replica leads. A step that fails is taken again later, if it is still needed. */
    void act(GroupInfo group, int epoch) throws InterruptedException {
        // Asked of a follower too, which is then ready when it comes to lead.
        boolean cleared = replica.replica().isCleared();
        RaftReplica.Status status = raft.status();
        try {
            if (status.role() != RaftReplica.Role.LEADER) {
                postponeTransfer(Peer.SETTLING);
            } else if (!lastChange.isDone()) {
                // A change toward a target that was given up cannot be called back, and may yet alter the voters.
                orders.rest(AFTER_FAILURE);
            } else if (status.term() < RaftReplica.firstTermOf(epoch)) {
                orders.await(raft.skipToTerm(RaftReplica.firstTermOf(epoch)), group);
            } else if (!cleared) {
                // It may lack writes, and a move would delete the replicas that have them.
                postponeTransfer(Peer.SETTLING);
            } else if (!group.started()) {
                start(group);
            } else if (group.moving() || !Set.copyOf(status.members()).equals(Set.copyOf(group.target()))) {
                move(group, status);
            } else if (learnersHaveMoved(group, status.term())) {
                settle(group, group.withLearners(group.learners().settled()));
            } else if (replica.replica().isShortOfSpace()) {
                yieldToOneWithSpace(group, status.term());
            } else if (group.shardCount() > 0 && !group.target().getFirst().equals(context.self())) {
                yieldToPreferred(group, status.term());
            }
        } catch (CutlineException e) {
            LOG.info("Group {} must wait: {}", group.id(), e.getMessage());
            orders.rest(AFTER_FAILURE);
        }
    }

    /** Hands over to a member that is caught up, and prompt if any is, if this replica leads. */
    void stepDown(GroupInfo group) throws InterruptedException {
        RaftReplica.Status status = raft.status();
        try {
            if (status.role() == RaftReplica.Role.LEADER) {
                for (String heir : caughtUp(group, group.target(), status.term(), report -> !report.stopping()).stream()
                        .sorted(Comparator.comparing(node -> !context.health().isFitToLead(node, group.members())))
                        .limit(1)
                        .toList()) {
                    transfer(group, heir);
                }
            }
        } catch (CutlineException e) {
            LOG.info("Could not hand over group {}: {}", group.id(), e.getMessage());
        }
    }

    /** An index opens once all its groups have started. A node that had not heard of it would then leave its writes out of its aliases. */
    private void start(GroupInfo group) throws InterruptedException {
        ClusterState state = context.metadata().state();
        if (aliasesKnown == null) {
            boolean isFirstOfAliased = state.indices().values().stream()
                    .anyMatch(index -> !index.aliases().isEmpty()
                            && index.groups().getFirst().id().equals(group.id()));
            aliasesKnown = isFirstOfAliased
                    ? context.metadata().spreadToLeased(state.version())
                    : CompletableFuture.completedFuture(null);
        }
        if (aliasesKnown.isDone()) {
            settle(group, group.settledOn(group.target()));
        } else {
            orders.await(aliasesKnown.copy(), group);
        }
    }

    private void move(GroupInfo group, RaftReplica.Status status) throws InterruptedException {
        List<String> newcomers = group.target().stream()
                .filter(node -> !status.members().contains(node))
                .toList();
        Map<String, ReplicaReport> reports = orders.await(context.peers().askPeers(newcomers, group.id()), group);
        if (reports.values().stream()
                        .filter(report -> report.running().isPresent())
                        .count()
                < newcomers.size()) {
            return;
        }
        boolean agree = orders.await(ArrivalCheck.passes(group, replica, context), group);
        // A target that this node still shows may have been given up, and its replicas deleted.
        ClusterState current = orders.await(context.metadata().sync(), group);
        if (current.groups().noneMatch(group::equals) || raft.status().term() != status.term()) {
            return;
        }
        if (!agree) {
            takeBack(group, status, current);
            return;
        }
        // A leader that is to go stays a voter and hands over. Its heir's reconfigurer removes it, on that node's own
        // fresh
        // word.
        lastChange = raft.changeMembers(Stream.concat(group.target().stream(), Stream.of(context.self()))
                .distinct()
                .toList());
        orders.await(lastChange, group);
        if (!newcomers.isEmpty()) {
            // Before the move settles, this replica's folder must stop saying that it is alone.
            return;
        }
        if (!group.target().contains(context.self())) {
            if (isGoodTimeToHandOver(group, status)
                    && !caughtUp(group, group.target(), status.term()).isEmpty()
                    && orders.await(ArrivalCheck.passes(group, replica, context), group)) {
                stepDown(group);
            } else {
                orders.rest(AFTER_FAILURE);
            }
            return;
        }
        // Settling lets the old replicas be deleted. So the new must be sound, and no later leader may have changed the
        // voters.
        List<String> arrivals = group.target().stream()
                .filter(node -> !group.members().contains(node) && !node.equals(context.self()))
                .toList();
        if (caughtUp(group, arrivals, status.term()).containsAll(arrivals)
                && orders.await(ArrivalCheck.passes(group, replica, context), group)
                && orders.await(raft.confirmLeadership(status.term()), group)) {
            settle(group, group.arrived());
        }
    }

    /** Arrivals that differ are about to close, and must not take the majority with them. */
    private void takeBack(GroupInfo group, RaftReplica.Status status, ClusterState state) throws InterruptedException {
        List<String> earlier = Stream.concat(group.members().stream(), Stream.of(context.self()))
                .distinct()
                .toList();
        long staying = status.members().stream().filter(earlier::contains).count();
        if (2 * staying <= status.members().size() && earlier.stream().allMatch(state::isUp)) {
            LOG.warn("Group {} goes back to {}, since its new replicas differ from those", group.id(), earlier);
            lastChange = raft.changeMembers(earlier);
            orders.await(lastChange, group);
        }
        orders.rest(AFTER_FAILURE);
    }

    /** Queries go to a learner only once it has been filled. */
    private boolean learnersHaveMoved(GroupInfo group, long term) throws InterruptedException {
        List<String> arrivals = group.learners().arrivals();
        return group.learners().moving() && caughtUp(group, arrivals, term).containsAll(arrivals);
    }

    private void settle(GroupInfo group, GroupInfo settled) throws InterruptedException {
        GroupChange change = new GroupChange(group, settled);
        if (!change.to().equals(group)) {
            // Hundreds of groups may settle at once. To ask again before the answer shows here would bury the metadata.
            if (settledInVersion.getNow(Long.MAX_VALUE)
                    <= context.metadata().state().version()) {
                settledInVersion = context.metadata()
                        .submit(new Command.ChangeGroups(List.of(change)))
                        .exceptionally(_ -> 0L);
            }
            // It is woken by the change. If none comes, it asks again.
            orders.rest(AFTER_FAILURE);
        }
    }

    /** The other replicas can take writes without this one, but only if one of them leads. */
    private void yieldToOneWithSpace(GroupInfo group, long term) throws InterruptedException {
        List<String> heirs = caughtUp(group, group.target(), term, ReplicaReport::wouldLead);
        if (!heirs.isEmpty()) {
            transfer(group, heirs.getFirst());
        }
        orders.rest(AFTER_FAILURE);
    }

    private void yieldToPreferred(GroupInfo group, long term) throws InterruptedException {
        String preferred = group.target().getFirst();
        // A node that has just come back is busy catching up and compiling, and its election would be slow.
        if (!context.metadata().state().isUp(preferred)
                || !context.health().peer(preferred).hasBeenWellFor(Peer.PROBATION)
                || !context.health().isFitToLead(preferred, group.members())) {
            orders.rest(AFTER_FAILURE);
            return;
        }
        if (caughtUp(group, List.of(preferred), term, ReplicaReport::wouldLead).isEmpty()) {
            postponeTransfer(Peer.SETTLING);
        }
        Duration untilRound =
                TRANSFER_ROUND.minusMillis(Math.floorMod(System.currentTimeMillis(), TRANSFER_ROUND.toMillis()));
        if (System.nanoTime() - transferFromNanos >= 0 && untilRound.compareTo(AFTER_FAILURE.multipliedBy(2)) <= 0) {
            orders.rest(untilRound);
            if (isGoodTimeToHandOver(group, raft.status())) {
                postponeTransfer(AFTER_TRANSFER);
                transfer(group, preferred);
            }
        }
        orders.rest(AFTER_FAILURE);
    }

    /** A node that has just failed is still listed as up for some seconds, so the voters are asked as well. */
    private boolean isGoodTimeToHandOver(GroupInfo group, RaftReplica.Status status) throws InterruptedException {
        List<String> others = status.members().stream()
                .filter(node -> !node.equals(context.self())
                        && context.metadata().state().isUp(node))
                .toList();
        return context.health().isSettled()
                && orders.await(context.peers().askPeers(others, group.id()), group)
                                .size()
                        == others.size();
    }

    private void postponeTransfer(Duration time) {
        long from = System.nanoTime() + time.toNanos();
        if (from - transferFromNanos > 0) {
            transferFromNanos = from;
        }
    }

    private void transfer(GroupInfo group, String heir) throws InterruptedException {
        LOG.info("Handing group {} over to {}", group.id(), heir);
        orders.await(raft.transferLeadership(heir), group);
    }

    /** Those of the other nodes whose replicas are caught up, in the order given. */
    private List<String> caughtUp(GroupInfo group, List<String> nodes, long term) throws InterruptedException {
        return caughtUp(group, nodes, term, _ -> true);
    }

    private List<String> caughtUp(GroupInfo group, List<String> nodes, long term, Predicate<ReplicaReport> also)
            throws InterruptedException {
        long commitIndex = replica.recentCommitIndex();
        Map<String, ReplicaReport> reports = orders.await(context.peers().askPeers(nodes, group.id()), group);
        return nodes.stream()
                .filter(node -> reports.containsKey(node) && reports.get(node).isCaughtUpWith(term, commitIndex))
                .filter(node -> also.test(reports.get(node)))
                .toList();
    }
}
