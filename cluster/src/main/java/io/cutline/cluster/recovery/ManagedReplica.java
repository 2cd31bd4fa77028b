package io.cutline.cluster.recovery;

import io.cutline.cluster.data.GroupReplica;
import io.cutline.cluster.data.Holdings;
import io.cutline.cluster.data.LastWrite;
import io.cutline.cluster.data.Remains;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataSalvage;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CommitMark;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.LostEntriesException;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Roll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of one local replica, on a thread of its own. */
final class ManagedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ManagedReplica.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration LOOK_AT_REST_EVERY = Duration.ofMillis(400);
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(10);

    private final UUID id;
    private final ReplicaFolder folder;
    private final ReplicaManager.Context context;
    private final ReplicaCommands orders = new ReplicaCommands();
    private final FailureStreak failures = new FailureStreak();
    private final Thread thread;
    private final CompletableFuture<Void> retire = new CompletableFuture<>();
    private final CompletableFuture<Void> retired = new CompletableFuture<>();
    private volatile Optional<OpenReplica> open = Optional.empty();
    private volatile boolean whole;
    private volatile boolean damaged;
    private volatile boolean admitted;
    private volatile boolean wasAssigned;
    private volatile boolean isLed;
    private volatile String trouble = "";
    /** Of files that are damaged, or ahead of their group. */
    private volatile Optional<Remains> remains = Optional.empty();

    /** Present from when an override finds no intact replica of the metadata, until this one has been made afresh. */
    private volatile Optional<LossPlan> refounding = Optional.empty();

    private CompletableFuture<?> toldOfLoss = CompletableFuture.completedFuture(null);
    private Duration backoff = LOOK_EVERY;

    private ManagedReplica(UUID id, ReplicaFolder folder, ReplicaManager.Context context) {
        this.id = id;
        this.folder = folder;
        this.context = context;
        this.whole = folder.has(Mark.WHOLE);
        this.thread = Thread.ofPlatform().name("replica-" + id).daemon().unstarted(this::run);
    }

    static ManagedReplica start(UUID id, ReplicaFolder folder, ReplicaManager.Context context) {
        ManagedReplica replica = new ManagedReplica(id, folder, context);
        replica.thread.start();
        return replica;
    }

    private void run() {
        try {
            while (!orders.isOver()) {
                if (orders.current() instanceof ReplicaCommands.Keep(ReplicaAssignment assignment)) {
                    keep(assignment);
                }
                if (retire.isDone()) {
                    retired.complete(null);
                }
                orders.rest(backoff);
            }
            if (orders.current() == ReplicaCommands.Plain.DELETE) {
                whole = false;
                discard();
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("Left the files of group {} behind: {}", id, e.toString());
        } finally {
            retired.complete(null);
        }
    }

    private void discard() throws IOException, InterruptedException {
        ClusterState state = context.metadata().state();
        if (!listing().isDeletedIn(state)) {
            noteLeaving();
        }
        if (mayBeTheOnlyCopy(folder.aside(), state)) {
            keepAsForgotten(folder.aside());
        }
        if (mayBeTheOnlyCopy(folder, state)) {
            keepAsForgotten(folder);
        } else {
            LOG.info("Deleting the replica of group {}", id);
        }
        if (state.groups().noneMatch(group -> group.id().equals(id))) {
            keepAsDeleted(state);
        }
        folder.delete();
    }

    /** A node that was away for the whole deletion does not know the index's name. */
    private void keepAsDeleted(ClusterState state) throws IOException {
        Optional<Map.Entry<String, Deletion>> deletion = state.deletions().entrySet().stream()
                .filter(each -> each.getValue().groups().stream()
                        .anyMatch(group -> group.id().equals(id)))
                .findAny();
        UUID index = deletion.map(each -> each.getValue().index())
                .or(listing()::index)
                .orElse(id);
        for (ReplicaFolder files : List.of(folder, folder.aside())) {
            if (files.has(Mark.WHOLE) && files.hasHadLeader()) {
                context.deleted().keep(files, deletion.map(Map.Entry::getKey).orElse("_unknown"), index);
            }
        }
    }

    /** A disk that is too full for the note needs the deletion all the more. */
    private void noteLeaving() {
        try {
            folder.noteLeaving();
        } catch (IOException e) {
            LOG.warn("Cannot note that group {} has left this node: {}", id, e.toString());
        }
    }

    /** @param state one that does not list this replica */
    private boolean mayBeTheOnlyCopy(ReplicaFolder files, ClusterState state) throws InterruptedException {
        Listing listing = new Listing(id, context.self(), files);
        Optional<GroupInfo> group =
                state.groups().filter(listed -> listed.id().equals(id)).findAny();
        // A newcomer may have caught up just before the replicas that it learnt from were lost.
        boolean mayHaveOutlivedItsPeers = group.map(listed -> listed.shardCount() > 0 && predatesRescue(listed))
                .orElse(true);
        return !listing.isDeletedIn(state)
                && (files.has(Mark.WHOLE) || (mayHaveOutlivedItsPeers && mayHoldWrites(files)))
                && (damaged
                        || listing.mayBeForgottenBy(state)
                        || isOfUnknownPast(listing, state)
                        || (group.isPresent() && isAheadOfPeers(files, group.get())));
    }

    private boolean mayHoldWrites(ReplicaFolder files) {
        try {
            return files.exists() && LastWrite.in(files.path(), id).isPresent();
        } catch (IOException unknown) {
            return true;
        }
    }

    /** An older build left no stamp. So a replica that is found on disk without one may be of any group that had a leader. */
    private boolean isOfUnknownPast(Listing listing, ClusterState state) {
        return !wasAssigned
                && !listing.isStamped()
                && state.groups().noneMatch(group -> group.id().equals(id))
                && folder.hasHadLeader();
    }

    /** As after an accepted loss, or when the metadata has forgotten a move. Peers that do not answer count as behind. */
    private boolean isAheadOfPeers(ReplicaFolder files, GroupInfo group) throws InterruptedException {
        long committed = CommitMark.of(ReplicaFolder.logIn(files.path(), group));
        Supplier<PeerReports> ask = () -> new PeerReports(
                group, context.peers().askPeers(group.voterHosts(), id).join());
        if (group.shardCount() == 0) {
            return !ask.get().reach(committed);
        }
        // The mark trails what was acknowledged. Raft keeps such writes, unless it has gone on without this copy of
        // them.
        boolean wasGivenUp = !files.path().equals(folder.path()) || predatesRescue(group) || files.has(Mark.AHEAD);
        Holdings holdings;
        try {
            holdings = Holdings.in(
                    files.path(), id, wasGivenUp || committed == CommitMark.NONE ? Long.MAX_VALUE : committed);
        } catch (IOException unknown) {
            return true;
        }
        long start = System.nanoTime();
        PeerReports peers = ask.get();
        while (!peers.contain(holdings)
                && peers.areAboutToApply(holdings.lastIndex())
                && System.nanoTime() - start < LONGEST_BACKOFF.toNanos()) {
            Thread.sleep(LOOK_EVERY);
            peers = ask.get();
        }
        return !peers.contain(holdings) || !peers.reach(committed);
    }

    /** For when the replica has caught up with its group, which may itself have lost what the files that were set aside hold. */
    private void disposeOfAside(GroupInfo group) throws IOException, InterruptedException {
        if (group.shardCount() > 0 && folder.aside().has(Mark.WHOLE) && isAheadOfPeers(folder.aside(), group)) {
            keepAsForgotten(folder.aside());
        }
        folder.deleteAside();
    }

    private void keepAsForgotten(ReplicaFolder files) throws IOException {
        LOG.warn(
                "The cluster goes on without this node's replica of group {}. That may be the only copy of some writes, so it"
                        + " is kept in {} until you delete it",
                id,
                files.keepAsForgotten());
    }

    private Listing listing() {
        return new Listing(id, context.self(), folder);
    }

    /** Returns when the replica is closed again, or could not be opened. */
    private void keep(ReplicaAssignment assignment) throws InterruptedException {
        long start = System.nanoTime();
        try {
            if (refounding.isPresent()) {
                if (!assignment.group().members().equals(List.of(context.self()))) {
                    return;
                }
                salvageMetadata(assignment.group(), refounding.get());
            }
            if (awaitsSalvage(assignment.group())) {
                salvage(assignment);
            }
            if (!awaitsOperator(assignment)
                    && isBeyondDoubt(assignment.group())
                    && prepare(assignment.group(), assignment.seed())) {
                try (OpenReplica replica = open(assignment)) {
                    open = Optional.of(replica);
                    damaged = false;
                    trouble = "";
                    remains = Optional.empty();
                    tend(replica);
                } catch (LostEntriesException e) {
                    markAhead();
                    throw e;
                } finally {
                    open = Optional.empty();
                }
            }
        } catch (IOException | RuntimeException | InternalError e) {
            boolean ranWell = System.nanoTime() - start > LONGEST_BACKOFF.toNanos();
            backoff = ranWell ? LOOK_EVERY : Collections.min(List.of(backoff.multipliedBy(2), LONGEST_BACKOFF));
            if (e instanceof CorruptReplicaException) {
                assess(assignment);
            }
            // Damaged files that are tried again only wait for their peers.
            if (!damaged) {
                failures.failed(System.nanoTime());
            }
            noteFailure(e);
        }
    }

    /** Comes before the replica's trouble is told, for an override waits only until then. */
    private void assess(ReplicaAssignment assignment) {
        try {
            if (remains.isEmpty()
                    && folder.has(Mark.WHOLE)
                    && assignment.salvage().isPresent()) {
                remains = Optional.of(assignment.salvage().get().assess(folder.path()));
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tell what is left of the replica of group {}", id, e);
        }
    }

    private boolean awaitsSalvage(GroupInfo group) {
        return group.rescue().salvaged()
                && group.members().equals(List.of(context.self()))
                && !folder.has(Mark.begunAfter(group.rescue().number()));
    }

    private void salvage(ReplicaAssignment assignment) throws IOException {
        LOG.warn("Group {} goes on from what is sound of this node's replica. Its files are kept in forgotten/", id);
        folder.replace(Mark.begunAfter(assignment.group().rescue().number()), draft -> {
            if (!folder.has(Mark.WHOLE)) {
                throw new IOException("the files that the group was to go on from are gone");
            }
            assignment.salvage().orElseThrow().copy(folder.path(), draft.path(), context.self());
            draft.set(Mark.WHOLE, true);
        });
        whole = true;
        damaged = false;
    }

    private void salvageMetadata(GroupInfo group, LossPlan plan) throws IOException {
        folder.replace(Mark.begunAfter(plan.era().number()), draft -> {
            MetadataSalvage.copy(folder.path(), draft.path(), group, plan, context.self());
            draft.set(Mark.WHOLE, true);
        });
        whole = true;
        damaged = false;
        refounding = Optional.empty();
    }

    /** Makes this the metadata's only replica, once it is assigned as that. */
    void refound(LossPlan plan) {
        refounding = Optional.of(plan);
        orders.wake();
    }

    /** Why it cannot go on from its own files, if so. */
    Optional<String> flaw() {
        return Optional.of(trouble).filter(why -> !why.isEmpty() && (damaged || !whole));
    }

    private void noteFailure(Throwable failure) {
        damaged = damaged || failure instanceof CorruptReplicaException;
        if (!orders.isOver() && !trouble.equals(failure.toString())) {
            trouble = failure.toString();
            LOG.warn("The replica of group {} failed", id, failure);
        }
    }

    private void markAhead() throws IOException {
        if (orders.current() instanceof ReplicaCommands.Keep(ReplicaAssignment assignment)
                && assignment.epoch().isPresent()) {
            folder.set(Mark.aheadIn(assignment.epoch().getAsInt()), true);
        }
        folder.set(Mark.AHEAD, true);
    }

    /** The only copy of writes that the group has lost stays as it is, closed and complained of, until that loss is accepted. */
    private boolean awaitsOperator(ReplicaAssignment assignment) {
        boolean waits = assignment.epoch().stream().anyMatch(epoch -> folder.has(Mark.aheadIn(epoch)))
                && !predatesRescue(assignment.group());
        if (waits) {
            assess(assignment);
            tellOfLoss(assignment.epoch().orElseThrow());
            whole = false;
            trouble = "it holds writes that its group has lost, and keeps them until `cutline admin accept-data-loss`";
        }
        return waits;
    }

    private void tellOfLoss(int epoch) {
        context.metadata().state().indices().values().stream()
                .filter(index -> !index.lostWrites() && toldOfLoss.isDone())
                .filter(index -> index.groups().stream().map(GroupInfo::id).anyMatch(id::equals))
                .forEach(index -> toldOfLoss = context.metadata().submit(new Command.NoteLoss(index.uuid(), epoch)));
    }

    /** A replica that a peer leads is not the only one, whatever the metadata thinks it may be. */
    private boolean isBeyondDoubt(GroupInfo group) throws IOException, InterruptedException {
        Optional<String> objection = context.starts().objectionTo(group);
        if (objection.isPresent() && !(whole && askPeers(group).haveLeader())) {
            trouble = objection.get();
            return false;
        }
        if (whole && objection.isEmpty()) {
            orders.await(context.starts().resume(group), group);
        }
        return true;
    }

    /** Makes the folder fit to be opened, or says that it is not. An empty replica of a started group needs peers to learn from. */
    private boolean prepare(GroupInfo group, Optional<Seed> seed) throws IOException, InterruptedException {
        boolean outdated = folder.exists() && (isOutgrown(group) || predatesRescue(group) || folder.has(Mark.AHEAD));
        whole = whole && !outdated;
        remains = remains.filter(_ -> !outdated);
        // Only a group that has started is moved. A peer that was away meanwhile has a blank, which passes for intact.
        if (!group.started() && !whole && folder.hasLeft()) {
            trouble =
                    "its group was moved or replaced, which the metadata has forgotten. Look in other nodes' forgotten/";
            return false;
        }
        // Metadata that has gone back may have forgotten the start.
        boolean started = group.started() || listing().isStamped();
        if (folder.exists() && !damaged && !outdated && (whole || started)) {
            return true;
        }
        if (started && !peersHaveEveryWrite(group)) {
            if (!damaged) {
                trouble =
                        "its files are missing or out of date, and no intact replica answers that is sure to have every write";
            }
            // Damaged files are tried again, in case an operator has put them right.
            return damaged && !outdated && folder.exists();
        }
        if (folder.exists() && isOutgrown(group)) {
            keepOutgrown();
        } else if (folder.has(Mark.WHOLE) && outdated && (damaged || isAheadOfPeers(folder, group))) {
            keepAsForgotten(folder);
        } else if (folder.exists() && (damaged || outdated)) {
            LOG.warn(
                    "Setting aside the {} replica of group {}, to rebuild it from a peer",
                    damaged ? "damaged" : "outdated",
                    id);
            whole = false;
            folder.setAside();
        }
        damaged = false;
        if (!started && seed.isPresent()) {
            return sow(group, seed.get());
        }
        folder.create();
        folder.set(Mark.begunAfter(group.rescue().number()), group.rescue().number() > 0);
        if (!started) {
            markWhole();
        }
        return true;
    }

    /** A voter begins with a snapshot's documents. A learner begins as a blank, which its leader fills. */
    private boolean sow(GroupInfo group, Seed seed) throws IOException {
        if (!group.members().contains(context.self())) {
            folder.create();
            return true;
        }
        whole = folder.makeWhole(draft -> seed.fill(draft, () -> !orders.isOver() && !retire.isDone()));
        return whole;
    }

    /** It may have led alone from an old disk, and then no peer has what it acknowledged. */
    private void keepOutgrown() throws IOException {
        LOG.warn(
                "The replica of group {} is from its time as the only one, and will be rebuilt from a peer. If it has taken writes"
                        + " since the group grew, the group has lost them. It is kept in {} until you delete it",
                id,
                folder.keepAsForgotten());
    }

    private boolean isOutgrown(GroupInfo group) {
        // If its move was given up, it may be the only voter still, and must hand the group back.
        boolean mayBeAlone = isGoingAlone(group) || group.abandoned().contains(context.self());
        return !group.members().equals(List.of(context.self()))
                && (folder.has(Mark.ALONE) || (folder.has(Mark.GOING_ALONE) && !mayBeAlone));
    }

    private boolean isGoingAlone(GroupInfo group) {
        List<String> self = List.of(context.self());
        return group.target().equals(self) && !group.members().equals(self);
    }

    private boolean predatesRescue(GroupInfo group) {
        GroupInfo.Rescue rescue = group.rescue();
        return rescue.number() > 0
                && !rescue.survivors().contains(context.self())
                && !folder.has(Mark.begunAfter(rescue.number()));
    }

    private boolean peersHaveEveryWrite(GroupInfo group) throws InterruptedException {
        // What a replica held before a rescue, an operator has given up.
        long committed = damaged && !predatesRescue(group) ? CommitMark.of(log(group)) : CommitMark.NONE;
        return askPeers(group).haveEveryWrite(committed);
    }

    private PeerReports askPeers(GroupInfo group) throws InterruptedException {
        return new PeerReports(group, orders.await(context.peers().askPeers(group.voterHosts(), id), group));
    }

    private Path log(GroupInfo group) {
        return ReplicaFolder.logIn(folder.path(), group);
    }

    private OpenReplica open(ReplicaAssignment assignment) throws IOException, InterruptedException {
        // Before the first checkpoint nothing else would miss it, and a new log would pass for an old disk.
        if (whole && assignment.group().started() && Files.notExists(log(assignment.group()))) {
            throw new CorruptReplicaException(log(assignment.group()) + " is missing", null);
        }
        context.opening().acquire();
        try {
            CompletableFuture<Throwable> failure = new CompletableFuture<>();
            failure.thenRun(orders::wake);
            GroupInfo group = assignment.group();
            // A blank that was told it is the only voter would lead at once, over the peer that it should learn from.
            boolean blankAlone = !whole && group.members().equals(List.of(context.self()));
            return new OpenReplica(
                    assignment
                            .opener()
                            .open(
                                    folder.path(),
                                    blankAlone ? group.settledOn(group.voterHosts()) : group,
                                    failure::complete),
                    failure);
        } finally {
            context.opening().release();
        }
    }

    private void tend(OpenReplica replica) throws IOException, InterruptedException {
        Reconfigurer reconfigurer = new Reconfigurer(replica, orders, context);
        Listing listing = listing();
        List<String> self = List.of(context.self());
        CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
        while (orders.current() instanceof ReplicaCommands.Keep(ReplicaAssignment assignment)) {
            GroupInfo group = assignment.group();
            boolean logIsAlone = replica.raft().status().members().equals(self);
            if (refounding.isPresent()
                    || predatesRescue(group)
                    || awaitsSalvage(group)
                    || (logIsAlone && isOutgrown(group))) {
                return;
            }
            replica.throwIfFailed();
            listing.note(context.metadata().state());
            replica.sampleCommitIndex();
            isLed = replica.isLed();
            replica.raft().expectMembers(new Roll(group.members(), group.target(), group.abandoned()));
            replica.raft().expectLearners(group.learners().hosts());
            // It stays for as long as the log names no other voter, however long a newcomer takes to catch up.
            folder.set(Mark.ALONE, logIsAlone && group.members().equals(self));
            // This comes before the change, which only this replica can make, and goes only once the other mark stands
            // for it.
            if (isGoingAlone(group) || group.members().equals(self)) {
                folder.set(Mark.GOING_ALONE, isGoingAlone(group));
            }
            if (!damaged && replica.hasJoined(group, context.self())) {
                admitted = true;
                failures.serves(System.nanoTime());
                markWhole();
                disposeOfAside(group);
                resumed = resumed.isDone() ? context.starts().resume(group) : resumed;
            }
            if (damaged) {
                reconfigurer.stepDown(group);
                if (peersHaveEveryWrite(group)) {
                    return;
                }
            }
            if (!retire.isDone()) {
                reconfigurer.act(group, assignment.epoch().orElse(0));
            } else if (!retired.isDone()) {
                reconfigurer.stepDown(group);
                retired.complete(null);
            }
            boolean atRest = whole && group.started() && !group.moving();
            orders.rest(atRest ? LOOK_AT_REST_EVERY : LOOK_EVERY);
        }
    }

    private void markWhole() throws IOException {
        folder.set(Mark.WHOLE, true);
        whole = true;
    }

    /** Slow. A damaged replica goes on serving until its peers can do without it. */
    void verify() {
        open.ifPresent(replica -> {
            try {
                replica.replica().verify();
                // Every file has just been read whole, so an earlier error was a passing one.
                if (damaged
                        && open.equals(Optional.of(replica))
                        && replica.raft().status().members().equals(List.of(context.self()))) {
                    damaged = false;
                    trouble = "";
                }
            } catch (IOException | RuntimeException | InternalError e) {
                // Anything else, such as the replica closing meanwhile, is no sign of damage.
                if (e instanceof CorruptReplicaException && open.equals(Optional.of(replica))) {
                    noteFailure(e);
                }
            }
        });
    }

    /** @param everyTerm whether to give all of its lineage, and not only the recent terms */
    CompletableFuture<ReplicaReport> report(boolean everyTerm) {
        return open.map(replica -> replica.report().thenApply(Optional::of))
                .orElse(CompletableFuture.completedFuture(Optional.empty()))
                .thenApply(running -> new ReplicaReport(
                        whole && !damaged,
                        running,
                        retire.isDone(),
                        trouble,
                        remains(everyTerm),
                        open.filter(replica -> !replica.replica().isCleared()).isPresent()));
    }

    private Optional<Remains> remains(boolean everyTerm) {
        return whole && open.map(OpenReplica::replica).orElse(null) instanceof GroupReplica replica
                ? Optional.of(replica.remains(!damaged, everyTerm))
                : remains;
    }

    CompletableFuture<Void> force(
            List<String> survivors, long leastTerm, Optional<RaftReplica.Sighting> seen, IORunnable first) {
        return open.orElseThrow(
                        () -> ErrorCode.UNAVAILABLE.error("the replica of group ", id, " is not open: ", trouble))
                .raft()
                .forceMembers(survivors, leastTerm, seen, first);
    }

    void assign(ReplicaAssignment assignment) {
        wasAssigned = true;
        orders.give(new ReplicaCommands.Keep(assignment));
    }

    void drop() {
        orders.give(ReplicaCommands.Plain.DELETE);
    }

    /** Completes when the replica has tried to give away any leadership that it has. */
    CompletableFuture<Void> retire() {
        retire.complete(null);
        orders.wake();
        return retired;
    }

    void stop() {
        orders.give(ReplicaCommands.Plain.STOP);
    }

    boolean isOpen() {
        return open.isPresent();
    }

    /** Whether this replica has reason to think that its group can fill a new one. Never waits. */
    boolean seesProgress() {
        return isOpen() && whole && !damaged && isLed;
    }

    Optional<Duration> failingFor() {
        return failures.length();
    }

    boolean wasAdmitted() {
        return admitted;
    }

    boolean hasEnded() {
        return !thread.isAlive();
    }

    boolean awaitEnd(Duration limit) {
        try {
            return thread.join(limit);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
