package io.cutline.cluster.history;

import io.cutline.cluster.data.Holdings;
import io.cutline.cluster.data.LastWrite;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.discovery.Stranger;
import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Doubt;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.transport.NettyTransport;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals with the nodes of this cluster that are in another history of its metadata, as after {@code accept-metadata-loss}. This node
 * joins them by itself only if its own history has no leader, and nothing is dropped. Otherwise it says so, and waits for an operator.
 */
public final class Histories implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Histories.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** A verdict reads logs, and a node may wait for days. */
    private static final int REST_PER_WORK = 20;

    private static final Duration LEAST_REST = Duration.ofSeconds(1);
    private static final Duration LONGEST_REST = Duration.ofSeconds(15);

    private static final String UNJUDGED = "its own history may still have a leader";

    record Write(long history, UUID group, Machine.Position position) {}

    /** By address, since calls by name do not pass between histories. */
    private static final Rpc<Write, Boolean> HAS = Rpc.of("history.has", Rpc.Lane.CONTROL, Write.class, Boolean.class);

    private final NodeInfo self;
    private final NettyTransport transport;
    private final Discovery discovery;
    private final StoredState stored;
    private final MetadataClient client;
    private final DataFolder folder;
    private final HistoryChangeLock turnstile;
    private final ThreadScheduler thread = new ThreadScheduler("histories");
    private volatile String objection = UNJUDGED;

    /** @param applied gives what this node's open replica of a group has applied, unless the group has gone on without it */
    public Histories(
            NodeInfo self,
            NettyTransport transport,
            Discovery discovery,
            StoredState stored,
            MetadataClient client,
            DataFolder folder,
            Function<UUID, Optional<LogLineage>> applied) {
        this.self = self;
        this.transport = transport;
        this.discovery = discovery;
        this.stored = stored;
        this.client = client;
        this.folder = folder;
        // An override must reach the nodes that are no voters, also when none has had a leader since it started.
        stored.newest().nodes().values().forEach(node -> transport.learnIfUnknown(node.name(), node.transport()));
        turnstile = new HistoryChangeLock(self.transport(), transport, stored::isCrossing, client::sync);
        transport.serve(
                HAS,
                (_, write) -> CompletableFuture.completedFuture(
                        client.state().history().id() == write.history()
                                && applied.apply(write.group())
                                        .filter(lineage -> LastWrite.isIn(lineage, write.position()))
                                        .isPresent()));
        thread.execute(this::look);
    }

    private void look() {
        Optional<Stranger> successor = discovery.successors().stream().findFirst();
        if (successor.isEmpty() || client.leader().isPresent()) {
            objection = UNJUDGED;
            thread.schedule(LOOK_EVERY, this::look);
            return;
        }
        long restNanos = 0;
        try {
            // Waiting for their leader is no work. An override waits for this node, and would give up on one that
            // rested for it.
            ClusterState theirs = currentStateOf(successor.get());
            long start = thread.nanoTime();
            joinIfNothingIsDropped(theirs);
            restNanos = (thread.nanoTime() - start) * REST_PER_WORK;
        } catch (IOException | RuntimeException e) {
            LOG.debug(
                    "Could not compare histories with node {}", successor.get().name(), e);
        }
        thread.schedule(
                Duration.ofNanos(Math.clamp(restNanos, LEAST_REST.toNanos(), LONGEST_REST.toNanos())), this::look);
    }

    private void joinIfNothingIsDropped(ClusterState theirs) throws IOException {
        Crossing crossing = new Crossing(self.name(), stored.newest(), theirs, groupsOnDisk(theirs));
        // While a lease lasts, a leader may only be between terms, and a replica may take a write after it was judged.
        BooleanSupplier mayBeServing = () -> !crossing.isExpected()
                && (crossing.leftBehind().isEmpty() ? client.holdsLease() : client.holdsWriteLease());
        if (mayBeServing.getAsBoolean()) {
            return;
        }
        Optional<String> found = crossing.objection(group -> haveWritesOf(group, theirs));
        if (found.isPresent()) {
            if (!objection.equals(found.get())) {
                objection = found.get();
                ownDoubt().ifPresent(doubt -> LOG.warn("{}", doubt.text()));
            }
        } else if (!mayBeServing.getAsBoolean() && stored.cross(crossing.own(), theirs)) {
            LOG.info("Joined the history that an accepted loss of the metadata began, which drops nothing");
        }
    }

    private ClusterState currentStateOf(Stranger stranger) {
        ClusterState state = transport
                .callAddress(stranger.address(), HistoryChangeLock.CURRENT, Rpc.Empty.INSTANCE, CALL_TIMEOUT)
                .join();
        if (!Roster.of(state).sharesHistoryWith(stranger.roster())) {
            throw ErrorCode.VERSION_CONFLICT.error("node ", stranger.name(), " has changed its history: look again");
        }
        return state;
    }

    private List<UUID> groupsOnDisk(ClusterState any) throws IOException {
        return folder.groups().stream()
                .filter(group -> !group.equals(any.metadata().id()))
                .toList();
    }

    /** A write that is only logged here may have been committed elsewhere, so it counts. */
    private boolean haveWritesOf(UUID group, ClusterState theirs) {
        ReplicaFolder replica = folder.replica(group);
        Optional<Machine.Position> last;
        try {
            if (replica.aside().has(ReplicaFolder.Mark.WHOLE) || Holdings.lacksFiles(replica, group)) {
                return false;
            }
            last = LastWrite.in(replica.path(), group);
        } catch (IOException unreadable) {
            return false;
        }
        return last.isEmpty()
                || Crossing.find(theirs, group).stream()
                        .flatMap(listed -> listed.members().stream())
                        .filter(theirs::isUp)
                        .anyMatch(node -> transport
                                .callAddress(
                                        theirs.nodes().get(node).transport(),
                                        HAS,
                                        new Write(theirs.history().id(), group, last.get()),
                                        CALL_TIMEOUT)
                                .exceptionally(_ -> false)
                                .join());
    }

    /**
     * For an operator: joins the other history in reach, whatever that drops. The replicas that cannot go on there are moved to
     * {@code forgotten/}. Gives false if the node must start again to finish that.
     *
     * @param save is given the state that the node is about to drop. If it throws, nothing is changed
     */
    public CompletableFuture<Boolean> rejoin(Consumer<ClusterState> save) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Stranger other = onlyOtherHistory();
                    try (HistoryChangeLock.Turn _ = turnToJoin(other)) {
                        return abandonFor(currentStateOf(other), save);
                    } catch (IOException e) {
                        throw ErrorCode.UNAVAILABLE.error("cannot record the change of history: ", e.getMessage());
                    }
                },
                thread);
    }

    /** A voter that has left that history counts in its quorum until it stops, so that history may be about to end. */
    private HistoryChangeLock.Turn turnToJoin(Stranger other) {
        return turnstile
                .tryAmong(discovery.strangers().stream()
                        .filter(stranger -> stranger.roster().sharesHistoryWith(other.roster()))
                        .map(Stranger::address)
                        .toList())
                .orElseThrow(() -> ErrorCode.VERSION_CONFLICT.error(
                        "nothing was changed, since this node or one in the other history is already changing sides. ",
                        "Start any node that has stopped, and see the health"));
    }

    /** For an override. Empty if any node in reach is changing its history. */
    public Optional<HistoryChangeLock.Turn> turnToOverride() {
        Map<String, String> addresses = new TreeMap<>();
        discovery.roster().ifPresent(roster -> addresses.putAll(roster.addresses()));
        stored.newest().nodes().values().forEach(node -> addresses.put(node.name(), node.transport()));
        discovery.strangers().forEach(stranger -> addresses.put(stranger.name(), stranger.address()));
        addresses.remove(self.name());
        return turnstile.tryAmong(addresses.values());
    }

    /** The other voters of the metadata, by the newest state that this node has stored. It needs no leader. */
    public List<NodeInfo> otherVoters() {
        ClusterState own = stored.newest();
        return own.nodes().values().stream()
                .filter(node ->
                        !node.name().equals(self.name()) && own.metadata().isOn(node.name()))
                .toList();
    }

    /** Whether a leader of this history serves any node in reach, this one included. */
    public CompletableFuture<Boolean> isLed() {
        ClusterState own = stored.newest();
        return turnstile
                .confirmedTo(own.nodes().keySet())
                .thenApply(states -> states.stream()
                        .anyMatch(state ->
                                state.ancestry().contains(own.ancestry().tip())));
    }

    /** Enters the plan's history as its only voter. The roster outranks every state from before the override. */
    public void enterAlone(LossPlan plan) throws IOException {
        GroupInfo alone = discovery
                .roster()
                .orElseThrow()
                .group()
                .rescuedOn(List.of(self.name()), plan.era().number());
        stored.enter(plan, new Roster(plan.era().start(), alone, Map.of(self.name(), self.transport())));
    }

    private Stranger onlyOtherHistory() {
        List<Stranger> led =
                discovery.strangers().stream().filter(Stranger::led).toList();
        if (led.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "node ", self.name(), " knows of no other history of the metadata that has a leader");
        }
        if (!led.stream()
                .allMatch(
                        other -> other.roster().sharesHistoryWith(led.getFirst().roster()))) {
            throw ErrorCode.BAD_REQUEST.error(
                    "nodes ", names(led), " are in several histories. Stop those that this node should not join");
        }
        return led.getFirst();
    }

    private boolean abandonFor(ClusterState theirs, Consumer<ClusterState> save) throws IOException {
        LOG.warn("An operator makes this node leave its history of the metadata");
        List<UUID> onDisk = groupsOnDisk(theirs);
        // A log that was forced in another line of descent has terms of its own, which would outrank their leader's.
        boolean descends = Roster.of(theirs).descendsFrom(discovery.history());
        return stored.abandon(theirs, own -> {
            save.accept(own);
            return Stream.concat(
                            new Crossing(self.name(), own, theirs, onDisk).leftBehind().stream(),
                            Stream.of(theirs.metadata().id()).filter(_ -> !descends))
                    .toList();
        });
    }

    public List<Doubt> doubts() {
        return Stream.concat(ownDoubt().stream(), discovery.strangers().stream().map(this::doubtAbout))
                .toList();
    }

    private Optional<Doubt> ownDoubt() {
        return Optional.of(names(discovery.successors()))
                .filter(successors -> !successors.isEmpty())
                .map(successors -> Doubt.fatal(
                        ("an operator gave up node %s, and nodes %s go on in another history of the metadata. It does not join "
                                        + "them by itself, since %s. To drop what they lack, run: cutline admin rejoin --http %s")
                                .formatted(self.name(), successors, objection, self.http())));
    }

    /** No node can join a history that has no leader, so that side does not name the command. Nor does one that is itself told to move. */
    private Doubt doubtAbout(Stranger other) {
        String text = "node " + other.name()
                + " is in another history of the metadata, and may hold what this one lacks: see its own health";
        String advice =
                client.leader().isPresent() && !names(discovery.successors()).contains(other.name())
                        ? ". To drop that, run: cutline admin rejoin --http " + other.http()
                        : "";
        return new Doubt(text + advice, false, Optional.of(other.name()));
    }

    private static List<String> names(List<Stranger> strangers) {
        return strangers.stream().map(Stranger::name).toList();
    }

    @Override
    public void close() {
        thread.close();
    }
}
