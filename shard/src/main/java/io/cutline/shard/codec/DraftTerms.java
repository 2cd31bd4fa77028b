package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.index.BaseTermsEnum;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/** The words of one field of a {@link Draft}, inverted by counting. They can only be read in order, as a merge does. */
final class DraftTerms extends Terms {
    private final DraftColumn words;

    /** By ordinal, where a word's entries start and end. */
    private final int[] starts;

    private final int[] ends;
    private final int[] entries;

    DraftTerms(DraftColumn words) {
        this.words = words;
        starts = new int[words.keywords() + 1];
        for (int at = 0; at < words.size(); at++) {
            starts[words.ordinal(at) + 1]++;
        }
        for (int word = 1; word < starts.length; word++) {
            starts[word] += starts[word - 1];
        }
        ends = starts.clone();
        entries = new int[words.size()];
        for (int at = 0; at < words.size(); at++) {
            int word = words.ordinal(at);
            if (ends[word] == starts[word] || entries[ends[word] - 1] != words.entry(at)) {
                entries[ends[word]++] = words.entry(at);
            }
        }
    }

    @Override
    public TermsEnum iterator() {
        return new Words();
    }

    @Override
    public long size() {
        return words.keywords();
    }

    @Override
    public long getSumTotalTermFreq() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getSumDocFreq() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getDocCount() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasFreqs() {
        return false;
    }

    @Override
    public boolean hasOffsets() {
        return false;
    }

    @Override
    public boolean hasPositions() {
        return false;
    }

    @Override
    public boolean hasPayloads() {
        return false;
    }

    private final class Words extends BaseTermsEnum {
        private final BytesRef current = new BytesRef();
        private int word = -1;

        @Override
        public BytesRef next() {
            return ++word < words.keywords() ? words.keyword(word, current) : null;
        }

        @Override
        public BytesRef term() {
            return current;
        }

        @Override
        public long ord() {
            return word;
        }

        @Override
        public int docFreq() {
            return ends[word] - starts[word];
        }

        @Override
        public long totalTermFreq() {
            return docFreq();
        }

        @Override
        public PostingsEnum postings(PostingsEnum reuse, int flags) {
            return new Entries(starts[word], ends[word]);
        }

        @Override
        public ImpactsEnum impacts(int flags) {
            throw new UnsupportedOperationException();
        }

        @Override
        public SeekStatus seekCeil(BytesRef text) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void seekExact(long ordinal) {
            throw new UnsupportedOperationException();
        }
    }

    private final class Entries extends PostingsEnum {
        private final int end;
        private int next;
        private int entry = -1;

        Entries(int start, int end) {
            next = start;
            this.end = end;
        }

        @Override
        public int nextDoc() {
            entry = next < end ? entries[next++] : NO_MORE_DOCS;
            return entry;
        }

        @Override
        public int docID() {
            return entry;
        }

        @Override
        public int advance(int target) throws IOException {
            return slowAdvance(target);
        }

        @Override
        public long cost() {
            return (long) end - next;
        }

        @Override
        public int freq() {
            return 1;
        }

        @Override
        public int nextPosition() {
            return -1;
        }

        @Override
        public int startOffset() {
            return -1;
        }

        @Override
        public int endOffset() {
            return -1;
        }

        @Override
        public BytesRef getPayload() {
            return null;
        }
    }
}
