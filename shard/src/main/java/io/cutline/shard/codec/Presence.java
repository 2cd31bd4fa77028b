package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.codecs.lucene90.IndexedDISI;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/**
 * Which of a segment's entries have a value in a column: one unbroken stretch, or else a set of Lucene's.
 *
 * @param length of the set in the file. 0 for a stretch
 */
record Presence(IndexInput file, int count, int first, long start, long length, int jumps) {
    static void write(FixedBitSet entries, IndexOutput file, DataOutput directory) throws IOException {
        int count = entries.cardinality();
        int first = count == 0 ? 0 : entries.nextSetBit(0);
        long start = file.getFilePointer();
        int jumps = count == 0 || entries.prevSetBit(entries.length() - 1) == first + count - 1
                ? 0
                : IndexedDISI.writeBitSet(
                        new BitSetIterator(entries, count), file, IndexedDISI.DEFAULT_DENSE_RANK_POWER);
        directory.writeVInt(count);
        directory.writeVInt(first);
        directory.writeVLong(start);
        directory.writeVLong(file.getFilePointer() - start);
        directory.writeVInt(jumps);
    }

    static Presence read(IndexInput file, DataInput in) throws IOException {
        return new Presence(file, in.readVInt(), in.readVInt(), in.readVLong(), in.readVLong(), in.readVInt());
    }

    ColumnValues.Walk walk() throws IOException {
        return new Cursor();
    }

    /** In a stretch it may also go back. */
    private final class Cursor implements ColumnValues.Walk {
        /** Null for a stretch. */
        private final IndexedDISI set;

        private int entry = -1;

        Cursor() throws IOException {
            set = length == 0
                    ? null
                    : new IndexedDISI(file, start, length, jumps, IndexedDISI.DEFAULT_DENSE_RANK_POWER, count);
        }

        @Override
        public int entry() {
            return entry;
        }

        @Override
        public int index() {
            return set == null ? entry - first : set.index();
        }

        @Override
        public int size() {
            return count;
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            entry = target;
            return set == null ? target >= first && target - first < count : set.advanceExact(target);
        }

        @Override
        public int advance(int target) throws IOException {
            if (set != null) {
                entry = set.advance(target);
            } else {
                entry = target - first < count ? Math.max(first, target) : DocIdSetIterator.NO_MORE_DOCS;
            }
            return entry;
        }
    }
}
