package io.cutline.shard.part;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Values;
import io.cutline.core.expr.value.Words;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.Version;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.RowSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/** One Lucene segment, laid out as {@link SegmentLayout} says. A row's number is its Lucene document number. */
public final class Segment extends Part {
    /** What seeking one term costs, in terms read in order. */
    private static final int SEEK_COST = 8;

    private static final int FILTER_BITS_PER_ID = 8;

    private final SegmentReader reader;
    private final int rows;
    private final int rowsThroughLastSourceOnly;
    private final int readBufferBytes;
    private final Codes seqNos;
    /** Every write asks each segment for its id, and most lack it. */
    private final BloomFilter idFilter;

    private final TermsEnum ids;
    private PostingsEnum idPostings;

    public Segment(ColumnCache cache, int shard, MappingHistory history, SegmentReader reader) throws IOException {
        super(cache, shard, history);
        this.reader = reader;
        this.rows = Math.min(
                reader.maxDoc(),
                DocValues.getNumeric(reader, SegmentLayout.DELETED_AT).nextDoc());
        this.rowsThroughLastSourceOnly = lastOf(DocValues.getNumeric(reader, SegmentLayout.SOURCE_ONLY)) + 1;
        this.idFilter = filterOf(reader.terms(SegmentLayout.ID));
        this.ids = reader.terms(SegmentLayout.ID).iterator();
        Codes.Builder numbers = new Codes.Builder(rows, null);
        loadNumbers(DocValues.getNumeric(reader, SegmentLayout.SEQ_NO), numbers);
        this.seqNos = numbers.pack();
        BinaryDocValues sources = DocValues.getBinary(reader, SegmentLayout.SOURCE);
        this.readBufferBytes = rows > 0 && sources.advanceExact(0) ? sources.binaryValue().bytes.length : 0;
    }

    public String name() {
        return reader.getSegmentName();
    }

    /** As Lucene knows them. */
    public Stream<String> fieldNames() {
        return StreamSupport.stream(reader.getFieldInfos().spliterator(), false).map(field -> field.name);
    }

    @Override
    int rowsThroughLastSourceOnly() {
        return rowsThroughLastSourceOnly;
    }

    /** Rows and tombstones. */
    public int entries() {
        return reader.maxDoc();
    }

    /** Lucene's buffer has the length of the widest source. No other value is wider. */
    @Override
    public int readBufferBytes() {
        return readBufferBytes;
    }

    /** The entries to keep once no reader can be below {@code floorSeqNo} and tombstones up to a time have expired. */
    public FixedBitSet needed(long floorSeqNo, long expiredThroughMillis) throws IOException {
        FixedBitSet needed = new FixedBitSet(entries());
        needed.set(0, entries());
        endVersions().forEachThrough(floorSeqNo, (row, _) -> needed.clear(row));
        NumericDocValues deletedAt = DocValues.getNumeric(reader, SegmentLayout.DELETED_AT);
        while (deletedAt.nextDoc() != DocIdSetIterator.NO_MORE_DOCS && deletedAt.longValue() <= expiredThroughMillis) {
            needed.clear(deletedAt.docID());
        }
        return needed;
    }

