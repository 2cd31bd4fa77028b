package io.cutline.shard.part;

import io.cutline.shard.codec.IdFinder;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * How segments of formats 4 and 5 differ, until their {@link Conversion}. They have Lucene's own codec, and each source whole. Ids are
 * terms, and a row's id is also a value.
 */
final class OlderLayout {
    static final String ID = "_id";
    static final String SOURCE = "_source";

    private OlderLayout() {}

    static boolean isOf(LeafReader segment) {
        return segment.getFieldInfos().fieldInfo(ID) != null;
    }

    /** What Lucene allocates to read any value of a binary field, which is the length of the widest. */
    static int bufferBytes(LeafReader segment, String field) throws IOException {
        BinaryDocValues values = segment.getBinaryDocValues(field);
        return values == null || values.nextDoc() == DocIdSetIterator.NO_MORE_DOCS
                ? 0
                : values.binaryValue().bytes.length;
    }

    static final class Ids implements IdFinder {
        /** Tombstones' ids are found by a walk over all the terms, so many at a time. */
        private static final int TOMBSTONES_PER_WALK = 1 << 16;

        private final LeafReader segment;
        private final TermsEnum terms;
        private final BinaryDocValues ofRows;
        private final IntsRefBuilder found = new IntsRefBuilder();
        private PostingsEnum postings;
        private BytesRef[] ofTombstones = {};
        private int firstTombstone;

        Ids(LeafReader segment) throws IOException {
            this.segment = segment;
            terms = segment.terms(ID).iterator();
            ofRows = DocValues.getBinary(segment, ID);
        }

        @Override
        public int last(BytesRef id) throws IOException {
            found.clear();
            if (terms.seekExact(id)) {
                postings = terms.postings(postings, PostingsEnum.NONE);
                while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                    found.append(postings.docID());
                }
            }
            return previous();
        }

        @Override
        public int previous() {
            if (found.length() == 0) {
                return NONE;
            }
            found.setLength(found.length() - 1);
            return found.intAt(found.length());
        }

        @Override
        public BytesRef idOf(int entry) throws IOException {
            ofRows.advanceExact(entry);
            BytesRef ofRow = ofRows.binaryValue();
            if (ofRow.length > 0) {
                return ofRow;
            }
            if (entry >= firstTombstone + ofTombstones.length) {
                walkFrom(entry);
            }
            return ofTombstones[entry - firstTombstone];
        }

        private void walkFrom(int first) throws IOException {
            firstTombstone = first;
            ofTombstones = new BytesRef[Math.min(TOMBSTONES_PER_WALK, segment.maxDoc() - first)];
            TermsEnum each = segment.terms(ID).iterator();
            for (BytesRef id = each.next(); id != null; id = each.next()) {
                postings = each.postings(postings, PostingsEnum.NONE);
                for (int entry = postings.advance(first);
                        entry - first < ofTombstones.length;
                        entry = postings.nextDoc()) {
                    ofTombstones[entry - first] = BytesRef.deepCopyOf(id);
                }
            }
        }
    }
}
