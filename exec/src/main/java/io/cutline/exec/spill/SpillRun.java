package io.cutline.exec.spill;

import io.cutline.core.data.Batch;
import java.util.ArrayList;
import java.util.List;

/** Rows on disk, in the order in which they were added, as numbered blocks that are never empty. */
public final class SpillRun {
    private final SpillFile file;
    private final Spill spill;
    private final List<SpillFile.Block> blocks = new ArrayList<>();
    private long rows;
    private long largestBlockBytes;

    SpillRun(SpillFile file, Spill spill) {
        this.file = file;
        this.spill = spill;
    }

    public void add(Batch batch) {
        for (int from = 0; from < batch.rows(); from += Batch.TARGET_ROWS) {
            Batch some = batch.slice(from, Math.min(batch.rows(), from + Batch.TARGET_ROWS));
            for (Batch block : some.split(spill.blockBytes())) {
                blocks.add(file.append(block));
                largestBlockBytes = Math.max(largestBlockBytes, block.sizeInBytes());
            }
        }
        rows += batch.rows();
    }

    public long rows() {
        return rows;
    }

    /** Once read. It is above the usual size only if a single row is. */
    public long largestBlockBytes() {
        return largestBlockBytes;
    }

    public int blocks() {
        return blocks.size();
    }

    public Batch read(int block) {
        return file.read(blocks.get(block));
    }
}
