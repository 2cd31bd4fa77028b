package io.cutline.ingest;

import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.metadata.Admin;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Takes clients' writes by the names that they give. Thread-safe. Its calls block, so they suit a request's own thread. */
public final class Ingest {
    /** As {@link Documents#write(IndexInfo, List, Portion)}. */
    public interface Sender {
        CompletableFuture<List<WriteResult>> write(IndexInfo index, List<Write> writes, Portion portion);
    }

    private final WriteTargets targets;
    private final Sender sender;
    private Optional<WriterShares> shares = Optional.empty();

    public Ingest(MetadataView catalog, Documents documents, Admin admin, TemplateReader templates) {
        this(catalog, documents, admin, templates, (index, writes, portion) -> documents.write(index, writes, portion));
    }

    /** For tests, which put a sender of their own in place of the shards. */
    public Ingest(MetadataView catalog, Documents documents, Admin admin, TemplateReader templates, Sender sender) {
        targets = new WriteTargets(catalog, documents, admin, templates);
        this.sender = sender;
    }

    /** Has bulks wait for their turn there. Call it before any write. */
    public Ingest sharing(WriterShares among) {
        shares = Optional.of(among);
        return this;
    }

    /** Throws if the write does not get as far as its index. */
    public WriteOutcome.InIndex write(WriteRequest request, NamedWrite named) {
        List<Write> writes = List.of(request.inItsRound(named.write()));
        IndexInfo index = targets.withNewFields(
                        request, targets.resolve(request, named.name(), _ -> named.createsIndex()), writes)
                .join();
        ReroutingSender own = senderFor(request);
        return own.outcomeOf(own.write(index, writes, Portion.WHOLE).join().getFirst(), index);
    }

    /** An empty tally, in which a bulk counts its writes before it sends any. */
    public BulkRoom newRoom() {
        return new BulkRoom(targets.documents());
    }

    /**
     * Begins a bulk, which may be sent in slices, once it is its turn.
     *
     * @param room has counted all its writes
     * @param creating the names that have a write which {@link NamedWrite#createsIndex}
     */
    public BulkWrites beginBulk(WriteRequest request, BulkRoom room, Set<String> creating) {
        shares.ifPresent(among -> room.turnIn(among, request).join());
        return new BulkWrites(senderFor(request), targets, request, room, creating);
    }

    /** Writes that have waited for a new field are sent by another thread, which must look for the same client. */
    private ReroutingSender senderFor(WriteRequest request) {
        return new ReroutingSender(
                targets.documents().rerouting(),
                (index, writes, portion) -> request.client().call(() -> sender.write(index, writes, portion)));
    }
}
