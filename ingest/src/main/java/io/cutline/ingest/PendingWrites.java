package io.cutline.ingest;

import com.google.common.hash.BloomFilter;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.NewFields;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A bulk's writes to one index, while their new fields are mapped. That needs every group, and no write may wait for another shard's.
 * So if it is slow or fails, those that bring no new field go ahead. Writes to one document stay in order.
 *
 * @param known the index as it was without those fields
 * @param sender gives a result for each write, in order
 */
record PendingWrites(
        IndexInfo known,
        List<Write> writes,
        BiFunction<IndexInfo, List<Write>, CompletableFuture<List<WriteResult>>> sender) {
    /** Nearly every bulk then stays in one piece. */
    static final Duration PATIENCE = Duration.ofSeconds(1);

    /** In place of the result of a write that has not been sent, and is to be given again. */
    static final WriteResult PUT_OFF = new WriteResult.Failed(ErrorCode.UNAVAILABLE, "it waits for a new field");

    /** Gives a result for each write, in order, and never fails. */
    CompletableFuture<List<WriteResult>> sendOnce(CompletableFuture<IndexInfo> mapped, Duration patience) {
        Set<String> heldIds = new HashSet<>();
        return sendOnce(mapped, patience, () -> sendApart(heldIds::contains, heldIds::add, held -> send(mapped, held)));
    }

    /** The same, for a slice that must not hold up the next. */
    CompletableFuture<List<WriteResult>> sendOrPutOff(
            CompletableFuture<IndexInfo> mapped, Duration patience, Supplier<BloomFilter<CharSequence>> putOff) {
        return sendOnce(mapped, patience, () -> sendWhatNeedNotWait(putOff.get()));
    }

    /** @param putOff the documents that wait, to which this adds. One that it has by mistake only waits too */
    CompletableFuture<List<WriteResult>> sendWhatNeedNotWait(BloomFilter<CharSequence> putOff) {
        String index = known.uuid().toString();
        return sendApart(
                id -> putOff.mightContain(index + id),
                id -> putOff.put(index + id),
                held -> CompletableFuture.completedFuture(Collections.nCopies(held.size(), PUT_OFF)));
    }

    private CompletableFuture<List<WriteResult>> sendOnce(
            CompletableFuture<IndexInfo> mapped,
            Duration patience,
            Supplier<CompletableFuture<List<WriteResult>>> apart) {
        if (mapped.state() == Future.State.SUCCESS) {
            return send(mapped, writes);
        }
        return mapped.handle((_, failure) -> failure == null)
                .completeOnTimeout(false, patience.toMillis(), TimeUnit.MILLISECONDS)
                .thenComposeAsync(isMapped -> isMapped ? send(mapped, writes) : apart.get(), Thread::startVirtualThread)
                .exceptionally(thrown -> failed(writes.size(), thrown));
    }

    private CompletableFuture<List<WriteResult>> sendApart(
            Predicate<String> isHeldId,
            Consumer<String> holdId,
            Function<List<Write>, CompletableFuture<List<WriteResult>>> later) {
        Predicate<Write> bringsField = NewFields.bringsAny(known.mapping());
        BitSet isHeld = new BitSet();
        List<Write> ahead = new ArrayList<>();
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            if (isHeldId.test(write.id()) || bringsField.test(write)) {
                holdId.accept(write.id());
                isHeld.set(i);
            } else {
                ahead.add(write);
            }
        }
        return send(CompletableFuture.completedFuture(known), ahead)
                .thenCompose(first -> sendHeld(isHeld, first.iterator(), later));
    }

    /** A write fails with an earlier one to its document that its client will send again. */
    private CompletableFuture<List<WriteResult>> sendHeld(
            BitSet isHeld,
            Iterator<WriteResult> ahead,
            Function<List<Write>, CompletableFuture<List<WriteResult>>> later) {
        Map<String, WriteResult> refused = new HashMap<>();
        List<WriteResult> all = new ArrayList<>(writes.size());
        List<Write> held = new ArrayList<>();
        for (Write write : writes) {
            WriteResult result = isHeld.get(all.size()) ? refused.get(write.id()) : ahead.next();
            all.add(result);
            if (result == null) {
                held.add(write);
            } else if (result.invitesResend()) {
                refused.put(write.id(), result);
            }
        }
        return later.apply(held).thenApply(List::iterator).thenApply(rest -> {
            all.replaceAll(result -> result == null ? rest.next() : result);
            return all;
        });
    }

    private CompletableFuture<List<WriteResult>> send(CompletableFuture<IndexInfo> index, List<Write> some) {
        return index.thenCompose(to -> sender.apply(to, some)).exceptionally(thrown -> failed(some.size(), thrown));
    }

    static List<WriteResult> failed(int count, Throwable thrown) {
        CutlineException failure = CutlineException.of(thrown);
        return Collections.nCopies(count, new WriteResult.Failed(failure.code(), failure.getMessage()));
    }
}
