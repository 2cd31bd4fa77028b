package io.cutline.shard.numbering;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.wire.Codec;
import io.cutline.shard.Write;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The epochs that a shard's log has begun: the last two of each key. Replicas that applied the same entries have the same.
 *
 * @param all oldest first
 */
public record Epochs(List<Epoch> all) {
    public static final Epochs NONE = new Epochs(List.of());

    static final int MOST_ORDER_COLUMNS = 4;

    /** An epoch begins at most so far back. A replica that has let go of those rows does without it. */
    public static final int MOST_WRITES_AGO = 1024;

    private static final int MOST_KEYS = 8;

    /** @param seqNo the rows that a reader at this number sees are the sorted ones */
    public record Epoch(long number, Column key, List<Column> order, long seqNo) {}

    /** Throws if the entry is refused, as the second of two that replace the same epoch is. */
    public Epochs after(Write.Renumber entry, long maxSeqNo) {
        if (!Numberings.canNumber(entry.key())
                || entry.order().size() > MOST_ORDER_COLUMNS
                || !entry.order().stream().allMatch(Numberings::canNumber)) {
            throw ErrorCode.BAD_REQUEST.error("[", entry.key().name(), "] cannot be numbered in that order");
        }
        long newest = all.stream()
                .filter(epoch -> epoch.key().equals(entry.key()))
                .mapToLong(Epoch::number)
                .max()
                .orElse(0);
        if (entry.replaces() != newest) {
            throw ErrorCode.VERSION_CONFLICT.error(
                    "[", entry.key().name(), "] is in epoch ", newest, ", and not in ", entry.replaces());
        }
        long seqNo = Math.clamp(entry.asOf().orElse(maxSeqNo), Math.max(-1, maxSeqNo - MOST_WRITES_AGO), maxSeqNo);
        List<Epoch> next = new ArrayList<>(all);
        next.removeIf(epoch -> epoch.key().equals(entry.key()) && epoch.number() != newest);
        next.add(new Epoch(all.isEmpty() ? 1 : all.getLast().number() + 1, entry.key(), entry.order(), seqNo));
        List<Column> keys = next.reversed().stream().map(Epoch::key).distinct().toList();
        next.removeIf(epoch -> keys.indexOf(epoch.key()) >= MOST_KEYS);
        return new Epochs(List.copyOf(next));
    }

    /** As text for a commit. */
    public String encode() {
        return all.isEmpty()
                ? ""
                : Base64.getEncoder().encodeToString(Codec.of(Epochs.class).encode(this));
    }

    public static Epochs decode(String encoded) {
        return encoded.isEmpty()
                ? NONE
                : Codec.of(Epochs.class).decode(Base64.getDecoder().decode(encoded));
    }
}
