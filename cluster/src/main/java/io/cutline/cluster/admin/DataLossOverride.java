package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.FirstEpochs;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.raft.RaftReplica;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@code accept-data-loss}: an index goes on with the replicas that are up.
 *
 * @param runningAmong gives those of some nodes that answer a greeting
 * @param opening gives the wait for an index to open
 */
record DataLossOverride(
        MetadataClient metadata,
        ReplicaCalls replicas,
        Function<List<NodeInfo>, CompletableFuture<Set<String>>> runningAmong,
        Duration writeLease,
        Function<String, BlockingAction> opening) {
    private static final Logger LOG = LoggerFactory.getLogger(DataLossOverride.class);

    void accept(String name) throws InterruptedException, ExecutionException {
        Loss planned = decide(name);
        Optional<Freezing> freezing =
                Freezing.neededFor(planned.entry(), planned.survey().state(), metadata);
        LOG.warn(
                "An operator accepts a loss of writes to index [{}]: {}",
                name,
                planned.entry().changes());
        if (freezing.isEmpty()) {
            carryOut(planned, planned.entry());
            return;
        }
        try (Freezing frozen = freezing.get()) {
            frozen.awaitLeases(submitPromptly(frozen.entry(), planned), writeLease);
            Overrides.lookAgainOnConflict(BootClock.nanoTime(), () -> {
                Loss loss = decide(name);
                carryOut(loss, frozen.cover(loss.entry(), loss.survey().state()));
            });
        }
    }

    /** What an override would do to an index, by a survey that ended at this time. */
    private record Loss(Command.AcceptLoss entry, Survey survey, long surveyedNanos) {
        boolean isFresh() {
            return BootClock.nanoTime() - surveyedNanos <= RaftReplica.Sighting.GOOD_FOR.toNanos();
        }
    }

    private Loss decide(String name) throws InterruptedException, ExecutionException {
        Survey survey = Overrides.awaitDecided(
                this::surveyAll, now -> now.requireAnyIndex(name).groups());
        long surveyedNanos = BootClock.nanoTime();
        IndexInfo index = survey.state().requireAnyIndex(name);
        List<GroupChange> changes = new Losses(survey, index, new SecureRandom()).changes();
        List<String> absent = changes.stream()
                .flatMap(change -> change.from().hosts().stream())
                .filter(node -> !survey.reports().containsKey(node))
                .distinct()
                .toList();
        // A leader that has lost its majority during the survey is sent nothing, for its log would keep it.
        metadata.syncPatiently().get();
        return new Loss(
                FirstEpochs.accept(new Command.AcceptLoss(name, changes, absent), survey.state()),
                survey,
                surveyedNanos);
    }

    /** A node that is starting, or crossing from another history, is listed as down and takes no call by name. It is not gone. */
    private Survey surveyAll() throws InterruptedException, ExecutionException {
        List<NodeInfo> down = metadata.syncPatiently().get().nodes().values().stream()
                .filter(node -> !node.up())
                .toList();
        Set<String> greeted = runningAmong.apply(down).get();
        ClusterState now = metadata.syncPatiently().get();
        return new Survey(now, true, true, askPromptly(now.nodes().keySet()), greeted);
    }

    private void carryOut(Loss loss, Command.AcceptLoss entry) throws InterruptedException, ExecutionException {
        long version = submitPromptly(entry, loss);
        metadata.spread(version).get();
        for (GroupChange change : entry.changes()) {
            if (Losses.needsForce(loss.survey(), change)) {
                force(change.to(), version, loss.survey());
            }
        }
        if (!Followers.isHidden(entry.index())) {
            opening.apply(entry.index()).run();
        }
    }

    private Map<String, ReplicaCalls.NodeReport> askPromptly(Set<String> nodes)
            throws InterruptedException, ExecutionException {
        return PauseCheck.await(() -> replicas.ask(nodes), BootClock::nanoTime);
    }

    /** Sends an entry only while the survey that it rests on is fresh. */
    private long submitPromptly(Command entry, Loss loss) throws InterruptedException, ExecutionException {
        if (!loss.isFresh()) {
            throw ErrorCode.VERSION_CONFLICT.error("it took too long to reach the metadata's leader: look again");
        }
        return metadata.submitWhile(loss::isFresh, entry)
                .get()
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(
                        "no leader of the metadata answered, but this step of the override may still take effect. ",
                        "See the cluster's health once it has a leader, and try again if the index is still red"));
    }

    /** A survivor that went on under the old epoch would answer old cuts with new writes, so each must have {@code version}. */
    private void force(GroupInfo group, long version, Survey survey) throws InterruptedException, ExecutionException {
        if (replicas.ask(group.members()).get().values().stream()
                        .filter(report -> report.stateVersion() >= version)
                        .count()
                < group.members().size()) {
            throw ErrorCode.UNAVAILABLE.error("not all of ", group.members(), " have the new epoch yet: try again");
        }
        // The metadata has shut out the other replicas by now, so it does not matter how long that took.
        replicas.force(
                        group.id(),
                        group.members(),
                        Optional.empty(),
                        node -> survey.sighting(group, node).timeless())
                .get();
    }
}
