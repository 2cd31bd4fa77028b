package io.cutline.cluster.recovery;

import com.google.common.base.Suppliers;
import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.GroupReplica;
import io.cutline.cluster.data.LogLineage;
import io.cutline.cluster.data.Remains;
import io.cutline.cluster.data.Seed;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.ReplicaFolder.Mark;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.LossPlan;
import io.cutline.cluster.meta.MetadataSalvage;
import io.cutline.cluster.recovery.ReplicaDecision.Disposal;
import io.cutline.cluster.recovery.ReplicaDecision.Place;
import io.cutline.cluster.recovery.ReplicaDecision.Progress;
import io.cutline.cluster.recovery.ReplicaDecision.Question;
import io.cutline.cluster.recovery.ReplicaDecision.Step;
import io.cutline.cluster.recovery.ReplicaLife.Origin;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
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
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One local replica, on a thread of its own. It gathers the facts, has {@link ReplicaLife} decide, and does what that says. */
final class ManagedReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ManagedReplica.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);
    private static final Duration LOOK_AT_REST_EVERY = Duration.ofMillis(400);
    private static final Duration LONGEST_BACKOFF = Duration.ofSeconds(10);

    /** How far the replica has come in this process. It never goes back. */
    private enum Stage {
        FOUND,
        ASSIGNED,
        ADMITTED
    }

    private final UUID id;
    private final ReplicaFolder folder;
    private final ReplicaManager.Context context;
    private final ReplicaCommands orders = new ReplicaCommands();
    private final ReplicaFiles files;
    private final PeerInquiry peers;
    private final ConsistencyCheck consistency;
    private final FailureStreak failures = new FailureStreak();
    private final Thread thread;
    private final CompletableFuture<Void> retire = new CompletableFuture<>();
    private final CompletableFuture<Void> retired = new CompletableFuture<>();
    private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.FOUND);
    private final AtomicReference<ReplicaCondition> condition;
    private volatile Optional<OpenReplica> open = Optional.empty();

    /** Present from when an override finds no intact replica of the metadata, until this one has been made afresh. */
    private volatile Optional<LossPlan> refounding = Optional.empty();

    private CompletableFuture<?> toldOfLoss = CompletableFuture.completedFuture(null);
    private Duration backoff = LOOK_EVERY;

    private ManagedReplica(UUID id, ReplicaFolder folder, ReplicaManager.Context context) {
        this.id = id;
        this.folder = folder;
        this.context = context;
        this.files = new ReplicaFiles(id, context.self(), folder, context.deleted());
        this.peers = new PeerInquiry(files, context.peers(), orders);
        this.consistency =
                new ConsistencyCheck(context.self(), nodes -> context.peers().askDigests(nodes, id), System::nanoTime);
        consistency.recall(files.keptAsDiverged(), folder.has(Mark.DIVERGED));
        this.condition = new AtomicReference<>(ReplicaCondition.found(folder.has(Mark.WHOLE)));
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
                become(ReplicaCondition::distrusted);
                ClusterState state = context.metadata().state();
                boolean isFlawed = condition.get().damaged() || folder.has(Mark.DIVERGED);
                ReplicaLife dropped = files.dropped(state, isFlawed, stage.get() != Stage.FOUND);
                dispose(dropped, files.groupIn(state), state);
            }
        } catch (IOException | InterruptedException e) {
            LOG.warn("Left the files of group {} behind: {}", id, e.toString());
        } finally {
            retired.complete(null);
        }
    }

    private void become(UnaryOperator<ReplicaCondition> transition) {
        condition.updateAndGet(transition);
    }

    /** Returns when the replica is closed again, or could not be opened. */
    private void keep(ReplicaAssignment assignment) throws InterruptedException {
        long start = System.nanoTime();
        try {
            if (makeReady(assignment)) {
                consistency.begin();
                try (OpenReplica replica = open(assignment)) {
                    open = Optional.of(replica);
                    become(ReplicaCondition::opened);
                    tend(replica);
                    markIfDeleted(replica, assignment.group());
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
            if (!condition.get().damaged()) {
                failures.failed(System.nanoTime());
            }
            noteFailure(e);
        }
    }

    /** An adoption takes the word only of voters with this mark. Without it the replica is merely doubted, so a failure stops nothing. */
    private void markIfDeleted(OpenReplica replica, GroupInfo group) {
        boolean isCurrent = replica.replica() instanceof GroupReplica own
                && own.isBeyondDoubt()
                && replica.hasJoined(group, context.self())
                && !condition.get().damaged();
        try {
            if (isCurrent && files.isAVoterOfADeletionIn(context.metadata().state())) {
                folder.set(Mark.SERVED_TO_THE_END, true);
            }
        } catch (IOException e) {
            LOG.warn("Cannot note that the replica of group {} served until its deletion: {}", id, e.toString());
        }
    }

    /** Makes the folder fit to be opened, or says that it is not. */
    private boolean makeReady(ReplicaAssignment assignment) throws IOException, InterruptedException {
        GroupInfo group = assignment.group();
        Supplier<Optional<String>> objection =
                Suppliers.memoize(() -> context.starts().objectionTo(group));
        Progress progress = Progress.NONE;
        while (true) {
            ReplicaLife closed = new ReplicaLife.Closed(
                    files.disk(group, assignment.epoch()), condition.get(), assignment.epoch(), originOf(assignment));
            switch (closed.decide(progress)) {
                case ReplicaDecision.Ask(Question question) ->
                    progress = progress.with(question, answer(question, group, objection));
                case ReplicaDecision.First(Step step) -> {
                    progress = progress.after(step);
                    take(step, assignment);
                }
                case ReplicaDecision.Open(List<Step> steps) -> {
                    // Only now, when peers have answered: a node that has just started reaches none.
                    if (folder.has(Mark.DIVERGED) && !consistency.letsItOpen(group)) {
                        return false;
                    }
                    for (Step step : steps) {
                        take(step, assignment);
                    }
                    return !steps.contains(Step.SOW) || condition.get().whole();
                }
                case ReplicaDecision.Wait(ReplicaDecision.Reason reason) -> {
                    explain(reason, objection).ifPresent(why -> become(now -> now.withTrouble(why)));
                    return false;
                }
                case ReplicaDecision.Finish finish -> throw new IllegalStateException("it is wanted, but " + finish);
            }
        }
    }

    private Origin originOf(ReplicaAssignment assignment) {
        if (refounding.isPresent()) {
            return Origin.LOSS_PLAN;
        }
        return assignment.seed().isPresent() ? Origin.SNAPSHOT : Origin.NONE;
    }

    /** Deletes or keeps files that no replica will be opened from. Only a listed group's peers are asked. */
    private void dispose(ReplicaLife life, Optional<GroupInfo> group, ClusterState state)
            throws IOException, InterruptedException {
        Progress progress = Progress.NONE;
        while (true) {
            ReplicaDecision decision = life.decide(progress);
            switch (decision) {
                case ReplicaDecision.Ask(Question question) ->
                    progress = progress.with(question, answer(question, group.orElseThrow(), Optional::empty));
                case ReplicaDecision.First(Step step) -> {
                    progress = progress.after(step);
                    files.take(step, group);
                }
                case ReplicaDecision.Finish(List<Disposal> disposals) -> {
                    for (Disposal disposal : disposals) {
                        files.carryOut(disposal, state);
                    }
                    return;
                }
                case ReplicaDecision.Open _, ReplicaDecision.Wait _ ->
                    throw new IllegalStateException("they are not wanted, but " + decision);
            }
        }
    }

    private boolean answer(Question question, GroupInfo group, Supplier<Optional<String>> objection)
            throws InterruptedException {
        return switch (question) {
            case IS_IN_DOUBT -> objection.get().isPresent();
            case A_PEER_LEADS -> peers.haveLeader(group);
            case PEERS_HAVE_EVERY_WRITE ->
                peers.haveEveryWrite(group, condition.get().damaged());
            case A_PEER_CONTAINS_THE_FILES -> peers.contain(Place.FILES, group);
            case A_PEER_CONTAINS_THE_ASIDE -> peers.contain(Place.ASIDE, group);
        };
    }

    /** Empty if the replica's trouble stays as it is. */
    private Optional<String> explain(ReplicaDecision.Reason reason, Supplier<Optional<String>> objection) {
        return switch (reason) {
            case NOT_YET_REFOUNDED -> Optional.empty();
            case AHEAD_OF_ITS_GROUP ->
                Optional.of(
                        "it holds writes that its group has lost, and keeps them until `cutline admin accept-data-loss`");
            case IN_DOUBT -> objection.get();
            case FORGOTTEN_MOVE ->
                Optional.of(
                        "its group was moved or replaced, which the metadata has forgotten. Look in other nodes' forgotten/");
            case NO_SOURCE ->
                Optional.of(
                                "its files are missing or out of date, and no intact replica answers that is sure to have every write")
                        .filter(_ -> !condition.get().damaged());
        };
    }

    private void take(Step step, ReplicaAssignment assignment) throws IOException, InterruptedException {
        GroupInfo group = assignment.group();
        switch (step) {
            case SALVAGE_METADATA -> salvageMetadata(group, refounding.orElseThrow());
            case SALVAGE -> salvage(assignment);
            case REPORT_LOSS -> {
                assess(assignment);
                tellOfLoss(assignment.epoch().orElseThrow());
                become(ReplicaCondition::distrusted);
            }
            case WITHDRAW_NOTE -> orders.await(context.starts().resume(group), group);
            case DECLARE_OUTDATED -> become(ReplicaCondition::outdated);
            case SET_ASIDE -> {
                String why = condition.get().damaged() ? "damaged" : "outdated";
                LOG.warn("Setting aside the {} replica of group {}, to rebuild it from a peer", why, id);
                become(ReplicaCondition::distrusted);
                files.take(step, Optional.of(group));
            }
            case SOW -> sow(assignment.seed().orElseThrow());
            case MAKE_BLANK -> {
                become(now -> now.withDamage(false));
                files.take(step, Optional.of(group));
            }
            case MARK_WHOLE -> {
                files.take(step, Optional.of(group));
                become(ReplicaCondition::madeWhole);
            }
            case KEEP_AS_OUTGROWN, KEEP_AS_FORGOTTEN, MARK_BEGUN_AFTER_RESCUE, ASK_FOR_A_SNAPSHOT, NOTE_LEAVING ->
                files.take(step, Optional.of(group));
        }
    }

    private void sow(Seed seed) throws IOException {
        become(now -> now.withDamage(false));
        boolean isDone = folder.makeWhole(draft -> seed.fill(draft, () -> !orders.isOver() && !retire.isDone()));
        become(isDone ? ReplicaCondition::madeWhole : ReplicaCondition::distrusted);
    }

    /** Comes before the replica's trouble is told, for an override waits only until then. */
    private void assess(ReplicaAssignment assignment) {
        try {
            if (condition.get().remains().isEmpty()
                    && folder.has(Mark.WHOLE)
                    && assignment.salvage().isPresent()) {
                Remains left = assignment.salvage().get().assess(folder.path());
                become(now -> now.withRemains(left));
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tell what is left of the replica of group {}", id, e);
        }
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
        become(now -> now.madeWhole().withDamage(false));
    }

    private void salvageMetadata(GroupInfo group, LossPlan plan) throws IOException {
        folder.replace(Mark.begunAfter(plan.era().number()), draft -> {
            MetadataSalvage.copy(folder.path(), draft.path(), group, plan, context.self());
            draft.set(Mark.WHOLE, true);
        });
        become(now -> now.madeWhole().withDamage(false));
        refounding = Optional.empty();
    }

    /** Makes this the metadata's only replica, once it is assigned as that. */
    void refound(LossPlan plan) {
        refounding = Optional.of(plan);
        orders.wake();
    }

    /** Why it cannot go on from its own files, if so. */
    Optional<String> flaw() {
        ReplicaCondition now = condition.get();
        return Optional.of(now.trouble()).filter(why -> !why.isEmpty() && !now.isIntact());
    }

    private void noteFailure(Throwable failure) {
        if (failure instanceof CorruptReplicaException) {
            become(now -> now.withDamage(true));
        }
        if (!orders.isOver() && !condition.get().trouble().equals(failure.toString())) {
            become(now -> now.withTrouble(failure.toString()));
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

    private void tellOfLoss(int epoch) {
        context.metadata().state().indices().values().stream()
                .filter(index -> !index.lostWrites() && toldOfLoss.isDone())
                .filter(index -> index.groups().stream().map(GroupInfo::id).anyMatch(id::equals))
                .forEach(index -> toldOfLoss = context.metadata().submit(new Command.NoteLoss(index.uuid(), epoch)));
    }

    private OpenReplica open(ReplicaAssignment assignment) throws IOException, InterruptedException {
        boolean whole = condition.get().whole();
        Path log = ReplicaFolder.logIn(folder.path(), assignment.group());
        // Before the first checkpoint nothing else would miss it, and a new log would pass for an old disk.
        if (whole && assignment.group().started() && Files.notExists(log)) {
            throw new CorruptReplicaException(log + " is missing", null);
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
        Listing listing = files.listing();
        List<String> self = List.of(context.self());
        CompletableFuture<Void> resumed = CompletableFuture.completedFuture(null);
        while (orders.current() instanceof ReplicaCommands.Keep(ReplicaAssignment assignment)) {
            GroupInfo group = assignment.group();
            boolean logIsAlone = replica.raft().status().members().equals(self);
            ReplicaLife.Marked marked = files.marked(group);
            if (refounding.isPresent() || marked.mustClose(logIsAlone)) {
                return;
            }
            replica.throwIfFailed();
            requireConsistent(replica, group);
            listing.note(context.metadata().state());
            replica.sample();
            replica.raft().expectMembers(new Roll(group.members(), group.target(), group.abandoned()));
            replica.raft().expectLearners(group.learners().hosts());
            // It stays for as long as the log names no other voter, however long a newcomer takes to catch up.
            folder.set(Mark.ALONE, logIsAlone && marked.isOnlyVoter());
            // This comes before the change, which only this replica can make, and goes only once the other mark stands
            // for it.
            if (marked.isGoingAlone() || marked.isOnlyVoter()) {
                folder.set(Mark.GOING_ALONE, marked.isGoingAlone());
            }
            if (!condition.get().damaged() && replica.hasJoined(group, context.self())) {
                stage.set(Stage.ADMITTED);
                failures.serves(System.nanoTime());
                take(Step.MARK_WHOLE, assignment);
                folder.deleteDraft();
                if (folder.aside().exists()) {
                    dispose(
                            files.caughtUp(group),
                            Optional.of(group),
                            context.metadata().state());
                }
                resumed = resumed.isDone() ? context.starts().resume(group) : resumed;
            }
            if (condition.get().damaged()) {
                reconfigurer.stepDown(group);
                if (peers.haveEveryWrite(group, true)) {
                    return;
                }
            }
            if (!retire.isDone()) {
                reconfigurer.act(group, assignment.epoch().orElse(0));
            } else if (!retired.isDone()) {
                reconfigurer.stepDown(group);
                retired.complete(null);
            }
            boolean atRest = condition.get().whole() && group.started() && !group.moving();
            orders.rest(atRest ? LOOK_AT_REST_EVERY : LOOK_EVERY);
        }
    }

    private void requireConsistent(OpenReplica replica, GroupInfo group) throws IOException {
        Optional<LogLineage.Mark> differed = replica.replica() instanceof GroupReplica own
                ? consistency.poll(group, own::digests)
                : Optional.empty();
        if (differed.isPresent()) {
            folder.set(Mark.DIVERGED, true);
            become(ReplicaCondition::outdated);
            throw new IOException(
                    "its rows differ from those of most voters after entry %d of the log, so it is closed until it is rebuilt"
                            .formatted(differed.get().index()));
        }
    }

    /** None unless it is open and intact. Never waits. */
    Digests digests() {
        return condition.get().isIntact() && open.map(OpenReplica::replica).orElse(null) instanceof GroupReplica replica
                ? replica.digests()
                : Digests.NONE;
    }

    boolean isDisputed() {
        return consistency.isDisputed();
    }

    /** Slow. A damaged replica goes on serving until its peers can do without it. */
    void verify() {
        open.ifPresent(replica -> {
            try {
                replica.replica().verify();
                // Every file has just been read whole, so an earlier error was a passing one.
                if (condition.get().damaged()
                        && open.equals(Optional.of(replica))
                        && replica.raft().status().members().equals(List.of(context.self()))) {
                    become(now -> now.withDamage(false).withTrouble(""));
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
                .thenApply(running -> {
                    ReplicaCondition now = condition.get();
                    return new ReplicaReport(
                            now.isIntact(),
                            running,
                            retire.isDone(),
                            now.trouble(),
                            remains(now, everyTerm),
                            open.filter(replica -> !replica.replica().isCleared())
                                    .isPresent(),
                            running.isEmpty() && context.starts().awaitsAWitness(id));
                });
    }

    private Optional<Remains> remains(ReplicaCondition now, boolean everyTerm) {
        return now.whole() && open.map(OpenReplica::replica).orElse(null) instanceof GroupReplica replica
                ? Optional.of(replica.remains(!now.damaged(), everyTerm))
                : now.remains();
    }

    CompletableFuture<Void> force(
            List<String> survivors, long leastTerm, Optional<RaftReplica.Sighting> seen, IORunnable first) {
        return open.orElseThrow(() -> ErrorCode.UNAVAILABLE.error(
                        "the replica of group ",
                        id,
                        " is not open: ",
                        condition.get().trouble()))
                .raft()
                .forceMembers(survivors, leastTerm, seen, first);
    }

    void assign(ReplicaAssignment assignment) {
        stage.compareAndSet(Stage.FOUND, Stage.ASSIGNED);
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
        return condition.get().isIntact() && open.filter(OpenReplica::wasLed).isPresent();
    }

    Optional<Duration> failingFor() {
        return failures.length();
    }

    boolean wasAdmitted() {
        return stage.get() == Stage.ADMITTED;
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
