package io.cutline.cluster.write;

import io.cutline.cluster.data.Batcher;
import io.cutline.cluster.data.GroupCalls;
import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.data.WriteEntry;
import io.cutline.cluster.witness.Witness;
import io.cutline.cluster.write.SharedWrite.Chunk;
import io.cutline.cluster.write.SharedWrite.Routed;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Relays;
import io.cutline.net.relay.Tree;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes and real-time reads of documents, from any node. Futures complete on the scheduler's thread. */
public final class Documents {
    /** The most that a bulk waits for others to share its call to a leader. */
    private static final Duration MOST_WAIT_FOR_CALL = Duration.ofMillis(15);

    /** Within this, a writer that waits for each answer sends its next bulk. */
    private static final long WRITER_TURNS_NANOS = Duration.ofMillis(10).toNanos();

    private static final Duration FORGET_EVERY = Duration.ofMinutes(1);

    private final LeaderCall.Context context;

    /** A group, as a bulk found it. Bulks that found it otherwise do not share a call. */
    private record Destination(UUID group, int epoch, int shardCount) {}

    /** Bulks that come to this node together go to a group's leader as one request, with one id. */
    private final Map<Destination, Batcher<Chunk, List<WriteResult>>> calls = new ConcurrentHashMap<>();

    private final WriteDoor door;
    private final ReadWindow reads;
    private final Rerouting rerouting;

    /** When this node last answered a bulk that goes to so many groups that it might have waited for company. */
    private volatile long patientAnsweredNanos;

    /** One that belongs to no node's pool. */
    public Documents(Transport transport, Scheduler scheduler, PeerHealth health, MetadataView catalog) {
        this(transport, scheduler, health, catalog, Tree.DEFAULT);
    }

    /** @param requests is where the callers charge what they hold while they wait */
    public Documents(
            Transport transport, Scheduler scheduler, PeerHealth health, MetadataView catalog, ChildPool requests) {
        this(transport, scheduler, health, catalog, Tree.DEFAULT, requests);
    }

    public Documents(Transport transport, Scheduler scheduler, PeerHealth health, MetadataView catalog, Tree tree) {
        this(transport, scheduler, health, catalog, tree, MemoryPool.alone(MemoryUse.HTTP_REQUESTS, Long.MAX_VALUE));
    }

    private Documents(
            Transport transport,
            Scheduler scheduler,
            PeerHealth health,
            MetadataView catalog,
            Tree tree,
            ChildPool requests) {
        door = new WriteDoor(requests, scheduler::nanoTime);
        patientAnsweredNanos = scheduler.nanoTime() - WRITER_TURNS_NANOS;
        reads = new ReadWindow(scheduler::nanoTime);
        Relays relays =
                new Relays(transport, scheduler, health, catalog, tree, List.of(GroupCalls.STATUS, GroupCalls.REQUEST));
        context = new LeaderCall.Context(
                relays, scheduler, catalog, new LeaderCache(relays, scheduler, health), new Witness());
        rerouting = new Rerouting(
                catalog,
                scheduler,
                holder -> feedCalls().setSeal(holder, holder.tenureSoFar().openTurn(), false));
        scheduler.repeat(FORGET_EVERY, this::forgetUnused);
    }

    /** What the leaders' replies to this node have shown of their logs. */
    public Witness witness() {
        return context.witness();
    }

    public GivenUpWrites givenUp() {
        return context.givenUp();
    }

    public LeaderCall.Counts counts() {
        return context.counts();
    }

    /** Indices and groups come and go. A batcher that is forgotten still sees its own writes to the end. */
    private void forgetUnused() {
        calls.clear();
        door.forgetIdle();
        reads.forgetIdle();
    }

    /** Throws OVERLOADED if writes to this index already wait too long. */
    public void requireRoom(String index) {
        if (!door.hasRoom(index)) {
            throw WriteDoor.tooFast(index);
        }
    }

