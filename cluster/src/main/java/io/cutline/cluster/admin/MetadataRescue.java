package io.cutline.cluster.admin;

import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.discovery.Stranger;
import io.cutline.cluster.history.Histories;
import io.cutline.cluster.history.HistoryChangeLock;
import io.cutline.cluster.history.StoredStates;
import io.cutline.cluster.meta.Era;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at {@code accept-metadata-loss}. It begins a history of its own, from the best state that any node in reach has stored.
 *
 * @param secured whether clients must log in
 */
public record MetadataRescue(
        MetadataClient metadata,
        Discovery discovery,
        ReplicaCalls replicas,
        StoredStates storedStates,
        Histories histories,
        Duration writeLease,
        boolean secured)
        implements BlockingAction {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataRescue.class);

    /** The longest that a lease on queries outlasts its leader. */
    static final Duration SILENCE = MetadataClient.LEASE;

    /** Time for a node that is no survivor to hear of the new history, and to join it. */
    private static final Duration JOINING_LIMIT = Duration.ofSeconds(10);

    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    @Override
    public void run() throws InterruptedException, ExecutionException {
        awaitSilence();
        LossPlan plan;
        ClusterState begun;
        try (HistoryChangeLock.Turn _ = awaitTurn()) {
            plan = force();
            // Their leader records the loss before it answers anybody, so that needs neither this call nor this node.
            begun = metadata.syncPatiently().get();
        }
        CompletableFuture<Void> suspended = suspendedEverywhere(begun);
        awaitJoined(plan.present(), begun.version());
        metadata.spread(begun.version()).get();
        suspended.get();
    }

    /** Voters that are silent to this node may serve another, or be back in a moment. See journal/bugs/k10-override-beside-a-majority.md. */
    private void awaitSilence() throws InterruptedException, ExecutionException {
        long start = BootClock.nanoTime();
        boolean wasLeased;
        do {
            wasLeased = metadata.holdsLease();
            boolean wasRenewed = BootClock.nanoTime() - start > SILENCE.toNanos() && metadata.holdsLease();
            if (wasRenewed || PauseCheck.await(histories::isLed, BootClock::nanoTime)) {
                throw hasALeader();
            }
            Thread.sleep(LOOK_EVERY);
        } while (wasLeased);
    }

    private static RuntimeException hasALeader() {
        return ErrorCode.BAD_REQUEST.error("the metadata has a leader, so there is no loss to accept");
    }

    /** Two that ask at once both give way, and chance then lets one go first. */
    private HistoryChangeLock.Turn awaitTurn() throws InterruptedException {
        long start = System.nanoTime();
        do {
            Optional<HistoryChangeLock.Turn> turn = histories.turnToOverride();
            if (turn.isPresent()) {
                return turn.get();
            }
            Thread.sleep(LOOK_EVERY.plusMillis(new SecureRandom().nextInt(1500)));
        } while (System.nanoTime() - start < JOINING_LIMIT.toNanos());
        throw ErrorCode.UNAVAILABLE.error(
                "nothing was changed, since another override or a rejoin is under way. See the cluster's health");
    }

    private LossPlan force() throws InterruptedException, ExecutionException {
        GroupInfo group = ownVoters();
        Inquiry inquiry = new Inquiry(group);
        Survey survey = Overrides.awaitDecided(inquiry::look, _ -> List.of(group));
        List<String> survivors = survey.survivors(group);
        if (survey.leader(group).filter(node -> !inquiry.hasHalted(node)).isPresent()) {
            throw hasALeader();
        }
        if (survivors.isEmpty() && inquiry.newest.version() == 0) {
            throw ErrorCode.UNAVAILABLE.error(
                    "none of ",
                    group.hosts(),
                    " answers with an intact replica of the metadata, and no node in reach has stored its state");
        }
        RandomGenerator random = new SecureRandom();
        LossPlan plan = new LossPlan(
                random.nextLong(1, Long.MAX_VALUE),
                inquiry.lastEra(survey).next(Instant.now(), random),
                List.copyOf(inquiry.summaries.keySet()),
                inquiry.newest);
        LOG.warn("An operator accepts a loss of metadata. It goes on with {} of {}", survivors, group.hosts());
        if (survivors.isEmpty()) {
            replicas.refound(group.id(), plan).get();
        } else {
            replicas.force(group.id(), survivors, Optional.of(plan), node -> survey.sighting(group, node))
                    .get();
        }
        return plan;
    }

    /**
     * A node that is cut off admits the old history's users until its write lease lapses, also those of whom no survivor has heard.
     * The quicker way of {@code Logins} will not do, as it goes by the groups and nodes that the metadata lists.
     */
    private CompletableFuture<Void> suspendedEverywhere(ClusterState begun) {
        return secured || !begun.users().isEmpty() || !begun.roles().isEmpty()
                ? metadata.spreadToWriters(begun.version(), Optional.empty(), writeLease)
                : CompletableFuture.completedFuture(null);
    }

    private GroupInfo ownVoters() {
        List<String> successors =
                discovery.successors().stream().map(Stranger::name).toList();
        if (!successors.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "the metadata has a leader among nodes ",
                    successors,
                    ", which went on without this one: see its health. To begin yet another history, stop them first");
        }
        return discovery
                .roster()
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("this node knows of no cluster"))
                .group();
    }

    /** Or an {@code accept-data-loss} that follows at once would take them for gone. One that would drop something stays out. */
    private void awaitJoined(List<String> nodes, long version) throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        Set<String> awaited = new TreeSet<>(nodes);
        while (!awaited.isEmpty() && System.nanoTime() - start < JOINING_LIMIT.toNanos()) {
            Thread.sleep(LOOK_EVERY);
            replicas.ask(awaited).get().forEach((node, report) -> {
                if (report.stateVersion() >= version) {
                    awaited.remove(node);
                }
            });
        }
    }

    /** Asks every node about its replicas and its stored state, and then those too that only the best of these states lists. */
    private final class Inquiry {
        private final GroupInfo group;
        private final Set<String> nodes = storedStates.knownNodes();
        private Map<String, StoredStates.Summary> summaries = Map.of();
        private ClusterState newest = ClusterState.EMPTY;

        Inquiry(GroupInfo group) {
            this.group = group;
            nodes.addAll(group.hosts());
        }

        Survey look() throws InterruptedException, ExecutionException {
            Map<String, ReplicaCalls.NodeReport> reports;
            do {
                var answers = PauseCheck.await(
                        () -> replicas.ask(nodes).thenCombine(storedStates.ask(nodes), Map::entry),
                        BootClock::nanoTime);
                reports = answers.getKey();
                summaries = answers.getValue();
                if (!summaries.keySet().equals(reports.keySet())) {
                    throw ErrorCode.VERSION_CONFLICT.error("a node came or went while it was asked: look again");
                }
                newest = storedStates.fetchBest(summaries).get();
            } while (nodes.addAll(newest.nodes().keySet()));
            return new Survey(metadata.state(), false, reports);
        }

        boolean hasHalted(String node) {
            return summaries.get(node).halted();
        }

        Era lastEra(Survey survey) {
            return Era.of(summaries.values().stream()
                    .mapToLong(summary -> summary.ancestry().version())
                    .reduce(survey.lastEra(group).start(), Math::max));
        }
    }
}
