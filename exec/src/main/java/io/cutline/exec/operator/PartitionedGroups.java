package io.cutline.exec.operator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Very many groups, divided by the hash of their keys. Rows wait until there are enough for a round. In a round they are first
 * divided, and then each partition takes its own, both on all idle cores. Between rounds only the caller's thread runs, so it alone
 * charges memory, spills and hands rows on.
 */
final class PartitionedGroups {
    /** Below these are the bits that a {@link KeyIndex} uses, and above them those of the {@link Partitions} on disk. */
    private static final int LOWEST_BIT = Integer.SIZE;

    /** So many rows are divided at once, so that each partition gets a useful batch. */
    private static final int CHUNK_ROWS = 1 << 15;

    private static final int ROUND_ROWS = 8 * CHUNK_ROWS;
    private static final long ROUND_BYTES = 16L * Batch.TARGET_BYTES;
    private static final int PARTITIONS_PER_WAVE = 8;

    private final List<Integer> keys;
    private final Groups[] partitions = new Groups[Partitions.COUNT];
    private final long bytesPerGroup;
    private final List<List<Batch>> waiting = new ArrayList<>();
    private int chunkRows;
    private int waitingRows;
    private long waitingBytes;
    private long heldBytes;

    /** Takes over the groups so far. */
    PartitionedGroups(Step.Aggregate step, Groups known) {
        List<Integer> leading =
                IntStream.range(0, step.groupBy().size()).boxed().toList();
        keys = step.phase().takesStates() ? leading : step.groupBy();
        bytesPerGroup = known.sizeInBytes() / known.size();
        List<Batch> states = Partitions.divide(known.states(), leading, LOWEST_BIT);
        forEachPartition(partition -> {
            partitions[partition] = new Groups(step, false);
            partitions[partition].merge(states.get(partition));
        });
    }

    /** Only keeps the rows. */
    void add(Batch rows) {
        if (waiting.isEmpty() || chunkRows >= CHUNK_ROWS) {
            waiting.add(new ArrayList<>());
            chunkRows = 0;
        }
        waiting.getLast().add(rows);
        chunkRows += rows.rows();
        waitingRows += rows.rows();
        waitingBytes += rows.sizeInBytes();
    }

    boolean hasFullRound() {
        return waitingRows >= ROUND_ROWS || waitingBytes >= ROUND_BYTES;
    }

    /** As if each waiting row had begun a group. */
    long sizeInBytes() {
        return heldBytes + waitingBytes + bytesPerGroup * waitingRows;
    }

    void runRound() {
        List<List<Batch>> chunks = List.copyOf(waiting);
        waiting.clear();
        waitingRows = 0;
        waitingBytes = 0;
        CpuScheduler.forEach(chunks.size(), at -> {
            List<Batch> chunk = chunks.get(at);
            chunk.addAll(Partitions.divide(Batches.drain(Batches.types(chunk.getFirst()), chunk), keys, LOWEST_BIT));
        });
        forEachPartition(partition -> chunks.forEach(pieces -> partitions[partition].add(pieces.get(partition))));
    }

    private void forEachPartition(IntConsumer work) {
        CpuScheduler.forEach(partitions.length, work);
        heldBytes = Arrays.stream(partitions).mapToLong(Groups::sizeInBytes).sum();
    }

    /** Makes rows of each partition, and hands them on until no more are wanted. After that it has no groups. */
    void drain(Function<Groups, Batch> toRows, Context context, Sink out) {
        runRound();
        Batch[] wave = new Batch[PARTITIONS_PER_WAVE];
        for (int from = 0; from < partitions.length; from += wave.length) {
            int first = from;
            context.checkpoint().run();
            CpuScheduler.forEach(wave.length, at -> {
                wave[at] = toRows.apply(partitions[first + at]);
                partitions[first + at] = null;
            });
            for (Batch rows : wave) {
                if (!context.emit(rows, out)) {
                    return;
                }
            }
        }
    }
}
