package io.cutline.join.spill;

import io.cutline.core.data.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rows on disk, in the order in which they were added, as numbered blocks that are never empty. */
public final class Run {
    private final SpillFile file;
    private final Spill spill;
    private final List<SpillFile.Block> blocks = new ArrayList<>();
    private long rows;

    Run(SpillFile file, Spill spill) {
        this.file = file;
        this.spill = spill;
    }

    public void add(Batch batch) {
        int step = Math.clamp(batch.rows() * spill.blockBytes() / (batch.sizeInBytes() + 1), 1, Batch.TARGET_ROWS);
        for (int from = 0; from < batch.rows(); from += step) {
            int[] picked =
                    IntStream.range(from, Math.min(batch.rows(), from + step)).toArray();
            blocks.add(file.append(batch.gather(picked, picked.length)));
        }
        rows += batch.rows();
    }

    public long rows() {
        return rows;
    }

    public int blocks() {
        return blocks.size();
    }

    public Batch read(int block) {
        return file.read(blocks.get(block));
    }
}
