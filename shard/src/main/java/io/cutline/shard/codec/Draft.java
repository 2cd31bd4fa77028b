package io.cutline.shard.codec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.TermVectorsReader;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.search.Sort;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Version;

/**
 * A segment on the heap, for Lucene to write as it would a merged one. It takes the fields that a writer would, in less time,
 * since it keeps only plain arrays (journal/quicker-loading.md). For one thread.
 */
public final class Draft extends CodecReader implements EntrySink {
    private static final int BYTES_PER_VALUE = 24;
    private static final int BYTES_PER_KEYWORD = 64;

    private final Sort order;
    private final Map<String, DraftField> fields = new LinkedHashMap<>();
    private DraftField last = new DraftField("");
    private int entries;
    private long bytes;

    /** Null until all have been added. */
    private FieldInfos infos;

    private static final class DraftField {
        final String name;
        final DraftColumn values = new DraftColumn();
        DocValuesType kind = DocValuesType.NONE;

        /** Null unless it is inverted. */
        DraftColumn words;

        /** The one that last came after it, since entries mostly have the same fields. */
        DraftField next = this;

        DraftField(String name) {
            this.name = name;
        }
    }

    /** @param order in which the entries come */
    public Draft(Sort order) {
        this.order = order;
    }

    @Override
    public void addNumber(String field, long number) {
        columnOf(field, DocValuesType.NUMERIC, 0).addNumber(entries, number);
    }

    @Override
    public void addKeyword(String field, BytesRef keyword) {
        addKeyword(keyword, columnOf(field, DocValuesType.SORTED, keyword.length));
    }

    @Override
    public void addBytes(String field, BytesRef text) {
        columnOf(field, DocValuesType.BINARY, text.length).addText(entries, text);
    }

    @Override
    public void endEntry() {
        entries++;
    }

    private DraftColumn columnOf(String name, DocValuesType kind, int addedBytes) {
        DraftField field = nextField(name);
        field.kind = kind;
        bytes += BYTES_PER_VALUE + addedBytes;
        return field.values;
    }

    private DraftField nextField(String name) {
        if (!last.next.name.equals(name)) {
            last.next = fields.computeIfAbsent(name, DraftField::new);
        }
        last = last.next;
        return last;
    }

    @Override
    public void addWords(Text text) throws IOException {
        DraftField field = nextField(text.name());
        field.words = field.words == null ? new DraftColumn() : field.words;
        text.split(word -> {
            bytes += BYTES_PER_VALUE;
            return addKeyword(word, field.words);
        });
    }

    private boolean addKeyword(BytesRef keyword, DraftColumn column) {
        boolean isNew = column.addKeyword(entries, keyword);
        bytes += isNew ? BYTES_PER_KEYWORD + keyword.length : 0;
        return isNew;
    }

    /** An estimate. */
    public long heapBytes() {
        return bytes;
    }

    /** It can then be read. */
    public Draft finish() {
        List<FieldInfo> all = new ArrayList<>();
        fields.forEach((name, field) -> {
            Stream.of(field.values, field.words).filter(Objects::nonNull).forEach(DraftColumn::sortKeywords);
            all.add(UnwrittenFields.info(name, all.size(), field.kind, field.words != null));
        });
        infos = new FieldInfos(all.toArray(FieldInfo[]::new));
        return this;
    }

    @Override
    public DocValuesProducer getDocValuesReader() {
        return new Columns();
    }

    /** They are as the segment is to have them. */
    final class Columns extends EmptyDocValuesProducer {
        @Override
        public NumericDocValues getNumeric(FieldInfo field) throws IOException {
            return fields.get(field.name).values.values().new AsNumbers();
        }

        @Override
        public BinaryDocValues getBinary(FieldInfo field) throws IOException {
            return fields.get(field.name).values.values().new AsTexts();
        }

        @Override
        public SortedDocValues getSorted(FieldInfo field) throws IOException {
            return fields.get(field.name).values.values().new AsKeywords();
        }

        @Override
        public void checkIntegrity() {}
    }

    @Override
    public FieldsProducer getPostingsReader() {
        List<String> names = fields.keySet().stream()
                .filter(name -> fields.get(name).words != null)
                .sorted()
                .toList();
        return UnwrittenFields.postings(names, name -> new DraftTerms(fields.get(name).words));
    }

    @Override
    public StoredFieldsReader getFieldsReader() {
        return new StoredFieldsReader() {
            @Override
            public void document(int entry, StoredFieldVisitor visitor) {}

            @Override
            public StoredFieldsReader clone() {
                return this;
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public FieldInfos getFieldInfos() {
        return infos;
    }

    @Override
    public LeafMetaData getMetaData() {
        return new LeafMetaData(Version.LATEST.major, Version.LATEST, order, false);
    }

    @Override
    public int numDocs() {
        return entries;
    }

    @Override
    public int maxDoc() {
        return entries;
    }

    @Override
    public Bits getLiveDocs() {
        return null;
    }

    @Override
    public TermVectorsReader getTermVectorsReader() {
        return null;
    }

    @Override
    public NormsProducer getNormsReader() {
        return null;
    }

    @Override
    public PointsReader getPointsReader() {
        return null;
    }

    @Override
    public KnnVectorsReader getVectorReader() {
        return null;
    }

    @Override
    public CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public CacheHelper getReaderCacheHelper() {
        return null;
    }
}
