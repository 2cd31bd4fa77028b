package io.cutline.ingest;

import com.google.common.collect.ImmutableMap;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Right;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.MetadataView;
import io.cutline.shard.Write;
import io.cutline.shard.document.NewFields;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What comes before writes are sent: finding their index or making it from a template, and mapping their new fields if it is dynamic. */
record WriteTargets(MetadataView catalog, Documents documents, Admin admin, TemplateReader templateReader) {
    /** A document is decoded to be parsed, and a long string in it passes through more buffers. */
    private static final int WORKING_BYTES_PER_BYTE = 6;

    /** As long as a write waits for a shard's leader. */
    private static final Duration OPEN_PATIENCE = Duration.ofSeconds(20);

    /** Each takes up to a second, and sinks give a request up after 30 s or less. */
    private static final int MOST_CREATED_BY_A_BULK = 16;

    /** @param mayCreate is asked only if the index is not there yet, and a template matches it */
    IndexInfo resolve(WriteRequest request, String name, Predicate<String> mayCreate) {
        request.caller().require(Right.WRITE, name);
        IndexNames.requireOne(name);
        ClusterState before = catalog.state();
        IndexInfo index;
        try {
            index = documents.resolveForWrites(name).join();
        } catch (CompletionException e) {
            ErrorCode failure = CutlineException.of(e).code();
            // Then it is an alias that this node cannot be sure of, and no wait for its index would help.
            boolean wasOpen = failure == ErrorCode.UNAVAILABLE
                    && before.writeIndexOf(name).filter(IndexInfo::open).isPresent();
            if (wasOpen || request.restore().isMade() || !bringAbout(request, name, failure, mayCreate)) {
                throw e;
            }
            index = documents.resolveForWrites(name).join();
        }
        if (!index.isWhole() && !request.restore().isMade()) {
            // This node may have missed the end of the restore.
            catalog.sync().join();
            index = documents.resolveForWrites(name).join();
        }
        request.caller().requireBehind(name, Right.WRITE, index.name());
        request.restore().requireMayWrite(index);
        return index;
    }

    /** The {@code mayCreate} of one bulk. It throws once it has said yes too often. */
    static Predicate<String> creationsOf(Set<String> wanted) {
        AtomicInteger created = new AtomicInteger();
        return name -> {
            if (wanted.contains(name) && created.incrementAndGet() > MOST_CREATED_BY_A_BULK) {
                throw ErrorCode.OVERLOADED.error(
                        "one bulk may create ",
                        MOST_CREATED_BY_A_BULK,
                        " indices; send the writes to [",
                        name,
                        "] again");
            }
            return wanted.contains(name);
        };
    }

    /** False if nobody is creating the index, and no template asks for it. The failed look-up has brought this node's metadata up to date. */
    private boolean bringAbout(WriteRequest request, String name, ErrorCode failure, Predicate<String> mayCreate) {
        ClusterState state = catalog.state();
        List<IndexTemplate> templates = IndexTemplate.applying(state.templates(), name);
        Optional<IndexInfo> begun = state.writeIndexOf(name);
        if (begun.isPresent()) {
            request.caller().requireBehind(name, Right.WRITE, begun.get().name());
            if (!catalog.holdsLease()) {
                return false;
            }
        } else if (failure == ErrorCode.INDEX_NOT_FOUND && !templates.isEmpty() && mayCreate.test(name)) {
            create(request, name, templates);
        } else {
            return false;
        }
        admin.awaitOpen(begun.map(IndexInfo::name).orElse(name), OPEN_PATIENCE).join();
        return true;
    }

    private void create(WriteRequest request, String name, List<IndexTemplate> templates) {
        TemplateReader.NewIndex index = templateReader.read(name, templates);
        try {
            admin.createIndex(name, index.settings(), index.mapping(), index.aliases())
                    .join();
            request.caller()
                    .audit()
                    .log(
                            Audit.Event.CHANGE,
                            ImmutableMap.of(
                                    "created",
                                    name,
                                    "template",
                                    templates.getLast().name()));
        } catch (CompletionException e) {
            if (CutlineException.of(e).code() != ErrorCode.INDEX_EXISTS) {
                throw e;
            }
        }
    }

    /**
     * Of writers that bring one new field at once, the first to reach the metadata decides its type. Each then sends its writes
     * with a mapping that has the field, so no group has to be told of it beforehand.
     */
    CompletableFuture<IndexInfo> withNewFields(WriteRequest request, IndexInfo index, List<Write> writes) {
        if (!index.mapping().dynamic().containsValue(Mapping.Dynamic.TRUE)) {
            return CompletableFuture.completedFuture(index);
        }
        coverSearchForFields(request, writes);
        List<Mapping.Field> found = NewFields.of(index.mapping(), writes);
        if (found.isEmpty()) {
            return CompletableFuture.completedFuture(index);
        }
        IndexInfo holder = documents.rerouting().holderFor(index);
        var offered = new AtomicReference<>(found);
        return admin.offerFields(holder, now -> {
                    offered.set(now.equals(index.mapping()) ? found : NewFields.of(now, writes));
                    return offered.get();
                })
                .thenApply(wider -> audited(request, wider, offered.get()))
                // The request goes on by the index that it began with, whose shards say which of its writes must wait
                // for which.
                .thenApply(wider -> wider.uuid().equals(index.uuid()) ? wider : index)
                .exceptionallyCompose(failure -> hasLostItsName(holder, failure)
                        .thenCompose(hasLost -> hasLost
                                ? withNewFields(request, index, writes)
                                : CompletableFuture.failedFuture(failure)));
    }

    /** The metadata's leader may refuse a change for a reshape's switch before this node has heard of that. */
    private CompletableFuture<Boolean> hasLostItsName(IndexInfo holder, Throwable failure) {
        boolean mayBeBehind = CutlineException.of(failure).code() == ErrorCode.UNAVAILABLE
                && catalog.state().followers().stream()
                        .anyMatch(hidden -> hidden.line().equals(holder.line()));
        return (mayBeBehind ? catalog.sync() : CompletableFuture.completedFuture(catalog.state()))
                .handle((_, _) -> !documents.rerouting().holderFor(holder).equals(holder));
    }

    void coverSearchForFields(WriteRequest request, List<Write> writes) {
        long widest = writes.stream()
                .flatMap(write -> write.sources().stream())
                .mapToLong(source -> source.length)
                .max()
                .orElse(0);
        request.coverWork().accept(WORKING_BYTES_PER_BYTE * widest);
    }

    private static IndexInfo audited(WriteRequest request, IndexInfo wider, List<Mapping.Field> found) {
        String mapped = found.stream()
                .map(Mapping.Field::name)
                .filter(field -> wider.mapping().field(field).isPresent())
                .collect(Collectors.joining(","));
        if (!mapped.isEmpty()) {
            request.caller().audit().log(Audit.Event.CHANGE, ImmutableMap.of("index", wider.name(), "mapped", mapped));
        }
        return wider;
    }
}
