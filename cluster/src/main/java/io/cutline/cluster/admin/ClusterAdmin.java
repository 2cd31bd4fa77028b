package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.FirstEpochs;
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
import io.cutline.metadata.Followers;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.Health;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.ViewChange;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs each operation from the node that was asked, step by step on a virtual thread. */
public final class ClusterAdmin implements Admin, AutoCloseable {
    private static final Duration OPEN_LIMIT = Duration.ofMinutes(2);
    /** Time for a failover of the metadata, and then for a silent node's lease to lapse. */
    private static final Duration DELETE_LIMIT = Duration.ofSeconds(20);

    /** So long a write with a new field waits for every node to hear of it. */
    private static final Duration PROMPT_SPREAD = Duration.ofMillis(500);

    private static final Duration FOUNDERS_LIMIT = Duration.ofSeconds(30);
    private static final Duration LOOK_EVERY = Duration.ofMillis(10);
    private static final Duration SURVEY_EVERY = Duration.ofMillis(100);

    private final MetadataClient metadata;
    private final BlockingAction rescueMetadata;
    private final DataLossOverride dataLoss;
    private final StatusCollector statusCollector;
    private final Documents documents;
    private final Duration writeLease;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public ClusterAdmin(
            MetadataClient metadata,
            BlockingAction rescueMetadata,
            ReplicaCalls replicas,
            Function<List<NodeInfo>, CompletableFuture<Set<String>>> runningAmong,
            StatusCollector statusCollector,
            Documents documents,
            Duration writeLease) {
        this.metadata = metadata;
        this.rescueMetadata = rescueMetadata;
        dataLoss = new DataLossOverride(metadata, replicas, runningAmong, writeLease, index -> () -> awaitOpen(index));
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
            long version = change(FirstEpochs.create(index, state));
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
        return run(() ->
                changeHolder(index, added.fields(), held -> new Command.PutMapping(index, added, held.revision())));
    }

    @Override
    public CompletableFuture<Void> putMapping(IndexInfo meant, Mapping added) {
        return run(() -> changeMapping(
                meant.name(),
                meant.uuid(),
                added.fields(),
                Reach.EVERY_NODE,
                held -> new Command.PutMapping(meant.name(), added, held.revision())));
    }

    @Override
    public CompletableFuture<IndexInfo> offerFields(IndexInfo index, Function<Mapping, List<Mapping.Field>> newTo) {
        return supply(() -> changeMapping(index.name(), index.uuid(), List.of(), Reach.PROMPT_NODES, held -> {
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
                        : changeMapping(index.name(), index.uuid(), List.of(), Reach.EVERY_NODE, begin))
                .thenApply(changed -> changed.mapping().revision());
    }

    @Override
    public CompletableFuture<Void> keepDeletes(String index, long millis) {
        return run(
                () -> changeHolder(index, List.of(), held -> new Command.KeepDeletes(index, millis, held.revision())));
    }

    /** For a change that may be made twice, and is meant for whichever index of a reshape has the name. */
    private void changeHolder(String index, List<Mapping.Field> declared, Function<HeldMappings, Command> given)
            throws InterruptedException, ExecutionException {
        metadata.syncPatiently().get();
        for (IndexInfo holder = awaitOpen(index); ; ) {
            try {
                changeMapping(index, holder.uuid(), declared, Reach.EVERY_NODE, given);
                return;
            } catch (CutlineException | ExecutionException failure) {
                boolean mayBeBehind = CutlineException.of(failure).code() == ErrorCode.UNAVAILABLE
                        && Followers.of(holder, metadata.state()).isPresent();
                ClusterState state = mayBeBehind ? metadata.syncPatiently().get() : metadata.state();
                if (!Followers.hasSwitchedSince(holder, state)) {
                    throw failure;
                }
                holder = state.requireIndex(index);
            }
        }
    }

    /** Who knows of a change to a mapping by the time it is answered. */
    private enum Reach {
        /** A node that lacked a field would leave it out of *, and could take its name for an outer query's column. */
        EVERY_NODE,

        /** For fields that come with a write. A node that lacks one reads a cut from before that write, or first fetches a newer state. */
        PROMPT_NODES
    }

    /**
     * Shards keep the fields that a loss of metadata has made it forget, and their values can be read as no other type. So after a rescue
     * the groups take new fields first. They are asked again afterwards, as a node that is cut off may still send a forgotten one.
     *
     * @param meant the index by whose rules the change was made
     * @param declared must agree with the groups even if the metadata has them already
     */
    private IndexInfo changeMapping(
            String index, UUID meant, List<Mapping.Field> declared, Reach reach, Function<HeldMappings, Command> given)
            throws InterruptedException, ExecutionException {
        boolean rescued = metadata.syncPatiently().get().metadata().rescue().number() > 0;
        IndexInfo open = reach == Reach.EVERY_NODE ? awaitOpen(index) : awaitOpenHere(index);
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
        CompletableFuture<Void> spread;
        IndexInfo changed;
        if (reach == Reach.EVERY_NODE) {
            spread = metadata.spreadToLeased(change(command));
            changed = awaitOpen(index);
        } else {
            spread = changeWithoutSlowNodes(command);
            changed = awaitOpenHere(index);
        }
        if (!changed.uuid().equals(meant)) {
            throw ErrorCode.UNAVAILABLE.error("index [", index, "] was replaced meanwhile");
        }
        documents.pushMapping(changed).get();
        spread.get();
        return changed;
    }

    /** Returns once this node has the change. What it gives ends when the others have, or when a write has waited long enough. */
    private CompletableFuture<Void> changeWithoutSlowNodes(Command command)
            throws InterruptedException, ExecutionException {
        long version = metadata.submit(command).get();
        CompletableFuture<Void> spread = metadata.spread(version)
                .thenRun(() -> {})
                .completeOnTimeout(null, PROMPT_SPREAD.toNanos(), TimeUnit.NANOSECONDS);
        metadata.syncPatiently().get();
        awaitSecondVoter();
        return spread;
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
        return run(() -> new DoubtfulName(metadata, documents.feedCalls(), this::acceptLossOf).settle(name))
                .thenCompose(_ -> acceptLossOf(name));
    }

    private CompletableFuture<Void> acceptLossOf(String name) {
        return override(Duration.ZERO, () -> {
            ClusterState state = metadata.syncPatiently().get();
            if (beingDeleted(state, name).isPresent()) {
                awaitDeleted(
                        name,
                        state,
                        System.nanoTime() + writeLease.plus(DELETE_LIMIT).toNanos());
            } else {
                dataLoss.accept(name);
            }
        });
    }

    /**
     * Starts over if what an override saw was out of date when it came to act. After a long pause it fails instead, for the operator
     * may have stopped waiting, and other nodes may be away by now.
     *
     * @param wait how long it may take to begin looking
     */
    private CompletableFuture<Void> override(Duration wait, BlockingAction action) {
        long start = BootClock.nanoTime() + wait.toNanos();
        // It takes several entries, and one that stopped halfway would leave groups frozen.
        return ClientPresence.THE_NODE.call(() -> run(() -> Overrides.lookAgainOnConflict(start, action)));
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

    private IndexInfo awaitOpenHere(String name) throws InterruptedException {
        openWithin(name, OPEN_LIMIT);
        return metadata.state().requireIndex(name);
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

    private CompletableFuture<Void> run(BlockingAction action) {
        return supply(() -> {
            action.run();
            return null;
        });
    }

    private <T> CompletableFuture<T> supply(BlockingTask<T> task) {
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
