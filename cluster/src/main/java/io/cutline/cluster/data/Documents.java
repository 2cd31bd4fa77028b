package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.relay.PeerHealth;
import io.cutline.cluster.relay.Relays;
import io.cutline.cluster.relay.Tree;
import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.shard.Lookup;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Writes and real-time reads of documents, from any node. Futures complete on the scheduler's thread. */
public final class Documents {
    /** Keeps a huge bulk from holding up other writes to its groups. A larger document has an entry to itself. */
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    private final LeaderCall.Context context;

    public Documents(Transport transport, Scheduler scheduler, PeerHealth health, Catalog catalog) {
        this(transport, scheduler, health, catalog, Tree.DEFAULT);
    }

    Documents(Transport transport, Scheduler scheduler, PeerHealth health, Catalog catalog, Tree tree) {
        Relays relays =
                new Relays(transport, scheduler, health, catalog, tree, List.of(GroupCalls.STATUS, GroupCalls.REQUEST));
        context = new LeaderCall.Context(relays, scheduler, catalog, new LeaderCache(relays, scheduler));
    }

    /** The open index of this name. Before it says INDEX_NOT_FOUND, it makes sure that this node is not merely behind. */
    public CompletableFuture<IndexInfo> resolve(String name) {
        Optional<IndexInfo> known = context.catalog().state().index(name).filter(IndexInfo::open);
        if (known.isPresent()) {
            return CompletableFuture.completedFuture(known.get());
        }
        return context.catalog()
                .sync()
                .thenApply(state -> Optional.of(state.requireIndex(name))
                        .filter(IndexInfo::open)
                        .orElseThrow(() -> ErrorCode.INDEX_NOT_FOUND.error("no such index [", name, "]")));
    }

    /**
     * As {@link #resolve}, for a caller that answers from the metadata alone. Writes and real-time reads need no lease, since
     * the groups of a deleted index are fenced.
     */
    public CompletableFuture<IndexInfo> describe(String name) {
        return context.catalog().leased().thenCompose(_ -> resolve(name));
    }

    /**
     * Gives one result for each write, in order, and never fails as a whole. Writes to one document are applied in order,
     * each at most once. {@link IndexInfo#shardOf} gives a write's shard.
     */
    public CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes) {
        WriteResult[] results = new WriteResult[writes.size()];
        Map<UUID, List<Routed>> byGroup = new HashMap<>();
        for (int i = 0; i < writes.size(); i++) {
            int shard = index.shardOf(writes.get(i).id());
            byGroup.computeIfAbsent(index.groupOf(shard).id(), _ -> new ArrayList<>())
                    .add(new Routed(i, shard, writes.get(i)));
        }
        return forEachGroup(
                        index, group -> sendFrom(0, index, group, byGroup.getOrDefault(group.id(), List.of()), results))
                .thenApply(_ -> Arrays.asList(results));
    }

    private record Routed(int position, int shard, Write write) {}

    /** Sends one entry's worth, and the rest when that is done. */
    private CompletableFuture<Void> sendFrom(
            int start, IndexInfo index, GroupInfo group, List<Routed> writes, WriteResult[] results) {
        if (start == writes.size()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Routed> chunk = new ArrayList<>();
        for (int bytes = 0;
                start + chunk.size() < writes.size() && bytes < MAX_ENTRY_BYTES;
                bytes += sizeOf(chunk.getLast().write())) {
            chunk.add(writes.get(start + chunk.size()));
        }
        chunk.sort(Comparator.comparingInt(Routed::shard));
        return apply(index, group, chunk)
                .handle((written, failure) -> {
                    if (failure != null) {
                        CutlineException coded = CutlineException.of(failure);
                        WriteResult failed = new WriteResult.Failed(coded.code(), coded.getMessage());
                        writes.subList(start, writes.size()).forEach(routed -> results[routed.position()] = failed);
                        return writes.size();
                    }
                    for (int i = 0; i < chunk.size(); i++) {
                        results[chunk.get(i).position()] = written.get(i);
                    }
                    return start + chunk.size();
                })
                .thenCompose(next -> sendFrom(next, index, group, writes, results));
    }

    private CompletableFuture<List<WriteResult>> apply(IndexInfo index, GroupInfo group, List<Routed> byShard) {
        List<WriteEntry.ShardWrites> shards = new ArrayList<>();
        for (Routed routed : byShard) {
            if (shards.isEmpty() || shards.getLast().shard() != routed.shard()) {
                shards.add(new WriteEntry.ShardWrites(routed.shard(), new ArrayList<>()));
            }
            shards.getLast().writes().add(routed.write());
        }
        return LeaderCall.start(context, index, group, new Operation.Apply(UUID.randomUUID(), index.mapping(), shards))
                .thenApply(result -> ((Result.Written) result).results());
    }

    private static int sizeOf(Write write) {
        return 64
                + write.id().length()
                + switch (write) {
                    case Write.Index put -> put.source().length;
                    case Write.Create create -> create.source().length;
                    case Write.Update update ->
                        update.doc().length
                                + update.upsert().map(source -> source.length).orElse(0);
                    case Write.Delete _ -> 0;
                };
    }

    /** Puts the index's mapping in each group's log, so that every later write is parsed by it, whichever node sends it. */
    public CompletableFuture<Void> pushMapping(IndexInfo index) {
        return forEachGroup(index, group -> apply(index, group, List.of())).thenAccept(_ -> {});
    }

    /** The document as of some moment during the call. */
    public CompletableFuture<Lookup> get(IndexInfo index, String id) {
        int shard = index.shardOf(id);
        return LeaderCall.start(context, index, index.groupOf(shard), new Operation.Get(shard, id))
                .thenApply(result -> ((Result.Found) result).lookup());
    }

    /** The number of documents, with every write acknowledged before the call. Each group is counted at its own moment. */
    public CompletableFuture<Long> count(IndexInfo index) {
        return forEachGroup(index, group -> LeaderCall.start(context, index, group, new Operation.Count()))
                .thenApply(counts -> counts.stream()
                        .mapToLong(result -> ((Result.Counted) result).documents())
                        .sum());
    }

    private static <T> CompletableFuture<List<T>> forEachGroup(
            IndexInfo index, Function<GroupInfo, CompletableFuture<T>> call) {
        List<CompletableFuture<T>> calls = index.groups().stream().map(call).toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new))
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }
}
