package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Fences;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.LastServed;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/**
 * The first half of an accepted loss that gives up replicas. Their groups are frozen, and then each process that may hold one of them
 * hears of that or loses its write lease. From then until the freeze ends, the groups acknowledge nothing.
 */
final class Freezing implements AutoCloseable {
    private static final Duration LOOK_EVERY = Duration.ofMillis(50);

    private final MetadataClient metadata;
    private final Command.AcceptLoss planned;
    private final Fences.Freeze freeze;
    private final List<String> hosts;
    private final int epoch;

    private Freezing(MetadataClient metadata, Command.AcceptLoss planned, List<GroupInfo> groups, int epoch) {
        this.epoch = epoch;
        this.metadata = metadata;
        this.planned = planned;
        freeze = new Fences.Freeze(
                UUID.randomUUID(),
                planned.index(),
                groups.stream().map(GroupInfo::id).toList(),
                planned.absent());
        hosts = groups.stream()
                .flatMap(group -> group.hosts().stream())
                .distinct()
                .toList();
    }

    /** Nothing, if the loss leaves behind no process that could lead. */
    static Optional<Freezing> neededFor(Command.AcceptLoss loss, ClusterState state, MetadataClient metadata) {
        List<GroupInfo> groups = groupsToFreeze(loss, state);
        return groups.isEmpty()
                ? Optional.empty()
                : Optional.of(new Freezing(
                        metadata,
                        loss,
                        groups,
                        state.requireAnyIndex(loss.index()).epoch()));
    }

    private static List<GroupInfo> groupsToFreeze(Command.AcceptLoss loss, ClusterState state) {
        Stream<GroupInfo> losingVoters = loss.changes().stream()
                .filter(change -> !keepsEveryVoter(change, state))
                .map(GroupChange::from);
        // The next epoch lets a copy open, even if it was the original that answered the survey.
        Stream<GroupInfo> copied = state.requireAnyIndex(loss.index()).groups().stream()
                .filter(group -> LastServed.byLeasedPredecessor(state, group));
        return Stream.concat(losingVoters, copied).distinct().toList();
    }

    /** A node that goes on may have a predecessor, which does not. */
    private static boolean keepsEveryVoter(GroupChange change, ClusterState state) {
        List<String> voters = change.from().voterHosts();
        return change.to().id().equals(change.from().id())
                && change.to().members().containsAll(voters)
                && voters.stream().flatMap(state::holdersNamed).allMatch(state::listsAsUp);
    }

    Command entry() {
        return new Command.Freeze(freeze, planned);
    }

    /** Takes the version that shows the {@link #entry}. Fails with UNAVAILABLE as soon as the freeze has ended. */
    void awaitLeases(long version, Duration writeLease) throws InterruptedException, ExecutionException {
        CompletableFuture<Void> fenced = metadata.spreadToWriters(version, Optional.of(hosts), writeLease);
        try {
            metadata.spread(version).get();
            while (stands() && !fenced.isDone()) {
                Thread.sleep(LOOK_EVERY);
            }
            requireStanding();
        } finally {
            fenced.cancel(false);
        }
    }

    /** Ties a loss that was decided after the wait to this freeze. It must give up no more than the operator's command found. */
    Command.AcceptLoss cover(Command.AcceptLoss loss, ClusterState state) {
        List<GroupInfo> needed = groupsToFreeze(loss, state);
        if (needed.isEmpty() && state.requireAnyIndex(loss.index()).epoch() > epoch) {
            // The replicas have been given up, and only forcing the survivors has to be repeated.
            return loss;
        }
        requireStanding();
        if (!freeze.absent().containsAll(loss.absent())
                || !needed.stream().map(GroupInfo::id).allMatch(freeze.groups()::contains)) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "nothing was given up, since index [", loss.index(), "] lost more replicas meanwhile: look again");
        }
        return loss.under(freeze);
    }

    private void requireStanding() {
        if (!stands()) {
            throw ErrorCode.UNAVAILABLE.error(
                    "the override was called off, as it is when a node returns. See the cluster's health, and try again if index [",
                    freeze.index(),
                    "] is still red");
        }
    }

    private boolean stands() {
        return metadata.state().fences().hasFreeze(freeze.id());
    }

    /** If this does not get through, the metadata's leader ends the freeze later. */
    @Override
    public void close() {
        if (stands()) {
            metadata.submit(new Command.Thaw(freeze.id()));
        }
    }
}
