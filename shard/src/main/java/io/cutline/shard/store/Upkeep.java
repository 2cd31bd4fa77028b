package io.cutline.shard.store;

import io.cutline.core.cpu.Deferrable;
import io.cutline.shard.Pins;
import io.cutline.shard.numbering.ShardNumberings;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.Memtable;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.util.IOUtils;

/** Moves a shard's writes to disk: flushes, merges and commits. Only merges run beside one another. */
final class Upkeep {
    private final ShardState state;
    private final SegmentWriter writer;
    private final Retention retention;
    private final MemtableMemory memory;
    private final ShardNumberings numberings;
    private final ReentrantLock lock = new ReentrantLock();
    /** What the segments hold. A merge may drop a row only if what superseded it is in them too, or a crash would lose both. */
    private volatile Progress flushed;

    private Progress committed;
    private List<Segment> served;

    /** Why a flush failed, after which the writer may hold some of the frozen memtables' rows. Under the lock. */
    private Optional<Throwable> halfFlush = Optional.empty();

    /** The highest floor that any flush, merge or commit has gone by. Under the monitor. */
    private long droppedThrough;

    Upkeep(
            ShardState state,
            SegmentWriter writer,
            Retention retention,
            MemtableMemory memory,
            ShardNumberings numberings,
            List<Segment> served) {
        this.state = state;
        this.writer = writer;
        this.retention = retention;
        this.memory = memory;
        this.numberings = numberings;
        this.served = served;
        this.flushed = state.progress();
        this.committed = flushed;
        this.droppedThrough = retention.floor();
    }

    void flush() throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            requireNoHalfFlush();
            try {
                flush(state.freeze());
            } catch (IOException | RuntimeException | Error e) {
                halfFlush = Optional.of(e);
                throw e;
            }
        }
    }

    private void flush(ShardState.Frozen frozen) throws IOException {
        PinnedNumbers pinned = new PinnedNumbers(frozen.progress().pins());
        for (Memtable memtable : frozen.memtables()) {
            writer.add(memtable, pinned.floorFor(memtable, floorOf(frozen.progress())));
        }
        if (!frozen.memtables().isEmpty()) {
            publish();
        }
        flushed = frozen.progress();
    }

    /** Work that waited for the lock gets it before the failure has stopped the shard. */
    private void requireNoHalfFlush() throws IOException {
        if (halfFlush.isPresent()) {
            throw IOUtils.rethrowAlways(halfFlush.get());
        }
    }

    /** Runs one merge if one is due, and says whether it did. */
    boolean merge() throws IOException {
        List<Archive> archives = writer.archives().all();
        // It may give way to queries for long, and a memtable that is flushed meanwhile is charged no more.
        Optional<View> acquired = state.acquire().map(View::withoutMemtables);
        if (acquired.isEmpty()) {
            return false;
        }
        try {
            Progress durable = flushed;
            PinnedNumbers pinned = new PinnedNumbers(durable.pins());
            if (!archives.isEmpty()
                    && writer.archives().tidy(archives, pinned, acquired.get().segmentNames())) {
                commit();
                return true;
            }
            boolean merged = writer.merge(
                    acquired.get().segments(),
                    floorOf(durable),
                    retention.floor(),
                    durable.keptDeletes().droppedThroughMillis(),
                    pinned);
            if (merged) {
                try (Deferrable.Hold _ = Deferrable.lock(lock)) {
                    requireNoHalfFlush();
                    publish();
                }
            }
            // The next conversion may need the room that the original takes.
            if (writer.takeConverted()) {
                commit();
            }
            return merged;
        } finally {
            acquired.get().release();
        }
    }

    void commit() throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            flush();
            commitFlushed();
        }
    }

    /** For a change to the history that no entry has made. */
    void commitEvenIfUnchanged() throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            flush();
            writeCommit(flushed);
        }
    }

    /** A shard that takes no writes gets no checkpoint, and its last commit would keep the files that merges have replaced. */
    void commitIfIdle() throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            if (state.progress().equals(committed)) {
                commitFlushed();
            }
        }
    }

    private void commitFlushed() throws IOException {
        requireNoHalfFlush();
        Progress progress = flushed;
        if (progress.equals(committed) && !writer.hasUncommittedChanges()) {
            writer.sweepArchives();
        } else {
            writeCommit(progress);
        }
    }

    private void writeCommit(Progress progress) throws IOException {
        // A merge may yet slip into this commit. It only removes rows, so the table covers it, but it may have used a
        // higher floor.
        long tableFloor = floorOf(progress);
        String table = SideTable.encode(served, tableFloor, progress.maxSeqNo(), new PinnedNumbers(progress.pins()));
        MappingHistory.Encoded history = writer.history().encode(progress.maxSeqNo());
        String tails = numberings.save(progress.epochs(), progress.maxSeqNo());
        writer.commit(() -> new CommitData(
                progress,
                droppedThrough(),
                tableFloor,
                table,
                writer.warmSet(),
                history,
                tails,
                writer.archives().listWith(progress.pins())));
        writer.sweepArchives();
        numberings.committed();
        committed = progress;
    }

    void close() throws IOException {
        try (Deferrable.Hold _ = Deferrable.lock(lock)) {
            writer.close();
        }
    }

    /** For work that goes by this progress, and so looks after the pins that were fixed by then. Any other holds the floor down. */
    private synchronized long floorOf(Progress progress) {
        Pins then = progress.pins();
        long held =
                Math.min(then.lowestNotFixedIn(then), state.progress().pins().lowestNotFixedIn(then));
        long floor = Math.min(Math.min(retention.floor(), progress.maxSeqNo()), held);
        droppedThrough = Math.max(droppedThrough, floor);
        return floor;
    }

    private synchronized long droppedThrough() {
        return droppedThrough;
    }

    /** It stays so for as long as the number is held. */
    boolean hasAllRowsAt(long seqNo) {
        return droppedThrough() <= seqNo;
    }

    private void publish() throws IOException {
        assert lock.isHeldByCurrentThread();
        DirectoryReader lucene = writer.open();
        View old;
        try {
            served = writer.segmentsOf(lucene);
            old = state.publish(lucene, served);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(lucene);
            throw e;
        }
        old.frozenMemtables().forEach(memory::retire);
        old.release();
    }
}
