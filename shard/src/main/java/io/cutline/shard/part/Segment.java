package io.cutline.shard.part;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.CodedText;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.expr.value.Words;
import io.cutline.shard.Version;
import io.cutline.shard.codec.IdFinder;
import io.cutline.shard.codec.IdSerials;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.shape.Shape;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;

/** One Lucene segment, laid out as {@link SegmentLayout} says. A row's number is its Lucene document number. */
public final class Segment extends Part {
    /** What seeking one term costs, in terms read in order. */
    private static final int SEEK_COST = 8;

    private static final int ROWS_PER_KEYWORD_OF_MANY = 16;
    private static final int MOST_BYTES_PER_KEYWORD = 64;

    /** Numbered ids that lie this close together cost one read of the file. */
    private static final int IDS_PER_READ = 32;

    private final Map<String, Integer> keywordCounts = new ConcurrentHashMap<>();
    private final SegmentReader reader;
    private final boolean isOlder;
    private final int rows;
    private final int rowsThroughLastSourceOnly;
    private final int readBufferBytes;
    private final long diskBytes;
    private final Codes seqNos;

    /** Negative until it is asked for. */
    private volatile long mostElements = -1;

    /** For {@link #newest}. */
    private final Entries lookUps;

    public Segment(ColumnCache cache, int shard, MappingHistory history, SegmentReader reader) throws IOException {
        super(cache, shard, history);
        this.reader = reader;
        this.isOlder = OlderLayout.isOf(reader);
        this.rows = SegmentLayout.rowsOf(reader);
        this.rowsThroughLastSourceOnly = lastOf(DocValues.getNumeric(reader, SegmentLayout.SOURCE_ONLY)) + 1;
        Codes.Builder numbers = new Codes.Builder(rows, null);
        loadNumbers(DocValues.getNumeric(reader, SegmentLayout.SEQ_NO), numbers);
        this.seqNos = numbers.pack();
        this.readBufferBytes = SegmentSources.widest(reader);
        this.diskBytes = reader.getSegmentInfo().sizeInBytes();
        this.lookUps = new Entries();
    }

    /** Whether it still awaits its {@link Conversion}. */
    public boolean isOlder() {
        return isOlder;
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

    /** As {@link ElementCount}. The mapping must be no older than its rows. */
    public long mostElements(Mapping mapping) throws IOException {
        if (mostElements < 0) {
            mostElements = ElementCount.of(reader, mapping);
        }
        return mostElements;
    }

    /** Rows and tombstones. */
    public int entries() {
        return reader.maxDoc();
    }

    public long diskBytes() {
        return diskBytes;
    }

    /** A row's values and its shape together are about as wide as its source. */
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
        Entries entries = new Entries();
        // Numbers and times both rise.
        int first = rows;
        for (int end = entries(); first < end; ) {
            int middle = (first + end) >>> 1;
            if (entries.seqNos.of(middle) < fromSeqNo || entries.deletedAt.of(middle) <= expiredThroughMillis) {
                first = middle + 1;
            } else {
                end = middle;
            }
        }
        List<Newest.Tombstone> found = new ArrayList<>();
        for (int entry = first; entry < entries() && found.size() < most; entry++) {
            found.add(entries.tombstone(entry, entries.ids.idOf(entry)));
        }
        return found;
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
        int row = lookUps.ids.last(id);
        if (row == IdFinder.NONE) {
            return null;
        }
        int tombstone = row;
        while (row >= rows) {
            row = lookUps.ids.previous();
        }
        if (row == tombstone || (row != IdFinder.NONE && seqNo(row) > lookUps.seqNos.of(tombstone))) {
            return new Newest.Row(lookUps.version(seqNo(row), row), this, row);
        }
        return lookUps.tombstone(tombstone, id);
    }

    /** As {@link IdFinder#greatest}. */
    public Optional<BytesRef> greatestId() {
        return lookUps.ids.greatest();
    }

    @Override
    Sources sources() throws IOException {
        return SegmentSources.of(reader);
    }

    @Override
    Sources sourcesFor(Column column) throws IOException {
        return SegmentSources.around(reader, column.name());
    }

