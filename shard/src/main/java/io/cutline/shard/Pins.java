package io.cutline.shard;

import io.cutline.core.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The sequence numbers at which a shard stays readable until it is told otherwise. They are part of its replicated state.
 *
 * <p>A pin takes two entries. A replica may apply the second long after it passed the cut's number, so the first has told it to
 * drop nothing meanwhile.
 */
public record Pins(List<Pin> all) {
    public static final Pins NONE = new Pins(List.of());

    /**
     * @param fixed whether it keeps just what a reader at its number sees. Until then it is a <i>hold</i> on every later number too
     * @param label means nothing to the shard
     */
    public record Pin(UUID id, long seqNo, boolean fixed, String label) {}

    public Optional<Pin> find(UUID id) {
        return all.stream().filter(pin -> pin.id.equals(id)).findFirst();
    }

    /** Throws VERSION_CONFLICT if the number is not held. */
    public Pins after(Write.Pinning entry, long maxSeqNo) {
        Optional<Pin> old = find(entry.pin());
        long seqNo = entry.seqNo().orElse(maxSeqNo);
        boolean held = old.filter(pin -> pin.fixed ? pin.seqNo == seqNo : pin.seqNo <= seqNo)
                .isPresent();
        if (seqNo > maxSeqNo || (entry.step() == Write.Pinning.Step.FIX && !held)) {
            throw ErrorCode.VERSION_CONFLICT.error("the cut was deleted or given up while it was being made");
        }
        return switch (entry.step()) {
            case HOLD -> with(entry.pin(), old.or(() -> Optional.of(new Pin(entry.pin(), seqNo, false, ""))));
            case FIX -> with(entry.pin(), Optional.of(new Pin(entry.pin(), seqNo, true, entry.label())));
            case END_HOLD -> with(entry.pin(), old.filter(Pin::fixed));
            case RELEASE -> with(entry.pin(), Optional.empty());
        };
    }

    private Pins with(UUID id, Optional<Pin> pin) {
        return new Pins(Stream.concat(all.stream().filter(other -> !other.id.equals(id)), pin.stream())
                .toList());
    }

    /** The lowest number of those that an earlier state had not fixed, or the highest of all numbers. */
    public long lowestNotFixedIn(Pins earlier) {
        return all.stream()
                .filter(pin -> earlier.find(pin.id).filter(Pin::fixed).isEmpty())
                .mapToLong(Pin::seqNo)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
