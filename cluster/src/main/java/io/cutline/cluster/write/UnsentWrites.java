package io.cutline.cluster.write;

import com.google.common.base.Suppliers;
import io.cutline.cluster.data.WriteEntry;
import io.cutline.cluster.write.SharedWrite.Routed;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.document.NewFields;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What one bulk has yet to send to one group, a chunk at a time. For one thread at a time.
 *
 * <p>No write passes an earlier one to its document that will be sent again, by this node or by the client. A shard may refuse one
 * write for now and still apply the next, so a write does not share a chunk with one that it could pass in that way.
 */
final class UnsentWrites {
    /** Keeps a huge bulk from holding up other writes to its groups. A larger document ends its chunk. */
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    /** So many chunks end at a write that must wait. After that other documents go ahead of it, since each chunk is a round trip. */
    private static final int MOST_EARLY_ENDS = 8;

    /** Keeps the search for those linear. */
    private static final int SKIPPED_PER_TAKEN = 8;

    /** For so long other bulks' updates may use up what each entry may rewrite. Then it is an overload. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A few bytes of updates can ask for gigabytes to be rewritten, and the client must have its answer before it gives up. */
    private static final long MOST_RESENDING_NANOS = Duration.ofSeconds(10).toNanos();

    /** How every build's shards say that an update fits in a later entry. */
    private static final String ENTRY_IS_FULL = " MB of this shard's documents at once; send it again";

    private final Deque<Routed> unsent;
    private final WriteResult[] results;
    private final boolean isDynamic;
    private final Supplier<Predicate<Write>> bringsField;
    private int earlyEnds;
    private OptionalLong resendsSinceNanos = OptionalLong.empty();
    private OptionalLong stuckSinceNanos = OptionalLong.empty();

    /** @param results gets that of each write, at its position */
    UnsentWrites(List<Routed> writes, Mapping mapping, WriteResult[] results) {
        unsent = new ArrayDeque<>(writes);
        this.results = results;
        isDynamic = mapping.dynamic().containsValue(Mapping.Dynamic.TRUE);
        bringsField = Suppliers.memoize(() -> NewFields.bringsAny(mapping));
    }

    boolean isEmpty() {
        return unsent.isEmpty();
    }

    /** The last chunk must have been {@link #answered}. */
    List<Routed> nextChunk() {
        List<Routed> chunk = new ArrayList<>();
        List<Routed> skipped = new ArrayList<>();
        Set<String> skippedIds = new HashSet<>();
        Map<String, Write> lastRefusable = new HashMap<>();
        long bytes = 0;
        while (!unsent.isEmpty() && bytes < MAX_CHUNK_BYTES && skipped.size() <= SKIPPED_PER_TAKEN * chunk.size()) {
            Routed next = unsent.removeFirst();
            Write write = next.write();
            Write earlier = lastRefusable.get(write.id());
            if (earlier != null && (skippedIds.contains(write.id()) || couldPass(write, earlier))) {
                skipped.add(next);
                skippedIds.add(write.id());
                if (earlyEnds < MOST_EARLY_ENDS) {
                    earlyEnds++;
                    break;
                }
            } else {
                chunk.add(next);
                bytes += WriteEntry.sizeOf(write);
                if (isDynamic || write instanceof Write.Update) {
                    lastRefusable.put(write.id(), write);
                }
            }
        }
        skipped.reversed().forEach(unsent::addFirst);
        return chunk;
    }

    /** An entry that is too full for one update of a document is so for the next. */
    private boolean couldPass(Write write, Write earlier) {
        return (earlier instanceof Write.Update && !(write instanceof Write.Update))
                || (isDynamic && bringsField.get().test(earlier));
    }

    void answered(List<Routed> chunk, List<WriteResult> answers, long nowNanos) {
        boolean isStuck = answers.stream().allMatch(UnsentWrites::fitsLater);
        stuckSinceNanos = isStuck ? OptionalLong.of(stuckSinceNanos.orElse(nowNanos)) : OptionalLong.empty();
        boolean resends = nowNanos - stuckSinceNanos.orElse(nowNanos) < PATIENCE_NANOS
                && nowNanos - resendsSinceNanos.orElse(nowNanos) < MOST_RESENDING_NANOS;
        List<Routed> again = new ArrayList<>();
        Map<String, List<Routed>> refused = new HashMap<>();
        for (int i = 0; i < chunk.size(); i++) {
            Routed routed = chunk.get(i);
            WriteResult answer = answers.get(i);
            results[routed.position()] = answer;
            if (resends && fitsLater(answer)) {
                again.add(routed);
                resendsSinceNanos = OptionalLong.of(resendsSinceNanos.orElse(nowNanos));
            } else if (answer.invitesResend()) {
                refused.computeIfAbsent(routed.write().id(), _ -> new ArrayList<>())
                        .add(routed);
            } else if (!(answer instanceof WriteResult.Failed)
                    && refused.containsKey(routed.write().id())) {
                refused.remove(routed.write().id()).forEach(this::notePassed);
            }
        }
        again.reversed().forEach(unsent::addFirst);
        if (!refused.isEmpty()) {
            unsent.removeIf(later -> {
                List<Routed> earlier = refused.get(later.write().id());
                if (earlier != null) {
                    results[later.position()] = results[earlier.getFirst().position()];
                }
                return earlier != null;
            });
        }
    }

    /** That takes a mapping which became dynamic while the chunk was on its way. */
    private void notePassed(Routed refused) {
        results[refused.position()] = new WriteResult.Failed(
                ErrorCode.VERSION_CONFLICT,
                "[" + refused.write().id() + "]: the mapping changed, and a later write of this request went ahead");
    }

    private static boolean fitsLater(WriteResult answer) {
        return answer instanceof WriteResult.Failed(ErrorCode code, String reason)
                && code == ErrorCode.OVERLOADED
                && reason.endsWith(ENTRY_IS_FULL);
    }

    /** Fails these, and all that are unsent. */
    void fail(List<Routed> chunk, WriteResult failure) {
        unsent.addAll(chunk);
        unsent.forEach(routed -> results[routed.position()] = failure);
        unsent.clear();
    }
}
