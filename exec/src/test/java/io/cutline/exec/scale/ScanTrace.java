package io.cutline.exec.scale;

import io.cutline.plan.physical.ShardCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The calls of one page of a replayed scan, in true time, and the chain of them that it ended with. */
final class ScanTrace {
    /** What a join waits for. Each is on the chain of calls that ended last, so they add up to its time. */
    enum Part {
        /** Planning, joining and output, with their waits for the core, the door, the lease and the metadata. */
        COORDINATOR,
        /** A hedge or a retry was sent so long after the first try. */
        RESENDING,
        /** The asker's core sends this request, after those of its siblings. */
        SENDING,
        /** The network, and the wait for the core of the relay that is asked. */
        TO_RELAYS,
        TO_WORKERS,
        /** The worker takes the request in, scans and replies. */
        WORKING,
        /** A relay takes its request in, and sends its reply. */
        RELAYING,
        /** The network, and the wait for the asker's core, which also takes in the other replies. */
        RETURNING
    }

    static final class Call {
        final SmallMachine from;
        final String to;
        final boolean toRelay;
        final List<ShardCursor> cursors;
        long sentNanos;
        long leftNanos;
        long handledNanos;
        long repliedNanos;
        long replyLeftNanos;
        long receivedNanos = Long.MAX_VALUE;

        Call(SmallMachine from, String to, boolean toRelay, List<ShardCursor> cursors) {
            this.from = from;
            this.to = to;
            this.toRelay = toRelay;
            this.cursors = cursors;
        }
    }

    final RecordedJoin.Scan recorded;
    final String coordinator;
    final int shards;
    final long beganNanos;
    final List<Call> calls = new ArrayList<>();

    ScanTrace(RecordedJoin.Scan recorded, String coordinator, int shards, long beganNanos) {
        this.recorded = recorded;
        this.coordinator = coordinator;
        this.shards = shards;
        this.beganNanos = beganNanos;
    }

    long replyBytesOf(Call call) {
        long all = call.from.name.equals(coordinator)
                ? recorded.coordinatorsBytes()
                : call.toRelay ? recorded.relaysBytes() : recorded.workersBytes();
        return all * call.cursors.size() / shards / recorded.pages();
    }

    /** After how long each worker's reply left it, in order. */
    long[] workersNanos() {
        return calls.stream()
                .filter(call -> !call.toRelay && call.receivedNanos != Long.MAX_VALUE)
                .mapToLong(call -> call.replyLeftNanos - beganNanos)
                .sorted()
                .toArray();
    }

    /** Gives the last node of the chain. */
    String addLastChainTo(Map<Part, Long> nanos) {
        String node = coordinator;
        Optional<Call> next = lastOf(coordinator, Optional.empty());
        for (long sinceNanos = beganNanos; next.isPresent(); ) {
            Call call = next.get();
            node = call.to;
            next = call.toRelay ? lastOf(call.to, next) : Optional.empty();
            nanos.merge(Part.RESENDING, call.sentNanos - sinceNanos, Long::sum);
            nanos.merge(Part.SENDING, call.leftNanos - call.sentNanos, Long::sum);
            nanos.merge(call.toRelay ? Part.TO_RELAYS : Part.TO_WORKERS, call.handledNanos - call.leftNanos, Long::sum);
            long belowNanos =
                    next.map(below -> below.receivedNanos - call.handledNanos).orElse(0L);
            nanos.merge(
                    call.toRelay ? Part.RELAYING : Part.WORKING,
                    call.replyLeftNanos - call.handledNanos - belowNanos,
                    Long::sum);
            nanos.merge(Part.RETURNING, call.receivedNanos - call.replyLeftNanos, Long::sum);
            sinceNanos = call.handledNanos;
        }
        return node;
    }

    private Optional<Call> lastOf(String asker, Optional<Call> above) {
        return calls.stream()
                .filter(call -> call.from.name.equals(asker) && call.receivedNanos != Long.MAX_VALUE)
                .filter(call -> above.map(outer -> call.sentNanos >= outer.handledNanos
                                && call.receivedNanos <= outer.repliedNanos
                                && outer.cursors.containsAll(call.cursors))
                        .orElse(true))
                .max(Comparator.comparingLong(call -> call.receivedNanos));
    }
}
