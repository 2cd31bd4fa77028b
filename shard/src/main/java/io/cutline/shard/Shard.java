package io.cutline.shard;

import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.core.wire.WireLevel;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.feed.ShardFeed;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One replica of one shard. Replicas that apply the same log entries give the same results and the same numbers.
 *
 * <p>One thread at a time applies entries. Any thread may do the rest. The caller keeps the write-ahead log: after a
 * crash the shard holds its last commit.
 */
public interface Shard extends AutoCloseable {
    /** The highest number that a row can have in a projection, which keeps 16 bits beside it to tell shards apart. */
    long MAX_SEQ_NO = Long.MAX_VALUE >> 16;

    /** A longer source may be that of a wide document, since a flush keeps its values beside it. */
    int WIDE_SOURCE_BYTES = 1 << 20;

    /**
     * A memtable is flushed only between entries, and a tiny update writes its whole document anew. Past this, the rest of an
     * entry's updates are refused. It is the same on every node, whatever its heap, since all copies must refuse alike.
     */
    long MOST_REWRITTEN_BYTES = 12 << 20;

    /**
     * A log entry's place, and its leader's wall clock, by which tombstones expire alike on every replica.
     *
     * @param wireLevel at which the entry was made. Its writes are accepted and refused as they were at that level
     */
    record Stamp(long logIndex, long term, long timeMillis, int wireLevel) {
        public Stamp(long logIndex, long term, long timeMillis) {
            this(logIndex, term, timeMillis, WireLevel.NEWEST);
        }

        public ZoneEdition zones() {
            return wireLevel < 8 ? ZoneEdition.JDK : ZoneEdition.SHIPPED;
        }
    }

    /** Applies an entry's writes in order. A bad document fails alone. Throws only when this replica is unusable. */
    List<WriteResult> apply(Stamp stamp, Mapping mapping, List<Write> writes) throws IOException;

    /** Held while an entry with wide documents is applied, and closed once. */
    interface Room extends AutoCloseable {
        @Override
        void close();
    }

    /**
     * Waits until the node's memtables have room for an entry's wide documents. Flushes in the background see to that. An entry that
     * brings one without having waited here may wait for a flush in {@link #apply}.
     */
    Room awaitRoomForWideDocuments(long sourceBytes);

    /** The same for writes that have yet to be logged. No logged entry waits for this room to be closed. Empty if there is none in time. */
    Optional<Room> reserveRoomForWideDocuments(long sourceBytes, Duration patience);

    /** The size of all the documents that updates have rewritten since the shard opened. A replay does that work again. */
    long rewrittenBytes();

    /** The newest entry applied, or -1. A replay of the log skips entries up to it. */
    long appliedLogIndex();

    /** The newest sequence number, or -1. */
    long maxSeqNo();

    /** The number of documents now. */
    long count();

    /** A hash of its numbers and rows. It is equal on replicas that have applied one log alike, whenever each has flushed, merged or restarted. */
    long digest();

    Lookup get(String id) throws IOException;

    /** The first tombstones from a sequence number on, in that order. */
    List<DeletedId> tombstones(long fromSeqNo, int most) throws IOException;

    /** The first sequence number whose dates go by the shipped zone rules, or Long.MAX_VALUE if there is none yet. */
    long shippedZonesFrom();

    Opened openReader(long seqNo);

    sealed interface Opened {
        record Ready(ShardReader reader) implements Opened {}

        record Behind(long maxSeqNo) implements Opened {}

        record Expired(long floorSeqNo) implements Opened {}
    }

    /**
     * Keeps {@code seqNo} and every later number readable for this long, in place of the holder's earlier lease. Without
     * a lease, a number stays readable for a short time after it is passed, or after the shard is opened.
     */
    void lease(String holder, long seqNo, Duration duration);

    /**
     * What is kept beside the present documents, so that every number from {@code seqNo} on can be read.
     *
     * @param diskBytes as last weighed, so it errs low
     * @param suspectedDiskBytes may be far too high. It only tells when to {@link #weighHistory}
     */
    record History(long seqNo, long rows, long diskBytes, long suspectedDiskBytes) {}

    /** From the lowest readable number, if that is higher. The rows are about those superseded since the shard opened. Never waits. */
    History historyFrom(long seqNo);

    /** Reads the superseded rows in the background to learn their size, unless it has only just done so. */
    void weighHistory();

    ShardPins pins();

    ShardFeed feed();

    /** As of the last entry that is applied whole. A read that begins and ends under one open seal has seen no copy half made. */
    default Seal seal() {
        return Seal.NONE;
    }

    /** Makes every entry applied so far durable. Slow, but holds up neither writes nor readers. Free when nothing has changed. */
    void commit() throws IOException;

    /** Keeps the files of the last commit from being deleted. Copied into an empty folder, they open as this shard. */
    CommitFiles pinCommit() throws IOException;

    interface CommitFiles extends AutoCloseable {
        /** Names within the shard's folder. */
        List<String> names();

        @Override
        void close();

        /** @param release is run once, however often it is closed */
        static CommitFiles of(List<String> names, Runnable release) {
            AtomicBoolean closed = new AtomicBoolean();
            return new CommitFiles() {
                @Override
                public List<String> names() {
                    return names;
                }

                @Override
                public void close() {
                    if (closed.compareAndSet(false, true)) {
                        release.run();
                    }
                }
            };
        }
    }

    /** Reads the last commit against its checksums. */
    void verify() throws IOException;

    /** Drops what is not committed. Readers that are open stay valid. */
    @Override
    void close();
}
