package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.join.NoRoomException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;

/**
 * Further columns for rows that the slabs already have, packed outside the heap and found by the rows' names. One thread for each
 * member adds, and afterwards any may read.
 */
public final class Supplement implements AutoCloseable {
    private static final int CHUNK_BITS = 14;
    private static final int MOST_ROWS = 1 << CHUNK_BITS;
    private static final int MOST_CHUNKS = 1 << (Integer.SIZE - 1 - CHUNK_BITS);
    private static final int MOST_BYTES_AT_ONCE = 1 << 20;
    private static final int ROWS_AT_ONCE = 256;
    private static final int ABSENT = -1;

    private final List<Stored> columns;
    private final NativeMemory memory;
    private final List<Table> chunks = new ArrayList<>();
    private final Chunks[] byMember;

    /** Keeps the compiler from dropping the reads that only fetch. */
    @SuppressWarnings("unused")
    private long fetched;

    /** One member's, in order: the position of each, and its first sequence number. */
    private static final class Chunks {
        int[] positions = {};
        long[] firsts = {};
        int count;
        long last = -1;
    }

    Supplement(List<Stored> columns, int members, ChildPool pool) {
        this.columns = columns;
        memory = new NativeMemory(pool, 0);
        byMember = Stream.generate(Chunks::new).limit(members).toArray(Chunks[]::new);
    }

    List<Stored> columns() {
        return columns;
    }

    /** Whether it should be given these rows before as many more come. */
    public static boolean isEnough(LooseRows rows) {
        return rows.size() >= MOST_ROWS / 2 || rows.usedBytes() >= MOST_BYTES_AT_ONCE;
    }

    /** @param rows one member's next, in the order of their names */
    public void add(LooseRows rows, Runnable checkpoint) {
        if (rows.size() > 0) {
            long[] names = new long[rows.size()];
            Arrays.setAll(names, rows::name);
            add(TableWriter.of(rows, names, memory, checkpoint).write(columns));
        }
    }

    private synchronized void add(Table chunk) {
        if (chunks.size() == MOST_CHUNKS || chunk.size() > MOST_ROWS) {
            throw new NoRoomException();
        }
        Chunks own = byMember[RowName.member(chunk.name(0))];
        own.positions = ArrayUtil.grow(own.positions, own.count + 1);
        own.firsts = ArrayUtil.grow(own.firsts, own.count + 1);
        own.positions[own.count] = chunks.size();
        own.firsts[own.count++] = chunk.seqNos().min();
        own.last = chunk.seqNos().max();
        chunks.add(chunk);
    }

    /** Its columns, by the positions that rows have in another place. A row that it lacks is NULL in each. */
    Rows along(Rows other, Runnable checkpoint) {
        int[] places = new int[other.size()];
        long[] names = new long[ROWS_AT_ONCE];
        for (int from = 0; from < places.length; from += ROWS_AT_ONCE) {
            checkpoint.run();
            int count = Math.min(ROWS_AT_ONCE, places.length - from);
            for (int i = 0; i < count; i++) {
                names[i] = other.name(from + i);
                places[from + i] = guess(names[i]);
            }
            long sum = 0;
            for (int row = from; row < from + count; row++) {
                sum += places[row] == ABSENT
                        ? 0
                        : chunkOf(places[row]).seqNos().packed().from(rowOf(places[row]));
            }
            fetched = sum;
            for (int i = 0; i < count; i++) {
                places[from + i] = correct(places[from + i], RowName.seqNo(names[i]));
            }
        }
        return new Along(other, places);
    }

    /** In the right chunk, and at the right row if sequence numbers are evenly spread. */
    private int guess(long name) {
        long seqNo = RowName.seqNo(name);
        Chunks own = RowName.member(name) < byMember.length ? byMember[RowName.member(name)] : null;
        if (own == null || seqNo > own.last || seqNo < own.firsts[0]) {
            return ABSENT;
        }
        int chunk = between(own.firsts[0], seqNo, own.last, own.count);
        chunk -= own.firsts[chunk] > seqNo ? 1 : 0;
        if (own.firsts[chunk] > seqNo || (chunk + 1 < own.count && own.firsts[chunk + 1] <= seqNo)) {
            chunk = Codes.countThrough(i -> own.firsts[i], own.count, seqNo) - 1;
        }
        Table table = chunks.get(own.positions[chunk]);
        return own.positions[chunk] << CHUNK_BITS
                | between(own.firsts[chunk], seqNo, table.seqNos().max(), table.size());
    }

    private static int between(long first, long seqNo, long last, int count) {
        return Math.min(count - 1, (int) ((seqNo - first + 0.5) * count / (last - first + 1.0)));
    }

    private int correct(int guess, long seqNo) {
        if (guess == ABSENT || chunkOf(guess).seqNos().get(rowOf(guess)) == seqNo) {
            return guess;
        }
        Table chunk = chunkOf(guess);
        int row = Codes.countThrough(chunk.seqNos()::get, chunk.size(), seqNo) - 1;
        return chunk.seqNos().get(row) == seqNo ? guess - rowOf(guess) + row : ABSENT;
    }

    private Table chunkOf(int place) {
        return chunks.get(place >>> CHUNK_BITS);
    }

    private static int rowOf(int place) {
        return place & (MOST_ROWS - 1);
    }

    private final class Along implements Rows {
        private final Rows other;
        private final int[] places;

        Along(Rows other, int[] places) {
            this.other = other;
            this.places = places;
        }

        @Override
        public int size() {
            return places.length;
        }

        @Override
        public long name(int row) {
            return other.name(row);
        }

        @Override
        public CodeReader codes(Stored column) {
            return column.isText() || !columns.contains(column)
                    ? null
                    : new PlacedCodes(
                            places,
                            chunks.stream().map(chunk -> chunk.codes(column)).toArray(PackedColumn[]::new),
                            column.dictionary());
        }

        @Override
        public Texts texts(Stored column) {
            return !column.isText() || !columns.contains(column)
                    ? null
                    : new PlacedTexts(
                            places,
                            chunks.stream().map(chunk -> chunk.texts(column)).toArray(Texts[]::new));
        }
    }

    private record PlacedCodes(int[] places, PackedColumn[] chunks, Dictionary dictionary) implements CodeReader {
        @Override
        public void read(int[] rows, int count, long[] into, int offset) {
            for (int i = 0; i < count; i++) {
                int place = places[rows[i]];
                into[offset + i] = place == ABSENT ? 0 : chunks[place >>> CHUNK_BITS].get(rowOf(place));
            }
        }

        @Override
        public boolean isNull(int row) {
            return places[row] == ABSENT || chunks[places[row] >>> CHUNK_BITS].isNull(rowOf(places[row]));
        }
    }

    private record PlacedTexts(int[] places, Rows.Texts[] chunks) implements Rows.Texts {
        @Override
        public int length(int row) {
            return places[row] == ABSENT ? NULL : chunks[places[row] >>> CHUNK_BITS].length(rowOf(places[row]));
        }

        @Override
        public long fetch(int row) {
            return places[row] == ABSENT ? 0 : chunks[places[row] >>> CHUNK_BITS].fetch(rowOf(places[row]));
        }

        @Override
        public void copy(int row, byte[] into, int offset) {
            chunks[places[row] >>> CHUNK_BITS].copy(rowOf(places[row]), into, offset);
        }
    }

    @Override
    public void close() {
        memory.close();
    }
}
