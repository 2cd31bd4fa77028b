package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillFile;
import io.cutline.exec.spill.SpillRun;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Divides rows among runs on disk, so that rows with equal keys are in the run of the same number. */
final class Partitions implements AutoCloseable {
    private static final int BITS = 5;
    static final int COUNT = 1 << BITS;
    /** Each level uses other bits of the hash, from the top. The low half is for {@link KeyIndex}. */
    static final int LEVELS = Integer.SIZE / BITS;

    private final List<Integer> keys;
    private final int level;
    private final Memory memory;
    private final List<Batch> waiting = new ArrayList<>();
    private final Spill spill;
    private final SpillFile file;
    private final List<SpillRun> runs;

    /** @param level how often these rows have been divided by these keys before */
    Partitions(List<Integer> keys, int level, Context context) {
        this.keys = keys;
        this.level = level;
        spill = context.spill().orElseThrow();
        memory = context.memory().part();
        file = spill.newFile();
        runs = Stream.generate(file::newRun).limit(COUNT).toList();
    }

    void add(Batch rows) {
        waiting.add(rows);
        // Spilling is the way out of a shortage, so rows that there is no room to keep are written, and never refused.
        long bytes = memory.used() + rows.sizeInBytes() + 8L * rows.rows();
        if (bytes > COUNT * spill.blockBytes() / 2 || !memory.tryKeep(bytes)) {
            write();
        }
    }

    /** With every row added so far. */
    List<SpillRun> runs() {
        write();
        return runs;
    }

    private void write() {
        if (waiting.isEmpty()) {
            return;
        }
        Batch rows = Batches.drain(Batches.types(waiting.getFirst()), waiting);
        List<Batch> pieces = divide(rows, keys, Long.SIZE - BITS * (level + 1));
        for (int partition = 0; partition < COUNT; partition++) {
            runs.get(partition).add(pieces.get(partition));
        }
        memory.set(0);
    }

    /** The rows of each partition, by the bits of their keys' hash from this one up. */
    static List<Batch> divide(Batch rows, List<Integer> keys, int lowestBit) {
        long[] hashes = KeyIndex.hash(Batches.columns(rows, keys));
        int[] counts = new int[COUNT];
        for (long hash : hashes) {
            counts[(int) (hash >>> lowestBit) & (COUNT - 1)]++;
        }
        int[][] picked = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int row = hashes.length - 1; row >= 0; row--) {
            int partition = (int) (hashes[row] >>> lowestBit) & (COUNT - 1);
            picked[partition][--counts[partition]] = row;
        }
        return Arrays.stream(picked).map(some -> rows.gather(some, some.length)).toList();
    }

    @Override
    public void close() {
        file.close();
        memory.close();
    }
}
