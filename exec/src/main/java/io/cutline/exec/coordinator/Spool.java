package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillFile;
import io.cutline.exec.spill.SpillRun;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A temporary file for rows that an idle reader has not taken. For the query's thread, but any thread may read a block. */
final class Spool implements AutoCloseable {
    /** Readable until the spool is closed. */
    record Block(SpillRun run, int number) {
        Batch read() {
            return run.read(number);
        }
    }

    private final Spill spill;
    private SpillFile file;
    private boolean open;
    private boolean diskFull;
    private long roomBytes;

    Spool(Spill spill) {
        this.spill = spill;
    }

    boolean isOpen() {
        return open;
    }

    /** Lets it take about this many bytes, unless it is open already. */
    void open(long bytes) {
        roomBytes = open ? roomBytes : bytes;
        open = true;
    }

    /** Whether the query may make more rows for it. Those that it has made are written in any case. */
    boolean hasRoom() {
        return roomBytes > 0 && isWritable();
    }

    boolean isWritable() {
        return open && !diskFull;
    }

    /** Empty if the disk cannot take the rows. It is then no longer writable. */
    Optional<List<Block>> write(Batch rows) {
        assert isWritable();
        try {
            file = file == null ? spill.newFile() : file;
            SpillRun run = file.newRun();
            run.add(rows);
            roomBytes -= rows.sizeInBytes() + rows.rows();
            return Optional.of(IntStream.range(0, run.blocks())
                    .mapToObj(number -> new Block(run, number))
                    .toList());
        } catch (CutlineException e) {
            if (e.code() != ErrorCode.DISK_FULL) {
                throw e;
            }
            diskFull = true;
            return Optional.empty();
        }
    }

    /** Deletes the file. It may be opened again. */
    @Override
    public void close() {
        spill.close();
        file = null;
        open = false;
        diskFull = false;
    }
}
