package io.cutline.exec.task;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.wire.Codec;
import io.cutline.exec.operator.Context;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Makes one page of a scan {@link ByNumbers}. Like any, it ends after a page's worth of rows or about a second. */
abstract sealed class NumbersTask permits SelectTask, IndexJoinTask {
    final ScanRequest request;
    final OpenFragment fragment;
    final CpuScheduler cpu;
    final long pageBytes;
    final Memory memory;
    private final BooleanSupplier abandoned;
    private final long startNanos = System.nanoTime();

    /**
     * @param rest of the shards that it could read
     * @param declined what remains of those that it could not
     */
    record Outcome(
            List<Batch> rows,
            List<Selection> selections,
            long bytes,
            List<Readers.Position> rest,
            List<Readers.Position> declined,
            long docsVisited) {}

    NumbersTask(
            ScanRequest request, OpenFragment fragment, CpuScheduler cpu, long pageBytes, BooleanSupplier abandoned) {
        this.request = request;
        this.fragment = fragment;
        this.cpu = cpu;
        this.pageBytes = pageBytes;
        this.abandoned = abandoned;
        memory = fragment.memory().part();
    }

    abstract Outcome read(List<Readers.Position> shards);

    /** Whether going by the keys themselves would cost far more than asking another replica. */
    abstract boolean isWorthAnotherReplica(List<Readers.Position> declined);

    /** As {@link ScanTask#run}. */
    final ScanReply.Page run(Readers readers, Stopwatch stopwatch, boolean staysHere) {
        try (memory) {
            Outcome outcome = read(readers.opened());
            List<ShardCursor> remaining = new ArrayList<>(readers.unopened());
            outcome.rest.forEach(shard -> remaining.add(shard.cursor()));
            List<ScanReply.Refusal> refusals = new ArrayList<>(readers.refusals());
            List<ShardCursor> declined = Lists.map(outcome.declined, Readers.Position::cursor);
            if (!declined.isEmpty() && goElsewhere(outcome.declined)) {
                declined.forEach(cursor -> refusals.add(new ScanReply.Refusal(cursor.shard(), ScanReply.Reason.COLD)));
                remaining.addAll(declined);
                declined = List.of();
            }
            var rows = new ScanReply.Rows(outcome.rows, outcome.selections, declined);
            Packed packed = staysHere
                    ? Packed.staying(rows, outcome.bytes)
                    : Packed.of(Codec.of(ScanReply.Rows.class), rows, memory);
            boolean overflowed = outcome.bytes > pageBytes && !outcome.rest.isEmpty();
            return new ScanReply.Page(
                    packed, remaining, refusals, overflowed, stopwatch.work(outcome.docsVisited, cpu.delay()));
        }
    }

    /** Whether shards that it has declined will be asked of another replica. */
    final boolean goElsewhere(List<Readers.Position> declined) {
        return request.mayDecline() && isWorthAnotherReplica(declined);
    }

    /** Whether the query has time for one more look at what is being built. */
    final boolean mayWait() {
        return request.patienceMillisAfter(System.nanoTime() - startNanos) >= Readiness.LOOK_MILLIS;
    }

    final boolean isTimeToReply(long bytes) {
        return bytes > pageBytes || System.nanoTime() - startNanos > ScanTask.PAGE_NANOS;
    }

    final Context newContext(Memory charged) {
        return new Context(charged, () -> ScanTask.checkpoint(abandoned), fragment.fragment()::table, Optional.empty());
    }
}
