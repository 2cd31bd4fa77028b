package io.cutline.exec.coordinator;

import io.cutline.core.knob.Knob;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finds the small indices that this node's joins read so often that a replica here would repay its writes. Thread-safe.
 *
 * <p>A scan that needs no call saves about a millisecond of CPU and a round trip, and a copy of a write costs a fifteenth of that.
 */
final class GuestDemand {
    private static final Duration PERIOD = Duration.ofSeconds(10);

    private static final Knob SCANS_IN_A_PERIOD = new Knob("guest_demand.scans_in_a_period", 200, 5);
    private static final int PERIODS_IN_A_ROW = 2;
    private static final int PERIODS_KEPT = 30;

    /** The node has some of the shards already, and the round trip is worth something too. */
    private static final int WRITES_PER_SCAN = 40;

    private static final double MOST_DOCUMENTS = 250_000;

    /** It must be joined to an index that is so many times as large. */
    private static final int SMALLER_BY = 4;

    private static final class Use {
        final LongAdder scans = new LongAdder();
        volatile long[] seqNos;

        // Only for the caller of endPeriod.
        long writtenBefore;
        int busyPeriods;
        int periodsLeft;

        Use(long[] seqNos) {
            this.seqNos = seqNos;
            writtenBefore = Arrays.stream(seqNos).sum();
        }
    }

    private final Map<UUID, Use> uses = new ConcurrentHashMap<>();

    static GuestDemand toldTo(MetadataView catalog, Scheduler scheduler) {
        GuestDemand demand = new GuestDemand();
        scheduler.repeat(PERIOD, () -> catalog.wishFor(demand.endPeriod()));
        return demand;
    }

    /** @param mostDocuments of any index that its query reads */
    void noteScan(IndexInfo index, long[] seqNos, double documents, double mostDocuments) {
        if (documents <= MOST_DOCUMENTS && SMALLER_BY * documents <= mostDocuments) {
            Use use = uses.get(index.uuid());
            if (use == null) {
                use = uses.computeIfAbsent(index.uuid(), _ -> new Use(seqNos));
            }
            use.scans.increment();
            use.seqNos = seqNos;
        }
    }

    /** Gives the indices that are wanted now. */
    synchronized Set<UUID> endPeriod() {
        Set<UUID> wanted = new HashSet<>();
        uses.forEach((index, use) -> {
            long scans = use.scans.sumThenReset();
            long written = Arrays.stream(use.seqNos).sum();
            boolean repays =
                    scans >= SCANS_IN_A_PERIOD.value() && written - use.writtenBefore <= WRITES_PER_SCAN * scans;
            use.writtenBefore = written;
            use.busyPeriods = repays ? Math.min(use.busyPeriods + 1, PERIODS_IN_A_ROW) : 0;
            use.periodsLeft = use.busyPeriods == PERIODS_IN_A_ROW ? PERIODS_KEPT : Math.max(0, use.periodsLeft - 1);
            if (use.periodsLeft > 0) {
                wanted.add(index);
            } else if (scans == 0) {
                uses.remove(index);
            }
        });
        return wanted;
    }
}