    /** The first that have not expired, from a sequence number on. */
    public List<Newest.Tombstone> tombstones(long fromSeqNo, long expiredThroughMillis, int most) throws IOException {
        NumericDocValues seqNo = DocValues.getNumeric(reader, SegmentLayout.SEQ_NO);
        NumericDocValues deletedAt = DocValues.getNumeric(reader, SegmentLayout.DELETED_AT);
        int first = rows;
        while (first < entries()
                && seqNo.advanceExact(first)
                && deletedAt.advanceExact(first)
                && (seqNo.longValue() < fromSeqNo || deletedAt.longValue() <= expiredThroughMillis)) {
            first++;
        }
        var found = new Newest.Tombstone[Math.min(most, entries() - first)];
        TermsEnum terms = found.length == 0
                ? TermsEnum.EMPTY
                : reader.terms(SegmentLayout.ID).iterator();
        PostingsEnum docs = null;
        for (BytesRef id = terms.next(); id != null; id = terms.next()) {
            docs = terms.postings(docs, PostingsEnum.NONE);
            for (int doc = docs.advance(first); doc < first + found.length; doc = docs.nextDoc()) {
                found[doc - first] = new Newest.Tombstone(
                        version(number(SegmentLayout.SEQ_NO, doc), doc),
                        id.utf8ToString(),
                        number(SegmentLayout.DELETED_AT, doc));
            }
        }
        return List.of(found);
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public boolean isSealed() {
        return true;
    }

    @Override
    public long seqNo(int row) {
        return seqNos.get(row);
    }

    @Override
    public Codes seqNos() {
        return seqNos;
    }

    @Override
    public int rowsThrough(long seqNo) {
        return seqNos.countThrough(seqNo);
    }

    @Override
    public Newest newest(BytesRef id) throws IOException {
        if (!idFilter.mayContain(hashOf(id)) || !ids.seekExact(id)) {
            return null;
        }
        idPostings = ids.postings(idPostings, PostingsEnum.NONE);
        int row = -1;
        int tombstone = -1;
        for (int doc = idPostings.nextDoc(); doc != DocIdSetIterator.NO_MORE_DOCS; doc = idPostings.nextDoc()) {
            if (doc < rows) {
                row = doc;
            } else {
                tombstone = doc;
            }
        }
        long deletedBy = tombstone < 0 ? -1 : number(SegmentLayout.SEQ_NO, tombstone);
        if (row >= 0 && seqNo(row) > deletedBy) {
            return new Newest.Row(version(seqNo(row), row), this, row);
        }
        return new Newest.Tombstone(
                version(deletedBy, tombstone), id.utf8ToString(), number(SegmentLayout.DELETED_AT, tombstone));
    }

    @Override
    Sources sources() throws IOException {
        BinaryDocValues sources = reader.getBinaryDocValues(SegmentLayout.SOURCE);
        return row -> {
            sources.advanceExact(row);
            return BytesRef.deepCopyOf(sources.binaryValue()).bytes;
        };
    }

    @Override
    int readStoredText(String column, int[] picked, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        Texts values = texts(column);
        for (int i = 0; i < count; i++) {
            BytesRef value = values.of(picked[i]);
            if (!admits.test(value == null ? 0 : value.length)) {
                return i;
            }
            into[offset + i] =
                    value == null ? null : new String(value.bytes, value.offset, value.length, StandardCharsets.UTF_8);
        }
        return count;
    }

    private interface Texts {
        /** Null if the row has none. Rows must rise, and each call may overwrite what the last gave. */
        BytesRef of(int row) throws IOException;
    }

    private Texts texts(String column) throws IOException {
        String name = SegmentLayout.nameOf(column);
        if (isStoredByRow(column)) {
            BinaryDocValues values = reader.getBinaryDocValues(name);
            return row -> values.advanceExact(row) ? values.binaryValue() : null;
        }
        SortedDocValues values = DocValues.getSorted(reader, name);
        return row -> values.advanceExact(row) ? values.lookupOrd(values.ordValue()) : null;
    }

    /** The rows that pass, from one test of each distinct value and one of null. Empty unless the column is a keyword that every row was parsed for. */
    public Optional<Bits> testKeywords(Column column, Predicate<String> passes) throws IOException {
        if (isStoredByRow(column.name()) || rowsBefore(column) > 0) {
            return Optional.empty();
        }
        SortedDocValues values = DocValues.getSorted(reader, SegmentLayout.nameOf(column.name()));
        boolean[] verdicts = new boolean[values.getValueCount()];
        TermsEnum term = values.termsEnum();
        for (int ordinal = 0; ordinal < verdicts.length; ordinal++) {
            verdicts[ordinal] = passes.test(term.next().utf8ToString());
        }
        boolean nullPasses = passes.test(null);
        FixedBitSet passing = new FixedBitSet(rows);
        for (int row = 0; row < rows; row++) {
            if (values.advanceExact(row) ? verdicts[values.ordValue()] : nullPasses) {
                passing.set(row);
            }
        }
        return Optional.of(passing);
    }

    /** Both ends count. Empty if there are more than {@code most}, and wherever {@link #testKeywords} is. */
    public Optional<List<Object>> keywordsBetween(Column column, BytesRef low, BytesRef high, int most)
            throws IOException {
        if (isStoredByRow(column.name()) || rowsBefore(column) > 0) {
            return Optional.empty();
        }
        SortedDocValues values = DocValues.getSorted(reader, SegmentLayout.nameOf(column.name()));
        int lowAt = values.lookupTerm(low);
        int highAt = values.lookupTerm(high);
        int first = lowAt < 0 ? ~lowAt : lowAt;
        int end = highAt < 0 ? ~highAt : highAt + 1;
        if (end - first > most) {
            return Optional.empty();
        }
        List<Object> keywords = new ArrayList<>();
        for (int ordinal = first; ordinal < end; ordinal++) {
            BytesRef keyword = values.lookupOrd(ordinal);
            if (keyword.length > CodedText.LONGEST) {
                return Optional.empty();
            }
            keywords.add(keyword.utf8ToString());
        }
        return Optional.of(keywords);
    }

    @Override
    public boolean hasTerms(String column) {
        return !column.equals(SegmentLayout.SOURCE) && isStoredByRow(column);
    }

    private boolean isStoredByRow(String column) {
        FieldInfo field = reader.getFieldInfos().fieldInfo(SegmentLayout.nameOf(column));
        return field != null && field.getDocValuesType() == DocValuesType.BINARY;
    }

    @Override
    public void collectTerms(String column, Set<String> wanted, int from, int to, RowSet into) throws IOException {
        Terms terms = Terms.getTerms(reader, SegmentLayout.nameOf(column));
        TermsEnum term = terms.iterator();
        if ((long) SEEK_COST * wanted.size() < terms.size()) {
            for (String text : wanted) {
                if (term.seekExact(new BytesRef(text))) {
                    collect(term, from, to, into);
                }
            }
        } else {
            while (term.next() != null) {
                if (wanted.contains(term.term().utf8ToString())) {
                    collect(term, from, to, into);
                }
            }
        }
        if (!column.equals(SegmentLayout.ID)) {
            collectUnfinished(column, terms.iterator(), wanted, from, to, into);
        }
    }

    private void collectUnfinished(String column, TermsEnum term, Set<String> wanted, int from, int to, RowSet into)
            throws IOException {
        if (!term.seekExact(new BytesRef(WordsField.UNFINISHED))) {
            return;
        }
        PostingsEnum postings = term.postings(null, PostingsEnum.NONE);
        for (int row = postings.advance(from); row < to; row = postings.nextDoc()) {
            if (hasWord(column, row, wanted)) {
                into.add(row);
            }
        }
    }

    /** Lucene's buffer is as wide as the widest text and is charged to nothing, so it is not held without a core. */
    private boolean hasWord(String column, int row, Set<String> wanted) {
        CpuScheduler.checkpoint();
        return CpuScheduler.keepingCore(() -> {
            try {
                return Words.anyMatch(Words.readerOf(texts(column).of(row)), wanted::contains);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static void collect(TermsEnum term, int from, int to, RowSet into) throws IOException {
        PostingsEnum postings = term.postings(null, PostingsEnum.NONE);
        for (int row = postings.advance(from); row < to; row = postings.nextDoc()) {
            into.add(row);
        }
    }

    @Override
    void loadVersions(int count, Codes.Builder into) throws IOException {
        loadNumbers(DocValues.getNumeric(reader, SegmentLayout.VERSION), into);
    }

    @Override
    boolean loadField(Column column, int size, Codes.Builder into) throws IOException {
        String name = SegmentLayout.nameOf(column.name());
        if (column.type() == Type.TEXT) {
            return loadKeywords(name, into);
        }
        loadNumbers(DocValues.getNumeric(reader, name), into);
        return true;
    }

    private void loadNumbers(NumericDocValues values, Codes.Builder into) throws IOException {
        for (int row = into.size(); row < rows; row++) {
            if (values.advanceExact(row)) {
                into.add(values.longValue());
            } else {
                into.addNull();
            }
        }
    }

    private boolean loadKeywords(String name, Codes.Builder into) throws IOException {
        SortedDocValues values = DocValues.getSorted(reader, name);
        int[] codes = new int[values.getValueCount()];
        if (!ClusteredKeywords.intern(reader, name, into.dictionary(), codes)) {
            return false;
        }
        for (int row = into.size(); row < rows; row++) {
            if (values.advanceExact(row)) {
                into.add(codes[values.ordValue()]);
            } else {
                into.addNull();
            }
        }
        return true;
    }

    /** -1 if there is none. */
    private static int lastOf(DocIdSetIterator docs) throws IOException {
        int last = -1;
        while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            last = docs.docID();
        }
        return last;
    }

    private static BloomFilter filterOf(Terms ids) throws IOException {
        BloomFilter filter = new BloomFilter(ids.size(), FILTER_BITS_PER_ID);
        TermsEnum each = ids.iterator();
        for (BytesRef id = each.next(); id != null; id = each.next()) {
            filter.add(hashOf(id));
        }
        return filter;
    }

    /** Not with the seed that routes ids, whose hashes are alike within a shard. */
    private static long hashOf(BytesRef id) {
        return Values.mix(StringHelper.murmurhash3_x86_32(id, 1));
    }

    private Version version(long seqNo, int doc) throws IOException {
        return new Version(seqNo, number(SegmentLayout.TERM, doc), number(SegmentLayout.VERSION, doc));
    }

    private long number(String field, int doc) throws IOException {
        NumericDocValues values = reader.getNumericDocValues(field);
        values.advanceExact(doc);
        return values.longValue();
    }
}
