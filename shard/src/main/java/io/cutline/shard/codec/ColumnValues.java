package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;

/** One column, as each of Lucene's three kinds of iterator, which have no base that they could share. */
abstract class ColumnValues {
    /** Goes through the entries that have a value, as Lucene's iterators do. */
    interface Walk {
        int entry();

        /** How many values come before this entry's. */
        int index();

        int size();

        boolean advanceExact(int target) throws IOException;

        int advance(int target) throws IOException;
    }

    interface Longs {
        long get(int index) throws IOException;
    }

    abstract Walk walk() throws IOException;

    /** Its values, or the ordinals of its keywords. */
    abstract Longs numbers();

    /** Its values, or its different keywords. */
    abstract Texts.Reader texts();

    abstract int keywords();

    final class AsNumbers extends NumericDocValues {
        private final Walk walk;
        private final Longs values = numbers();

        AsNumbers() throws IOException {
            walk = walk();
        }

        @Override
        public long longValue() throws IOException {
            return values.get(walk.index());
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return walk.advanceExact(target);
        }

        @Override
        public int docID() {
            return walk.entry();
        }

        @Override
        public int nextDoc() throws IOException {
            return walk.advance(walk.entry() + 1);
        }

        @Override
        public int advance(int target) throws IOException {
            return walk.advance(target);
        }

        @Override
        public long cost() {
            return walk.size();
        }
    }

    final class AsTexts extends BinaryDocValues {
        private final Walk walk;
        private final Texts.Reader values = texts();

        AsTexts() throws IOException {
            walk = walk();
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            return values.get(walk.index());
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return walk.advanceExact(target);
        }

        @Override
        public int docID() {
            return walk.entry();
        }

        @Override
        public int nextDoc() throws IOException {
            return walk.advance(walk.entry() + 1);
        }

        @Override
        public int advance(int target) throws IOException {
            return walk.advance(target);
        }

        @Override
        public long cost() {
            return walk.size();
        }
    }

    final class AsKeywords extends SortedDocValues {
        private final Walk walk;
        private final Longs ordinals = numbers();
        private final Texts.Reader spellings = texts();

        AsKeywords() throws IOException {
            walk = walk();
        }

        @Override
        public int ordValue() throws IOException {
            return (int) ordinals.get(walk.index());
        }

        @Override
        public BytesRef lookupOrd(int ordinal) throws IOException {
            return spellings.get(ordinal);
        }

        @Override
        public int getValueCount() {
            return keywords();
        }

        @Override
        public boolean advanceExact(int target) throws IOException {
            return walk.advanceExact(target);
        }

        @Override
        public int docID() {
            return walk.entry();
        }

        @Override
        public int nextDoc() throws IOException {
            return walk.advance(walk.entry() + 1);
        }

        @Override
        public int advance(int target) throws IOException {
            return walk.advance(target);
        }

        @Override
        public long cost() {
            return walk.size();
        }
    }
}
