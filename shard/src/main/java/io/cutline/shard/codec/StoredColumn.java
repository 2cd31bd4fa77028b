package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;

/**
 * One column, as each of Lucene's three kinds of iterator, which have no base that they could share.
 *
 * @param numbers its values, or the ordinals of its keywords. Null for texts
 * @param texts its values, or its different keywords. Null for numbers
 */
record StoredColumn(Numbers numbers, int keywords, Texts texts, Presence presence) {
    final class AsNumbers extends NumericDocValues {
        private final Presence.Walk walk;
        private final Numbers.Cursor values = numbers.new Cursor();

        AsNumbers() throws IOException {
            walk = presence.new Walk();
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
        private final Presence.Walk walk;
        private final Texts.Reader values = texts.reader();

        AsTexts() throws IOException {
            walk = presence.new Walk();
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
        private final Presence.Walk walk;
        private final Numbers.Cursor ordinals = numbers.new Cursor();
        private final Texts.Reader spellings = texts.reader();

        AsKeywords() throws IOException {
            walk = presence.new Walk();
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
            return keywords;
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