    /** Counts a bulk that has found room, from before it is parsed. Empty if it is too small for that. */
    public Optional<ComingBulk> expect(String index, long bytes) {
        return door.expect(index, bytes, context.scheduler());
    }

    /** What a bulk is told whose {@link ComingBulk#turn} has not come. */
    public static CutlineException tooFast(String index) {
        return WriteDoor.tooFast(index);
    }

    /** Whether this node has lately refused a bulk for this index, since they came too fast. */
    public boolean isFlooded(String index) {
        return door.isFlooded(index);
    }

    /** The index that takes the writes to a name or an alias, as far as this node knows. Never waits or fails. */
    public String likelyTarget(String name) {
        return context.catalog().state().writeIndexOf(name).map(IndexInfo::name).orElse(name);
    }

    /** To how many groups of an index so many writes may go, as far as this node knows. */
    public int mostGroupsFor(String index, int writes) {
        return Math.min(
                writes,
                context.catalog()
                        .state()
                        .index(index)
                        .map(known -> known.groups().size())
                        .orElse(1));
    }

    /** The open index of this name or alias. Before it says INDEX_NOT_FOUND, it makes sure that this node is not merely behind. */
    public CompletableFuture<IndexInfo> resolve(String name) {
        return resolve(name, false);
    }

    /** As {@link #resolve}, where an alias of several indices stands for the one that takes its writes. */
    public CompletableFuture<IndexInfo> resolveForWrites(String name) {
        return resolve(name, true);
    }