    /** As from {@link ElementLists}. The {@link #rowsBefore} the field have none. */
    BinaryDocValues listsOf(Mapping.Field field) throws IOException {
        return DocValues.getBinary(reader, Shape.LIST + field.name());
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

    /** As {@link io.cutline.shard.column.RowValues#readUtf8}, for rows that rise. */
    public void readUtf8(SharedField field, int[] picked, int count, Utf8Text.Builder into) throws IOException {
        Column column = field.column();
        if (count == 0 || column.equals(Column.SOURCE) || picked[0] < rowsBefore(column)) {
            return;
        }
        Texts values = column.isId() ? idsFor(field, picked, count) : texts(column.name());
        for (int i = 0; i < count; i++) {
            BytesRef value = values.of(picked[i]);
            if (value == null) {
                into.addNull();
            } else if (!into.add(value.bytes, value.offset, value.length)) {
                return;
            }
        }
    }

    /** The ids of these rows, in turn. Numbered ones come from the cache, once it has paid to keep their numbers there. */
    private Texts idsFor(SharedField field, int[] picked, int count) throws IOException {
        IdFinder ids = SegmentLayout.idsOf(reader);
        IdSerials serials = ids.serials().orElse(null);
        Codes cached = serials == null
                ? null
                : columns()
                        .get(field)
                        .side()
                        .serials(Math.min(count, (picked[count - 1] - picked[0]) / IDS_PER_READ), this::loadSerials);
        if (cached == null) {
            return ids::idOf;
        }
        long[] numbers = new long[count];
        cached.read(picked, count, numbers, 0);
        PrimitiveIterator.OfLong next = Arrays.stream(numbers).iterator();
        return _ -> serials.spell(next.nextLong());
    }

    private void loadSerials(Codes.Builder into) throws IOException {
        IdSerials serials = SegmentLayout.idsOf(reader).serials().orElseThrow();
        loadBlocks(into, (first, count, codes) -> {
            for (int i = 0; i < count; i++) {
                codes[i] = serials.numberOf(first + i);
            }
            return 0;
        });
    }

    private interface Texts {
        /** Null if the row has none. Rows must rise, and each call may overwrite what the last gave. */
        BytesRef of(int row) throws IOException;
    }

    private Texts texts(String column) throws IOException {
        if (isId(column)) {
            return SegmentLayout.idsOf(reader)::idOf;
        }
        if (column.equals(Column.SOURCE.name())) {
            Sources sources = sources();
            return row -> new BytesRef(sources.of(row));
        }
        String name = SegmentLayout.nameOf(column);
        if (isStoredByRow(column)) {
            BinaryDocValues values = reader.getBinaryDocValues(name);
            return row -> values.advanceExact(row) ? values.binaryValue() : null;
        }
        SortedDocValues values = DocValues.getSorted(reader, name);
        return row -> values.advanceExact(row) ? values.lookupOrd(values.ordValue()) : null;
    }

    @Override
    public Optional<SortedDocValues> keywords(Column column) throws IOException {
        return isStoredByRow(column.name()) || rowsBefore(column) > 0
                ? Optional.empty()
                : Optional.of(DocValues.getSorted(reader, SegmentLayout.nameOf(column.name())));
    }

    /** The rows that pass, from one test of each distinct value and one of null. Empty unless the column is a keyword that every row was parsed for. */
    public Optional<Bits> testKeywords(Column column, Predicate<String> passes) throws IOException {
        SortedDocValues values = keywords(column).orElse(null);
        if (values == null) {
            return Optional.empty();
        }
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
        SortedDocValues values = keywords(column).orElse(null);
        if (values == null) {
            return Optional.empty();
        }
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
        return !column.equals(Column.SOURCE.name()) && isStoredByRow(column);
    }

    @Override
    public boolean hasManyKeywords(Column column) {
        return keywordCounts.computeIfAbsent(column.name(), this::countKeywords) > rows / ROWS_PER_KEYWORD_OF_MANY;
    }

    /**
     * Gives the keyword of each of some rising rows, or null, after decoding all its values in their own order. False, with nothing given, if
     * the rows are too few for that, or the heap too short.
     */
    public boolean readManyKeywords(Column column, int[] picked, IOConsumer<BytesRef> out) throws IOException {
        SortedDocValues values =
                rowsBefore(column) > 0 ? null : reader.getSortedDocValues(SegmentLayout.nameOf(column.name()));
        int count = values == null ? 0 : values.getValueCount();
        long mostBytes = (long) MOST_BYTES_PER_KEYWORD * count;
        if (count == 0 || (long) CachedColumn.ROWS_PER_KEYWORD * picked.length < count || !cache.tryLend(mostBytes)) {
            return false;
        }
        try {
            Counter bytes = Counter.newCounter();
            BytesRefArray all = new BytesRefArray(bytes);
            for (TermsEnum each = values.termsEnum(); each.next() != null; all.append(each.term())) {
                if (bytes.get() > mostBytes) {
                    return false;
                }
            }
            BytesRefBuilder spare = new BytesRefBuilder();
            for (int row : picked) {
                out.accept(values.advanceExact(row) ? all.get(spare, values.ordValue()) : null);
            }
            return true;
        } finally {
            cache.takeBack(mostBytes);
        }
    }

    private int countKeywords(String column) {
        try {
            SortedDocValues values = reader.getSortedDocValues(SegmentLayout.nameOf(column));
            return values == null ? 0 : values.getValueCount();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isId(String column) {
        return column.equals(Column.ID.name());
    }

    private boolean isStoredByRow(String column) {
        if (isId(column) || column.equals(Column.SOURCE.name())) {
            return true;
        }
        FieldInfo field = reader.getFieldInfos().fieldInfo(SegmentLayout.nameOf(column));
        return field != null && field.getDocValuesType() == DocValuesType.BINARY;
    }

    @Override
    public void collectTerms(String column, Set<String> wanted, int from, int to, RowSet into) throws IOException {
        if (isId(column)) {
            collectIds(wanted, from, to, into);
            return;
        }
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
        collectUnfinished(column, terms.iterator(), wanted, from, to, into);
    }

    private void collectIds(Set<String> wanted, int from, int to, RowSet into) throws IOException {
        IdFinder ids = SegmentLayout.idsOf(reader);
        if (wanted.size() > to - from) {
            for (int row = from; row < to; row++) {
                if (wanted.contains(ids.idOf(row).utf8ToString())) {
                    into.add(row);
                }
            }
            return;
        }
        for (String id : wanted) {
            for (int row = ids.last(new BytesRef(id)); row >= from; row = ids.previous()) {
                if (row < to) {
                    into.add(row);
                }
            }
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
        if (column.type() == Type.TEXT) {
            return loadKeywords(SegmentLayout.nameOf(column.name()), into);
        }
        loadNumbers(numbers(column), into);
        return true;
    }

    @Override
    public boolean hasFileOf(Column column) {
        boolean hasCodes = column.type() == Type.TEXT
                ? !column.fullText() && !hasTerms(column.name())
                : column.type().storage() != Type.Storage.OBJECT;
        return hasCodes && !Column.HIDDEN.contains(column) && rowsBefore(column) == 0;
    }

    @Override
    public NumericDocValues numbers(Column column) throws IOException {
        return DocValues.getNumeric(reader, SegmentLayout.nameOf(column.name()));
    }

    private void loadNumbers(NumericDocValues values, Codes.Builder into) throws IOException {
        loadBlocks(into, (first, count, codes) -> {
            long nulls = 0;
            for (int i = 0; i < count; i++) {
                if (values.advanceExact(first + i)) {
                    codes[i] = values.longValue();
                } else {
                    nulls |= 1L << i;
                }
            }
            return nulls;
        });
    }

    private interface Blocks {
        /** Writes the codes of some rows, and gives a bit for each that is NULL. */
        long read(int first, int count, long[] codes) throws IOException;
    }

    private void loadBlocks(Codes.Builder into, Blocks blocks) throws IOException {
        long[] codes = new long[Codes.BLOCK_ROWS];
        for (int first = into.size(); first < rows; first = into.size()) {
            int count = Math.min(rows - first, codes.length - first % codes.length);
            into.addAll(codes, blocks.read(first, count, codes), count);
        }
    }

    private boolean loadKeywords(String name, Codes.Builder into) throws IOException {
        SortedDocValues values = DocValues.getSorted(reader, name);
        int[] codes = new int[values.getValueCount()];
        if (!into.dictionary().internAll(values.termsEnum(), codes)) {
            return false;
        }
        loadBlocks(into, (first, count, some) -> {
            long nulls = 0;
            for (int i = 0; i < count; i++) {
                boolean present = values.advanceExact(first + i);
                some[i] = present ? values.ordValue() : 0;
                nulls |= present ? 0 : 1L << i;
            }
            // In a loop of its own, so that the cache misses overlap.
            for (int i = 0; i < count && codes.length > 0; i++) {
                some[i] = codes[(int) some[i]];
            }
            return nulls;
        });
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

    /** Reads the ids and versions of entries, in any order. For one thread. */
    private final class Entries {
        final IdFinder ids;
        final NumberField seqNos = new NumberField(SegmentLayout.SEQ_NO);
        final NumberField deletedAt = new NumberField(SegmentLayout.DELETED_AT);
        private final NumberField terms = new NumberField(SegmentLayout.TERM);
        private final NumberField versions = new NumberField(SegmentLayout.VERSION);

        Entries() throws IOException {
            ids = SegmentLayout.idsOf(reader);
        }

        Version version(long seqNo, int entry) throws IOException {
            return new Version(seqNo, terms.of(entry), versions.of(entry));
        }

        Newest.Tombstone tombstone(int entry, BytesRef id) throws IOException {
            return new Newest.Tombstone(version(seqNos.of(entry), entry), id.utf8ToString(), deletedAt.of(entry));
        }
    }

    /** One that an unbroken stretch of entries have. Only our own codec can go back in it. */
    private final class NumberField {
        private final String name;
        private NumericDocValues values;

        NumberField(String name) {
            this.name = name;
        }

        long of(int entry) throws IOException {
            values = values == null || isOlder ? reader.getNumericDocValues(name) : values;
            values.advanceExact(entry);
            return values.longValue();
        }
    }
}
