package io.cutline.cluster.write;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.data.WriteEntry;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Several bulks' writes to one group, which go to its leader as one request. Those whose clients have gone are not sent, since
 * they could undo what those clients have written since through another node.
 */
final class SharedWrite {
    /** @param position in its bulk */
    record Routed(int position, int shard, Write write) {}

    /**
     * Some of one bulk's writes, in the bulk's order.
     *
     * @param spread to how many groups that bulk goes
     */
    record Chunk(IndexInfo index, GroupInfo group, List<Routed> writes, int spread, ClientPresence asker) {}

    private record Placed(int chunk, int place, Routed routed) {}

    private final UUID id = UUID.randomUUID();
    private final List<Chunk> chunks;
    private final IndexInfo index;
    private List<Placed> wanted;

    /** Of the writes that are wanted. */
    private Operation operation;

    /** What each attempt had. Any one may be the one that is applied. Writes are only ever left out, so their number tells which. */
    private final Map<Integer, List<Placed>> attemptsBySize = new HashMap<>();

    private SharedWrite(List<Chunk> chunks, IndexInfo index) {
        this.index = index;
        this.chunks = chunks;
        wanted = new ArrayList<>();
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
            List<Routed> writes = chunks.get(chunk).writes();
            for (int place = 0; place < writes.size(); place++) {
                wanted.add(new Placed(chunk, place, writes.get(place)));
            }
        }
        // The sort is stable, so writes to one document stay in order.
        wanted.sort(Comparator.comparingInt(placed -> placed.routed().shard()));
        operation = attempt();
    }

    /** Gives each chunk's results, in the order of its writes. */
    static CompletableFuture<List<List<WriteResult>>> send(LeaderCall.Context context, List<Chunk> chunks) {
        Chunk newest = chunks.stream()
                .reduce((a, b) -> b.index().mapping().isNewerThan(a.index().mapping()) ? b : a)
                .orElseThrow();
        SharedWrite write = new SharedWrite(chunks, newest.index());
        int spread = chunks.stream().mapToInt(Chunk::spread).min().orElseThrow();
        return LeaderCall.start(context, newest.index(), newest.group(), write.operation, spread, write::dropAbandoned)
                .thenApply(result -> write.byChunk(((Result.Written) result).results()));
    }

    static Operation.Apply request(UUID id, IndexInfo index, List<Routed> byShard) {
        List<WriteEntry.ShardWrites> shards = new ArrayList<>();
        for (Routed routed : byShard) {
            if (shards.isEmpty() || shards.getLast().shard() != routed.shard()) {
                shards.add(new WriteEntry.ShardWrites(routed.shard(), new ArrayList<>()));
            }
            shards.getLast().writes().add(routed.write());
        }
        return new Operation.Apply(id, index.mapping(), shards);
    }

    private Operation attempt() {
        attemptsBySize.put(wanted.size(), wanted);
        return request(id, index, wanted.stream().map(Placed::routed).toList());
    }

    /** Gives what is left, or fails if every client has gone. */
    private CompletableFuture<Operation> dropAbandoned() {
        List<CompletableFuture<Boolean>> present =
                chunks.stream().map(chunk -> chunk.asker().presence().get()).toList();
        return CompletableFuture.allOf(present.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    if (present.stream().allMatch(CompletableFuture::join)) {
                        return operation;
                    }
                    wanted = wanted.stream()
                            .filter(placed -> present.get(placed.chunk()).join())
                            .toList();
                    if (wanted.isEmpty()) {
                        throw ClientPresence.gone();
                    }
                    operation = attempt();
                    return operation;
                });
    }

    private List<List<WriteResult>> byChunk(List<WriteResult> written) {
        List<List<WriteResult>> results = chunks.stream()
                .map(chunk -> Arrays.asList(new WriteResult[chunk.writes().size()]))
                .toList();
        List<Placed> applied = attemptsBySize.get(written.size());
        for (int i = 0; i < applied.size(); i++) {
            results.get(applied.get(i).chunk()).set(applied.get(i).place(), written.get(i));
        }
        results.stream()
                .filter(own -> own.getFirst() == null)
                .forEach(own -> Collections.fill(own, Documents.failed(ClientPresence.gone())));
        return results;
    }
}