    private CompletableFuture<IndexInfo> resolve(String name, boolean forWrites) {
        MetadataView catalog = context.catalog();
        ClusterState known = catalog.state();
        // Nothing fences the index that an alias used to name, so a node that is out of touch must not go by one.
        boolean isAlias = known.index(name).isEmpty() && !known.named(name).isEmpty();
        return (isAlias ? catalog.surelyLeased() : CompletableFuture.completedFuture(known))
                .thenCompose(state -> state.resolve(name, forWrites)
                        // The writes that fill an index from a backup need no word from the leader.
                        .filter(index -> index.open() && (forWrites || index.isWhole()))
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> catalog.sync().thenApply(newest -> requireOpen(newest, name, forWrites))));
    }

    private static IndexInfo requireOpen(ClusterState state, String name, boolean forWrites) {
        IndexInfo index = state.resolve(name, forWrites).orElseGet(() -> state.requireIndex(name));
        if (!index.open()) {
            throw index.notOpen();
        }
        return index;
    }

    /**
     * As {@link #resolve}, for a caller that answers from the metadata alone. A lease would not do, since not every change waits for it.
     */
    public CompletableFuture<IndexInfo> describe(String name) {
        return context.catalog()
                .surelyLeased()
                .thenCompose(_ -> context.catalog().syncWhileLeased())
                .thenCompose(_ -> resolve(name));
    }

    /**
     * Gives one result for each write, in order, and never fails as a whole. Writes to one document are applied in order,
     * each at most once. {@link IndexInfo#shardOf} gives a write's shard.
     */
    public CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes) {
        return write(index, writes, Portion.WHOLE);
    }

    /** For a request that may go to other indices too. */
    public CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes, Portion portion) {
        WriteResult[] results = new WriteResult[writes.size()];
        Map<UUID, List<Routed>> byGroup = new HashMap<>();
        long bytes = 0;
        for (int i = 0; i < writes.size(); i++) {
            Routed routed = new Routed(i, index.shardOf(writes.get(i).id()), writes.get(i));
            bytes += WriteEntry.sizeOf(routed.write());
            byGroup.computeIfAbsent(index.groupOf(routed.shard()).id(), _ -> new ArrayList<>())
                    .add(routed);
        }
        Optional<WriteDoor.Visit> visit = door.enterToWrite(index.name(), byGroup.keySet(), bytes, portion.share());
        if (visit.isEmpty()) {
            WriteResult refused = failed(WriteDoor.tooFast(index.name()));
            return CompletableFuture.completedFuture(Collections.nCopies(writes.size(), refused));
        }
        int spread = byGroup.size() + portion.otherGroups();
        Duration patience = Timings.patienceOfABulk(spread);
        // It is most likely from the writer that has just been answered, which would send no company while it waited.
        boolean followsAnAnswer = context.scheduler().nanoTime() - patientAnsweredNanos < WRITER_TURNS_NANOS;
        Bulk bulk = new Bulk(index, visit.get(), results, followsAnAnswer ? 0 : spread, ClientPresence.current());
        return forEachGroup(index, group -> send(bulk, group, byGroup.getOrDefault(group.id(), List.of())))
                .whenComplete((_, _) -> {
                    if (!patience.isZero()) {
                        patientAnsweredNanos = context.scheduler().nanoTime();
                    }
                    bulk.visit().leave();
                })
                .thenApply(_ -> Arrays.asList(results));
    }

    static WriteResult failed(Throwable failure) {
        CutlineException coded = CutlineException.of(failure);
        return new WriteResult.Failed(coded.code(), coded.getMessage());
    }

    private record Bulk(
            IndexInfo index, WriteDoor.Visit visit, WriteResult[] results, int spread, ClientPresence asker) {}

    private CompletableFuture<Void> send(Bulk bulk, GroupInfo group, List<Routed> writes) {
        if (writes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        UnsentWrites unsent = new UnsentWrites(writes, bulk.index().mapping(), bulk.results());
        if (!bulk.visit().mayWaitFor(group.id())) {
            unsent.fail(List.of(), failed(WriteDoor.tooManyWait()));
        }
        return sendRest(bulk, group, unsent);
    }

    /** Sends one entry's worth, and the rest when that is done. */
    private CompletableFuture<Void> sendRest(Bulk bulk, GroupInfo group, UnsentWrites unsent) {
        if (!unsent.isEmpty() && bulk.asker().isKnownGone().getAsBoolean()) {
            unsent.fail(List.of(), failed(ClientPresence.gone()));
        }
        if (unsent.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Routed> chunk = unsent.nextChunk();
        long bytes = chunk.stream()
                .mapToLong(routed -> WriteEntry.sizeOf(routed.write()))
                .sum();
        WriteWindow.Sent sent = bulk.visit().send(group.id(), bytes);
        return call(new Chunk(bulk.index(), group, chunk, bulk.spread(), bulk.asker()), bytes)
                .handle((written, failure) -> {
                    sent.noteHold(context.leaders().heldNanos(group.id()));
                    sent.ended(failure == null);
                    if (failure == null) {
                        unsent.answered(chunk, written, context.scheduler().nanoTime());
                    } else {
                        unsent.fail(chunk, failed(failure));
                    }
                    return unsent;
                })
                .thenCompose(rest -> sendRest(bulk, group, rest));
    }

    /** A wide document shares no call with other bulks, since a leader makes a call wait for room, or refuses it, as a whole. */
    private CompletableFuture<List<WriteResult>> call(Chunk chunk, long bytes) {
        if (chunk.writes().stream().map(Routed::write).anyMatch(WriteEntry::isWide)) {
            return CompletableFuture.completedFuture(List.of(chunk))
                    .thenCompose(alone -> SharedWrite.send(context, alone))
                    .thenApply(List::getFirst);
        }
        GroupInfo group = chunk.group();
        return calls.computeIfAbsent(
                        new Destination(group.id(), chunk.index().epoch(), group.shardCount()),
                        _ -> new Batcher<>(
                                context.scheduler(), MOST_WAIT_FOR_CALL, chunks -> SharedWrite.send(context, chunks)))
                .add(chunk, bytes);
    }

    private CompletableFuture<List<WriteResult>> apply(IndexInfo index, GroupInfo group, List<Routed> byShard) {
        return LeaderCall.start(context, index, group, SharedWrite.request(UUID.randomUUID(), index, byShard))
                .thenApply(result -> ((Result.Written) result).results());
    }

    /** Puts the index's mapping in each group's log, so that every later write is parsed by it, whichever node sends it. */
    public CompletableFuture<Void> pushMapping(IndexInfo index) {
        return forEachGroup(index, group -> apply(index, group, List.of())).thenAccept(_ -> {});
    }

    /**
     * Completes once each write to this index that has failed so far, or whose client has hung up, is applied or never will be. An entry
     * without writes does that, since it counts as a write of every document.
     */
    public CompletableFuture<Void> settleFailedWrites(IndexInfo index) {
        return pushMapping(index);
    }

    /** Begins an epoch of a shard's numbers. The result is a conflict if another node's came first. */
    public CompletableFuture<WriteResult> renumber(UUID uuid, int shard, Write.Renumber entry) {
        return log(uuid, shard, List.of(entry)).thenApply(List::getFirst);
    }

    /** Sends a shard the writes that one of its replicas asks for, in one entry. */
    public CompletableFuture<List<WriteResult>> log(UUID uuid, int shard, List<Write> writes) {
        List<Routed> routed = IntStream.range(0, writes.size())
                .mapToObj(position -> new Routed(position, shard, writes.get(position)))
                .toList();
        return context.catalog().state().indices().values().stream()
                .filter(index -> index.uuid().equals(uuid))
                .findAny()
                .map(index -> apply(index, index.groupOf(shard), routed))
                .orElseGet(() -> CompletableFuture.failedFuture(ErrorCode.INDEX_NOT_FOUND.error("no such index")));
    }

    /** Logs one step of a pin for each shard, in one entry for each group. Every group is tried, whichever fail. */
    public CompletableFuture<Void> pin(IndexInfo index, IntFunction<Write.Pinning> byShard) {
        return logInEveryShard(index, byShard);
    }

    CompletableFuture<Void> logInEveryShard(IndexInfo index, IntFunction<? extends Write> byShard) {
        return forEachGroup(
                        index,
                        group -> logOneEach(
                                index,
                                group,
                                IntStream.range(group.firstShard(), group.firstShard() + group.shardCount())
                                        .boxed()
                                        .collect(Collectors.toMap(shard -> shard, byShard::apply))))
                .thenAccept(_ -> {});
    }

    /** Logs one write for each of these shards of a group, in one entry. Fails if any of them does. */
    CompletableFuture<Void> logOneEach(IndexInfo index, GroupInfo group, Map<Integer, ? extends Write> byShard) {
        List<Routed> routed = byShard.keySet().stream()
                .sorted()
                .map(shard -> new Routed(0, shard, byShard.get(shard)))
                .toList();
        return apply(index, group, routed)
                .thenAccept(results -> results.forEach(result -> {
                    if (result instanceof WriteResult.Failed(ErrorCode code, String reason)) {
                        throw code.error(reason);
                    }
                }));
    }

    public Rerouting rerouting() {
        return rerouting;
    }

    public FeedCalls feedCalls() {
        return new FeedCalls(context, this);
    }

    /** What the group's leader keeps, for each shard in turn. */
    public CompletableFuture<List<ShardPins.Report>> pins(IndexInfo index, GroupInfo group) {
        return LeaderCall.start(context, index, group, new Operation.ListPins())
                .thenApply(result -> ((Result.Pins) result).shards());
    }

    /** The mapping in each group's log. */
    public CompletableFuture<List<Mapping>> groupMappings(IndexInfo index) {
        return forEachGroup(
                index,
                group -> LeaderCall.start(context, index, group, new Operation.GetMapping())
                        .thenApply(result -> ((Result.Mapped) result).mapping()));
    }

    /** For a request that will {@link #get} so many documents, mostly of this index. Throws OVERLOADED if such requests already wait too long. */
    public ReadWindow.Reads admitReads(String index, int documents) {
        ClusterState state = context.catalog().state();
        boolean exists =
                state.index(index).isPresent() || state.writeIndexOf(index).isPresent();
        // The window keeps its names, and a client's may be of any length and number.
        return reads.admit(exists ? index : "other indices", documents);
    }

    /**
     * The document as of some moment during the call.
     *
     * @param makeRoom is told how many more bytes the document needs: a wide one before it is fetched. It runs on a thread of its own, and may throw
     */
    public CompletableFuture<Lookup> get(IndexInfo index, String id, IntConsumer makeRoom) {
        return get(index, id, false, makeRoom);
    }

    /** For the reads of one request, which must have come by now. */
    public SharedTurns shareTurns() {
        return new SharedTurns(this, context);
    }

    /** See {@link Operation.Get#hasHadItsTurn}. */
    CompletableFuture<Lookup> get(IndexInfo index, String id, boolean hasHadItsTurn, IntConsumer makeRoom) {
        index.requireWhole();
        UUID group = index.groupOf(index.shardOf(id)).id();
        Optional<WriteDoor.Visit> visit = door.enterToRead(index.name(), group);
        if (visit.isEmpty()) {
            return CompletableFuture.failedFuture(WriteDoor.tooManyWait());
        }
        WriteWindow.Sent sent = visit.get().send(group, 0);
        return fetch(index, id, hasHadItsTurn, 0, makeRoom).whenComplete((_, failure) -> {
            sent.ended(failure == null);
            visit.get().leave();
        });
    }

    private CompletableFuture<Lookup> fetch(
            IndexInfo index, String id, boolean hasHadItsTurn, int chargedBytes, IntConsumer makeRoom) {
        int shard = index.shardOf(id);
        Operation get = new Operation.Get(shard, id, Math.max(chargedBytes, GroupCalls.NARROW_BYTES), hasHadItsTurn);
        return LeaderCall.start(context, index, index.groupOf(shard), get).thenCompose(result -> {
            if (result instanceof Result.TooWide(int bytes)) {
                // With some to spare, since the document may be growing.
                int roomBytes = bytes + bytes / 8;
                return charge(roomBytes - chargedBytes, makeRoom)
                        .thenCompose(_ -> fetch(index, id, hasHadItsTurn, roomBytes, makeRoom));
            }
            Lookup lookup = ((Result.Found) result).lookup();
            return lookup instanceof Lookup.Found found
                            && chargedBytes == 0
                            && found.source().length > GroupCalls.UNCHARGED_BYTES
                    ? charge(found.source().length, makeRoom).thenApply(_ -> lookup)
                    : CompletableFuture.completedFuture(lookup);
        });
    }

    private static CompletableFuture<Void> charge(int bytes, IntConsumer makeRoom) {
        return CompletableFuture.runAsync(() -> makeRoom.accept(bytes), Thread::startVirtualThread);
    }

    /** What a backup needs of a shard beside its documents. A leader of 09c368c4 gives no {@link io.cutline.shard.Shard#shippedZonesFrom}. */
    public record TombstonePage(List<DeletedId> deleted, Optional<Long> shippedZonesFrom) {}

    /** The first deletes that a shard remembers, from a sequence number on. */
    public CompletableFuture<TombstonePage> tombstones(IndexInfo index, int shard, long fromSeqNo, int most) {
        return LeaderCall.start(
                        context, index, index.groupOf(shard), new Operation.ListTombstones(shard, fromSeqNo, most))
                .thenApply(Result.Tombstones.class::cast)
                .thenApply(page -> new TombstonePage(page.deleted(), page.shippedZonesFrom()));
    }

    /** The number of documents, with every write acknowledged before the call. Each group is counted at its own moment. */
    public CompletableFuture<Long> count(IndexInfo index) {
        index.requireWhole();
        return forEachGroup(index, group -> LeaderCall.start(context, index, group, new Operation.Count()))
                .thenApply(counts -> counts.stream()
                        .mapToLong(result -> ((Result.Counted) result).documents())
                        .sum());
    }

    private static <T> CompletableFuture<List<T>> forEachGroup(
            IndexInfo index, Function<GroupInfo, CompletableFuture<T>> call) {
        List<CompletableFuture<T>> each = index.groups().stream().map(call).toList();
        return CompletableFuture.allOf(each.toArray(CompletableFuture[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }
}
