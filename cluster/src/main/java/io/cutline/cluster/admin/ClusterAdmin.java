package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.placement.InitialPlacement;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.BootClock;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.Admin;
import io.cutline.metadata.AliasChange;
import io.cutline.metadata.Author;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.ViewChange;
import io.cutline.raft.RaftReplica;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each operation from the node that was asked, step by step on a virtual thread. */
public final class ClusterAdmin implements Admin, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterAdmin.class);
    private static final Duration OPEN_LIMIT = Duration.ofMinutes(2);
    /** Time for a failover of the metadata, and then for a silent node's lease to lapse. */
    private static final Duration DELETE_LIMIT = Duration.ofSeconds(20);

    /** Time for replicas to open, or for a node that has just gone to be listed as down. */
    private static final Duration DECISION_LIMIT = Duration.ofSeconds(15);

    private static final Duration FOUNDERS_LIMIT = Duration.ofSeconds(30);
    private static final Duration LOOK_EVERY = Duration.ofMillis(10);
    private static final Duration SURVEY_EVERY = Duration.ofMillis(100);

    interface Task<T> {
        T run() throws InterruptedException, ExecutionException;
    }

    public interface Action {
        void run() throws InterruptedException, ExecutionException;
    }

    private final MetadataClient metadata;
    private final Action rescueMetadata;
    private final ReplicaCalls replicas;
    private final Function<List<NodeInfo>, CompletableFuture<Set<String>>> runningAmong;
    private final StatusCollector statusCollector;
    private final Documents documents;
    private final Duration writeLease;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public ClusterAdmin(
            MetadataClient metadata,
            Action rescueMetadata,
            ReplicaCalls replicas,
            Function<List<NodeInfo>, CompletableFuture<Set<String>>> runningAmong,
            StatusCollector statusCollector,
            Documents documents,
            Duration writeLease) {
        this.metadata = metadata;
        this.rescueMetadata = rescueMetadata;
        this.replicas = replicas;
        this.runningAmong = runningAmong;
        this.statusCollector = statusCollector;
        this.documents = documents;
        this.writeLease = writeLease;
    }

    @Override
    public CompletableFuture<Void> createIndex(
            String name, IndexSettings settings, Mapping mapping, List<AliasChange> aliases) {
        return run(() -> {
            IndexRules.checkName(name);
            ClusterState state = awaitFounders();
            List<GroupInfo> groups = place(state, settings);
            IndexInfo index = new IndexInfo(name, UUID.randomUUID(), 0, false, settings, mapping, groups);
            for (AliasChange alias : aliases) {
                index = alias.applyTo(index);
            }
            if (state.index(name).isEmpty()) {
                IndexRules.checkRoomForGroups(state, index);
            }
            long version = change(new Command.CreateIndex(index));
            if (!aliases.isEmpty()) {
                metadata.spreadToLeased(version).get();
            }
            awaitOpen(name);
        });
    }

    /** The groups of a new index. */
    public List<GroupInfo> place(ClusterState state, IndexSettings settings) {
        return InitialPlacement.groups(state, settings, metadata.shunned(), new SecureRandom());
    }

    public CompletableFuture<Void> submit(Command command) {
        return run(() -> change(command));
    }

    /** Makes a change that is planned on a current state. It completes when no node can go by the state as it was. */
    public CompletableFuture<Void> submitPlanned(Function<ClusterState, Command> planned) {
        return run(() ->
                metadata.spreadToLeased(change(planned.apply(awaitFounders()))).get());
    }

    @Override
    public CompletableFuture<Void> awaitOpen(String name, Duration timeout) {
        return run(() -> {
            metadata.syncPatiently().get();
            openWithin(name, timeout);
        });
    }

    @Override
    public CompletableFuture<List<IndexTemplate>> templatesFor(String index) {
        return supply(
                () -> IndexTemplate.applying(metadata.syncPatiently().get().templates(), index));
    }

    @Override
    public CompletableFuture<Void> putTemplate(IndexTemplate template, boolean onlyIfNew) {
        return run(() -> change(new Command.PutTemplate(template, onlyIfNew)));
    }

    @Override
    public CompletableFuture<Void> deleteTemplate(String name, boolean legacy) {
        return run(() -> change(new Command.DeleteTemplate(name, legacy)));
    }

    @Override
    public CompletableFuture<Void> deleteIndex(String name) {
        return deleteIndex(name, metadata.state().index(name).map(IndexInfo::uuid));
    }

    @Override
    public CompletableFuture<Void> deleteIndex(String name, Optional<UUID> known) {
        return run(() -> {
            long deadlineNanos = System.nanoTime() + DELETE_LIMIT.toNanos();
            ClusterState current = metadata.syncPatiently().get();
            current.requireNoOtherIndex(name, known);
            if (beingDeleted(current, name).isPresent()) {
                awaitDeleted(name, current, deadlineNanos);
                return;
            }
            Optional<UUID> meant = Optional.of(current.requireIndex(name).uuid());
            long version = metadata.submit(new Command.DeleteIndex(name, meant)).get();
            ClusterState state = metadata.state().version() >= version
                    ? metadata.state()
                    : metadata.syncPatiently().get();
            awaitDeleted(name, state, deadlineNanos);
        });
    }

    /** The metadata's leader finishes a deletion, so that it needs neither this call nor this node. */
    private void awaitDeleted(String name, ClusterState begun, long deadlineNanos)
            throws InterruptedException, ExecutionException {
        ClusterState state = begun;
        Optional<UUID> awaited = beingDeleted(state, name);
        while (awaited.isPresent() && beingDeleted(state, name).equals(awaited)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw ErrorCode.UNAVAILABLE.error(state.describeDeletion(name));
            }
            Thread.sleep(LOOK_EVERY);
            state = metadata.state();
        }
        metadata.spread(state.version()).get();
        awaitSecondVoter();
    }

    private static Optional<UUID> beingDeleted(ClusterState state, String name) {
        return Optional.ofNullable(state.deletions().get(name)).map(Deletion::index);
    }

    @Override
    public CompletableFuture<Void> changeAccess(List<AccessChange> changes, Optional<Author> by) {
        return run(() -> change(new Command.ChangeAccess(changes, by)));
    }

    @Override
    public CompletableFuture<Void> changeAliases(List<AliasChange> changes) {
        return run(() -> metadata.spreadToLeased(change(new Command.ChangeAliases(changes)))
                .get());
    }

    @Override
    public CompletableFuture<Void> addUnusedAliases(List<AliasChange> changes) {
        Command unused = new Command.RequireUnused(
                changes.stream().map(AliasChange::alias).distinct().toList());
        return submitPlanned(_ -> new Command.Together(List.of(unused, new Command.ChangeAliases(changes))));
    }

    @Override
    public CompletableFuture<Void> changeViews(List<ViewChange> changes) {
        return run(() -> metadata.spreadToLeased(change(new Command.ChangeViews(changes)))
                .get());
    }

    @Override
    public CompletableFuture<Void> putMapping(String index, Mapping added) {
        return run(() -> changeMapping(
                index,
                Optional.empty(),
                added.fields(),
                held -> new Command.PutMapping(index, added, held.revision())));
    }

    @Override
    public CompletableFuture<IndexInfo> offerFields(IndexInfo index, Function<Mapping, List<Mapping.Field>> newTo) {
        return supply(() -> changeMapping(index.name(), Optional.of(index.uuid()), List.of(), held -> {
                    List<Mapping.Field> fields = newTo.apply(
                            metadata.state().requireIndex(index.name()).mapping());
                    return new Command.OfferFields(index.name(), held.inPlaceOf(fields));
                }))
                .exceptionally(failure -> {
                    // Never "no such index": the writer's name may mean another by now, or a template may make one.
                    CutlineException coded = CutlineException.of(failure);
                    throw coded.code() == ErrorCode.INDEX_NOT_FOUND
                            ? ErrorCode.UNAVAILABLE.error("index [", index.name(), "] was deleted or replaced")
                            : coded;
                });
    }

    @Override
    public CompletableFuture<Integer> beginImportRound(IndexInfo index, int first) {
        Function<HeldMappings, Command> begin =
                held -> new Command.BeginImportRound(index.name(), first, held.revision());
        // Every node must hear that an import has begun. Only the groups go by its later rounds.
        return supply(() -> index.mapping().isBeingImported()
                        ? changeForGroups(index, begin)
                        : changeMapping(index.name(), Optional.of(index.uuid()), List.of(), begin))
                .thenApply(changed -> changed.mapping().revision());
    }

    @Override
    public CompletableFuture<Void> keepDeletes(String index, long millis) {
        return run(() -> changeMapping(
                index, Optional.empty(), List.of(), held -> new Command.KeepDeletes(index, millis, held.revision())));
    }

    /**
     * Shards keep the fields that a loss of metadata has made it forget, and their values can be read as no other type. So after a rescue
     * the groups take new fields first. They are asked again afterwards, as a node that is cut off may still send a forgotten one.
     *
     * @param known the index by whose rules the change was made, if any
     * @param declared must agree with the groups even if the metadata has them already
     */
    private IndexInfo changeMapping(
            String index, Optional<UUID> known, List<Mapping.Field> declared, Function<HeldMappings, Command> given)
            throws InterruptedException, ExecutionException {
        boolean rescued = metadata.syncPatiently().get().metadata().rescue().number() > 0;
        IndexInfo open = awaitOpen(index);
        UUID meant = known.orElse(open.uuid());
        HeldMappings held = heldMappings(open);
        Command command = new Command.Together(List.of(new Command.RequireIndex(index, meant), given.apply(held)));
        ClusterState state = metadata.state();
        IndexInfo wanted = command.applyTo(state).requireIndex(index);
        List<Mapping.Field> fields = Stream.concat(
                        declared.stream(),
                        wanted.mapping().fields().stream()
                                .skip(state.requireIndex(index)
                                        .mapping()
                                        .fields()
                                        .size()))
                .toList();
        // Even with no rescue, old disks can have made the metadata forget a field.
        held.refuseClashes(fields);
        if (rescued) {
            documents.pushMapping(wanted).get();
            heldMappings(wanted).refuseClashes(fields);
        }
        // A node that lacked the field would leave it out of *, and could take its name for an outer query's column.
        CompletableFuture<Void> spread = metadata.spreadToLeased(change(command));
        IndexInfo changed = awaitOpen(index);
        if (!changed.uuid().equals(meant)) {
            throw ErrorCode.UNAVAILABLE.error("index [", index, "] was replaced meanwhile");
        }
        documents.pushMapping(changed).get();
        spread.get();
        return changed;
    }

    /** For a change of a mapping that adds no field. It waits for no silent node's lease. */
    private IndexInfo changeForGroups(IndexInfo index, Function<HeldMappings, Command> given)
            throws InterruptedException, ExecutionException {
        Command same = new Command.RequireIndex(index.name(), index.uuid());
        metadata.submit(new Command.Together(List.of(same, given.apply(heldMappings(index)))))
                .get();
        IndexInfo changed = same.applyTo(metadata.syncPatiently().get()).requireIndex(index.name());
        documents.pushMapping(changed).get();
        return changed;
    }

    private HeldMappings heldMappings(IndexInfo index) throws InterruptedException, ExecutionException {
        return new HeldMappings(new HashSet<>(documents.groupMappings(index).get()));
    }

    @Override
    public CompletableFuture<Void> setReplicas(String index, int replicas, boolean forced) {
        return run(() -> {
            IndexRules.checkRoomForGroups(metadata.syncPatiently().get(), index, replicas);
            change(new Command.SetReplicas(index, replicas, forced));
        });
    }

    @Override
    public CompletableFuture<Void> drain(String node, boolean draining) {
        return run(() -> changeMembers(new Command.Drain(node, draining)));
    }

    @Override
    public CompletableFuture<Void> forgetNode(String node) {
        return run(() -> changeMembers(new Command.ForgetNode(node)));
    }

    @Override
    public CompletableFuture<Void> acceptDataLoss(String name) {
        return override(Duration.ZERO, () -> {
            ClusterState state = metadata.syncPatiently().get();
            if (beingDeleted(state, name).isPresent()) {
                awaitDeleted(
                        name,
                        state,
                        System.nanoTime() + writeLease.plus(DELETE_LIMIT).toNanos());
                return;
            }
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
                lookAgainOnConflict(BootClock.nanoTime(), () -> {
                    Loss loss = decide(name);
                    carryOut(loss, frozen.cover(loss.entry(), loss.survey().state()));
                });
            }
        });
    }

    /** What an override would do to an index, by a survey that ended at this time. */
    private record Loss(Command.AcceptLoss entry, Survey survey, long surveyedNanos) {
        boolean isFresh() {
            return BootClock.nanoTime() - surveyedNanos <= RaftReplica.Sighting.GOOD_FOR.toNanos();
        }
    }

    private Loss decide(String name) throws InterruptedException, ExecutionException {
        Survey survey =
                awaitDecided(this::surveyAll, now -> now.requireIndex(name).groups());
        long surveyedNanos = BootClock.nanoTime();
        IndexInfo index = survey.state().requireIndex(name);
        List<GroupChange> changes = new Losses(survey, index, new SecureRandom()).changes();
        List<String> absent = changes.stream()
                .flatMap(change -> change.from().hosts().stream())
                .filter(node -> !survey.reports().containsKey(node))
                .distinct()
                .toList();
        // A leader that has lost its majority during the survey is sent nothing, for its log would keep it.
        metadata.syncPatiently().get();
        return new Loss(new Command.AcceptLoss(name, changes, absent), survey, surveyedNanos);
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
        awaitOpen(entry.index());
    }

    /** An override deletes the replicas that it goes on without, so it acts only on a survey that leaves no doubt about any. */
    static Survey awaitDecided(Task<Survey> look, Function<ClusterState, List<GroupInfo>> groups)
            throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        while (true) {
            Survey survey = look.run();
            Set<String> undecided = new TreeSet<>();
            groups.apply(survey.state()).forEach(group -> undecided.addAll(survey.undecided(group)));
            if (undecided.isEmpty()) {
                return survey;
            }
            if (System.nanoTime() - start > DECISION_LIMIT.toNanos()) {
                throw ErrorCode.UNAVAILABLE.error(
                        "nothing was changed, since nodes ",
                        undecided,
                        " may still have intact replicas, which are not open. See the cluster's health, and try again. ",
                        "To go on without those nodes, stop them first");
            }
            Thread.sleep(SURVEY_EVERY);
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

    /**
     * Starts over if what an override saw was out of date when it came to act. After a long pause it fails instead, for the operator
     * may have stopped waiting, and other nodes may be away by now.
     *
     * @param wait how long it may take to begin looking
     */
    private CompletableFuture<Void> override(Duration wait, Action action) {
        long start = BootClock.nanoTime() + wait.toNanos();
        // It takes several entries, and one that stopped halfway would leave groups frozen.
        return ClientPresence.THE_NODE.call(() -> run(() -> lookAgainOnConflict(start, action)));
    }

    private static void lookAgainOnConflict(long startNanos, Action action)
            throws InterruptedException, ExecutionException {
        while (true) {
            try {
                action.run();
                return;
            } catch (ExecutionException | CutlineException e) {
                if (CutlineException.of(e).code() != ErrorCode.VERSION_CONFLICT
                        || BootClock.nanoTime() - startNanos > DECISION_LIMIT.toNanos()) {
                    throw e;
                }
            }
            Thread.sleep(SURVEY_EVERY);
        }
    }

    @Override
    public CompletableFuture<Health> health() {
        return supply(() -> diagnose(survey()));
    }

    @Override
    public CompletableFuture<Health> awaitHealth(Health.Status wanted, Duration timeout) {
        long start = System.nanoTime();
        return supply(() -> {
            Survey survey = survey();
            while (!Diagnosis.of(survey).status().isAtLeast(wanted)
                    && Duration.ofNanos(System.nanoTime() - start).compareTo(timeout) < 0) {
                survey = surveyAfter(survey);
            }
            return diagnose(survey);
        });
    }

    private Health diagnose(Survey survey) throws InterruptedException, ExecutionException {
        return Diagnosis.of(ElectionWait.outwait(survey, this::surveyAfter, System::nanoTime));
    }

    /** A survey costs every node something, so a large cluster is asked less often. */
    private Survey surveyAfter(Survey last) throws InterruptedException, ExecutionException {
        Thread.sleep(SURVEY_EVERY.plusMillis(last.state().nodes().size()));
        return survey();
    }

    @Override
    public CompletableFuture<Void> acceptMetadataLoss() {
        return override(MetadataRescue.SILENCE, rescueMetadata);
    }

    private Survey survey() throws InterruptedException, ExecutionException {
        boolean current =
                metadata.sync().handle((_, failure) -> failure == null).get();
        boolean leased = current || metadata.holdsLease();
        ClusterState state = metadata.state();
        List<String> nodes = state.nodes().keySet().stream()
                .filter(node -> !current || state.isUp(node))
                .toList();
        return new Survey(
                state, current, leased, statusCollector.askSelfAnd(nodes).get());
    }

    /** Gives the version of a state that shows the change. */
    private long change(Command command) throws InterruptedException, ExecutionException {
        long version = metadata.submit(command).get();
        metadata.spread(version).get();
        awaitSecondVoter();
        return version;
    }

    /** These wait for no second voter, since they are the way out if that cannot start. */
    private void changeMembers(Command command) throws InterruptedException, ExecutionException {
        metadata.submit(command).thenCompose(metadata::spread).get();
    }

    /** A cluster that has grown from a single node acknowledges no change that only one voter has. */
    private void awaitSecondVoter() throws InterruptedException {
        long start = System.nanoTime();
        while (metadata.state().awaitsSecondVoter()) {
            if (System.nanoTime() - start > FOUNDERS_LIMIT.toNanos()) {
                throw noSecondVoter();
            }
            Thread.sleep(LOOK_EVERY);
        }
    }

    private static CutlineException noSecondVoter() {
        return ErrorCode.UNAVAILABLE.error("the metadata has yet to get its second voter: see the cluster's health");
    }

    private IndexInfo awaitOpen(String name) throws InterruptedException, ExecutionException {
        openWithin(name, OPEN_LIMIT);
        return metadata.spread(metadata.state().version()).get().requireIndex(name);
    }

    private void openWithin(String name, Duration limit) throws InterruptedException {
        long start = System.nanoTime();
        Supplier<IndexInfo> now = () -> metadata.state().requireIndex(name);
        for (IndexInfo index = now.get(); !index.open(); index = now.get()) {
            if (System.nanoTime() - start > limit.toNanos() || index.restoring().isPresent()) {
                throw index.notOpen();
            }
            Thread.sleep(LOOK_EVERY);
        }
    }

    /**
     * A cluster that has just formed lists its founders one by one, and an index made meanwhile would lack replicas. One that has
     * just grown from a single node must first have its metadata on a second disk.
     */
    private ClusterState awaitFounders() throws InterruptedException, ExecutionException {
        long start = System.nanoTime();
        ClusterState state = metadata.syncPatiently().get();
        while ((state.awaitsSecondVoter()
                        || !state.nodes().keySet().containsAll(state.metadata().members()))
                && System.nanoTime() - start < FOUNDERS_LIMIT.toNanos()) {
            Thread.sleep(LOOK_EVERY);
            state = metadata.syncPatiently().get();
        }
        if (state.awaitsSecondVoter()) {
            throw noSecondVoter();
        }
        return state;
    }

    private CompletableFuture<Void> run(Action action) {
        return supply(() -> {
            action.run();
            return null;
        });
    }

    private <T> CompletableFuture<T> supply(Task<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            ClientPresence asker = ClientPresence.current();
            Future<?> running = threads.submit(() -> {
                try {
                    result.complete(asker.call(task::run));
                } catch (InterruptedException e) {
                    result.completeExceptionally(stopping());
                } catch (Exception e) {
                    result.completeExceptionally(CutlineException.of(e));
                }
            });
            result.whenComplete((_, _) -> {
                if (result.isCancelled()) {
                    running.cancel(true);
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(stopping());
        }
        return result;
    }

    private static CutlineException stopping() {
        return ErrorCode.UNAVAILABLE.error("this node is stopping");
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
