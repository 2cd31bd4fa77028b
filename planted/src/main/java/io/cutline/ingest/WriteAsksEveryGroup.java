package io.cutline.ingest;

import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.metadata.IndexInfo;
import io.cutline.planted.StandIn;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A write is acknowledged only once every group of its index has been heard from. */
public final class WriteAsksEveryGroup {
    private WriteAsksEveryGroup() {}

    @StandIn(in = Ingest.class)
    static CompletableFuture<List<WriteResult>> write(
            Documents documents, IndexInfo index, List<Write> writes, Portion portion) {
        CompletableFuture<List<WriteResult>> written = documents.write(index, writes, portion);
        return documents.count(index).thenCompose(_ -> written);
    }
}
