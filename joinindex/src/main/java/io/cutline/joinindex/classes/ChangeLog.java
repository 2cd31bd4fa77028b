package io.cutline.joinindex.classes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * The recent changes of members' classes, of all an origin's shards, in the order in which they were heard of. Any thread may call
 * {@link #start} and {@link #keyAt}. For the rest, its owner keeps readers and the writer apart.
 */
final class ChangeLog {
    private static final int CHUNK_SIZE = 1 << 10;
    private static final int BYTES_PER_CHANGE = 4 * Integer.BYTES + Long.BYTES;

    interface Visitor {
        void visit(long position, int shard, long seqNo, int key, int from, int to);
    }

    private record Chunk(int[] shards, long[] seqNos, int[] keys, int[] from, int[] to) {
        Chunk() {
            this(
                    new int[CHUNK_SIZE],
                    new long[CHUNK_SIZE],
                    new int[CHUNK_SIZE],
                    new int[CHUNK_SIZE],
                    new int[CHUNK_SIZE]);
        }
    }

    /** @param first the number of the first of them */
    private record Chunks(long first, Chunk[] all) {}

    /** The changes from this position on are all those after these sequence numbers, by shard. */
    private record Mark(long position, long[] seqNos, long tick) {}

    /** Oldest first, and never empty. */
    private final List<Mark> marks = new ArrayList<>();

    private volatile Chunks chunks = new Chunks(0, new Chunk[0]);
    private volatile long start;
    private long end;

    ChangeLog(long[] seqNos, long tick) {
        marks.add(new Mark(0, seqNos, tick));
    }

    long start() {
        return start;
    }

    long end() {
        return end;
    }

    /** For a position that has been published. It gives -1 if that has been forgotten. */
    int keyAt(long position) {
        Chunks known = chunks;
        long chunk = position / CHUNK_SIZE - known.first();
        return chunk < 0 ? -1 : known.all()[(int) chunk].keys()[(int) (position % CHUNK_SIZE)];
    }

    void add(int shard, long seqNo, int key, int from, int to) {
        int at = (int) (end++ % CHUNK_SIZE);
        if (at == 0) {
            Chunk[] more = Arrays.copyOf(chunks.all(), chunks.all().length + 1);
            more[more.length - 1] = new Chunk();
            chunks = new Chunks(chunks.first(), more);
        }
        Chunk chunk = chunks.all()[chunks.all().length - 1];
        chunk.shards()[at] = shard;
        chunk.seqNos()[at] = seqNo;
        chunk.keys()[at] = key;
        chunk.from()[at] = from;
        chunk.to()[at] = to;
    }

    /** Says that it now has every change through these sequence numbers, and none after. The caller must not change them. */
    void mark(long[] seqNos, long tick) {
        if (marks.getLast().position() < end) {
            marks.add(new Mark(end, seqNos, tick));
        }
    }

    /** A position before which no change is later than its shard's sequence number. Empty if the log does not reach back so far. */
    OptionalLong positionBy(long[] seqNos) {
        for (Mark mark : marks.reversed()) {
            int shard = 0;
            while (shard < seqNos.length && mark.seqNos()[shard] <= seqNos[shard]) {
                shard++;
            }
            if (shard == seqNos.length) {
                return OptionalLong.of(mark.position());
            }
        }
        return OptionalLong.empty();
    }

    void forEachFrom(long from, Visitor visitor) {
        Chunks known = chunks;
        for (long position = from; position < end; ) {
            Chunk chunk = known.all()[(int) (position / CHUNK_SIZE - known.first())];
            for (int at = (int) (position % CHUNK_SIZE); at < CHUNK_SIZE && position < end; at++, position++) {
                visitor.visit(
                        position,
                        chunk.shards()[at],
                        chunk.seqNos()[at],
                        chunk.keys()[at],
                        chunk.from()[at],
                        chunk.to()[at]);
            }
        }
    }

    /** Forgets what was heard of before a tick, and what lies further back than about so many changes. */
    void forget(long beforeTick, long mostChanges) {
        int first = 0;
        while (first + 1 < marks.size()
                && (marks.get(first + 1).tick() < beforeTick
                        || end - marks.get(first + 1).position() >= mostChanges)) {
            first++;
        }
        marks.subList(0, first).clear();
        start = marks.getFirst().position();
        int dropped = (int) (start / CHUNK_SIZE - chunks.first());
        if (dropped > 0) {
            chunks = new Chunks(start / CHUNK_SIZE, Arrays.copyOfRange(chunks.all(), dropped, chunks.all().length));
        }
    }

    long bytes() {
        return (long) BYTES_PER_CHANGE * CHUNK_SIZE * chunks.all().length
                + (long) Long.BYTES * marks.size() * marks.getFirst().seqNos().length;
    }
}
