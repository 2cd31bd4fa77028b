package io.cutline.shard.store;

import io.cutline.shard.Pins;
import io.cutline.shard.part.Part;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The numbers of a shard's fixed pins, for asking which of them see a row. */
final class PinnedNumbers {
    static final PinnedNumbers NONE = new PinnedNumbers(Pins.NONE);

    /** Rising and distinct. */
    private final long[] seqNos;

    PinnedNumbers(Pins pins) {
        seqNos = pins.all().stream()
                .filter(Pins.Pin::fixed)
                .mapToLong(Pins.Pin::seqNo)
                .sorted()
                .distinct()
                .toArray();
    }

    /** The last that is below a number. If there is none it is -1, at which a reader sees nothing. */
    long lastBefore(long seqNo) {
        int found = Arrays.binarySearch(seqNos, seqNo);
        int below = found < 0 ? ~found : found;
        return below == 0 ? -1 : seqNos[below - 1];
    }

    /** Whether any sees the row that was written at one number and superseded at the other. */
    boolean see(long seqNo, long supersededAt) {
        return lastBefore(supersededAt) >= seqNo;
    }

    /** From one number up to another. */
    LongStream between(long from, long to) {
        return Arrays.stream(seqNos).filter(seqNo -> from <= seqNo && seqNo < to);
    }

    /** A floor for writing a part afresh without leaving out a row that they see. */
    long floorFor(Part part, long floorSeqNo) {
        return part.rows() == 0
                ? floorSeqNo
                : between(part.seqNo(0), floorSeqNo).findFirst().orElse(floorSeqNo);
    }
}
