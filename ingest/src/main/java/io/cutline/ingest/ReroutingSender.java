package io.cutline.ingest;

import io.cutline.cluster.write.Portion;
import io.cutline.cluster.write.Rerouting;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends one request's writes through any switch of a reshape, and remembers which index took them. Thread-safe. */
final class ReroutingSender implements Ingest.Sender {
    private final Rerouting rerouting;
    private final Ingest.Sender shards;

    /** Of the results that another index has given than the one they were sent to, until they are asked about. */
    private final IdentityHashMap<WriteResult, IndexInfo> takers = new IdentityHashMap<>(0);

    ReroutingSender(Rerouting rerouting, Ingest.Sender shards) {
        this.rerouting = rerouting;
        this.shards = shards;
    }

    @Override
    public CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes, Portion portion) {
        return rerouting.write(index, writes, (holder, some) -> {
            CompletableFuture<List<WriteResult>> sent = shards.write(holder, some, portion);
            return holder.uuid().equals(index.uuid()) ? sent : sent.thenApply(results -> noted(holder, results));
        });
    }

    private synchronized List<WriteResult> noted(IndexInfo holder, List<WriteResult> results) {
        results.stream()
                .filter(result -> !(result instanceof WriteResult.Failed))
                .forEach(result -> takers.put(result, holder));
        return results;
    }

    /** For each result, once. */
    synchronized WriteOutcome.InIndex outcomeOf(WriteResult result, IndexInfo sentTo) {
        IndexInfo taker = takers.isEmpty() ? null : takers.remove(result);
        return new WriteOutcome.InIndex(taker == null ? sentTo : taker, result);
    }
}
