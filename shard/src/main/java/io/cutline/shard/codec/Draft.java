package io.cutline.shard.codec;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.TermVectorsReader;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;
import org.apache.lucene.search.Sort;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.Version;

/**
 * A segment on the heap, for Lucene to write as it would a merged one. It takes the fields that a writer would, in less time,
 * since it keeps only plain arrays (journal/quicker-loading.md). For one thread.
 */
public final class Draft extends CodecReader {
    private static final int BYTES_PER_VALUE = 24;
    private static final int BYTES_PER_KEYWORD = 64;

    private final Analyzer analyzer;
    private final Sort order;
    private final Map<String, DraftField> fields = new LinkedHashMap<>();
    private int entries;
    private long bytes;

    /** Null until all have been added. */
    private FieldInfos infos;

    private static final class DraftField {
        final DraftColumn values = new DraftColumn();
        DocValuesType kind = DocValuesType.NONE;

        /** Null unless it is inverted. */
        DraftColumn words;
    }

    /** @param order in which the entries come */
    public Draft(Analyzer analyzer, Sort order) {
        this.analyzer = analyzer;
        this.order = order;
    }

    /** Each field is a doc value, or else words, without norms or frequencies. */
    public void add(List<IndexableField> entry) throws IOException {
        for (IndexableField given : entry) {
            DraftField field = fields.computeIfAbsent(given.name(), _ -> new DraftField());
            DocValuesType kind = given.fieldType().docValuesType();
            switch (kind) {
                case NUMERIC ->
                    field.values.addNumber(entries, given.numericValue().longValue());
                case BINARY -> field.values.addText(entries, given.binaryValue());
                case SORTED -> addKeyword(given.binaryValue(), field.values);
                case NONE -> addWords(given, field);
                case SORTED_NUMERIC, SORTED_SET -> throw new IllegalArgumentException(kind.name());
            }
            bytes += BYTES_PER_VALUE + (given.binaryValue() == null ? 0 : given.binaryValue().length);
            field.kind = kind == DocValuesType.NONE ? field.kind : kind;
        }
        entries++;
    }

    private void addWords(IndexableField text, DraftField field) throws IOException {
        field.words = field.words == null ? new DraftColumn() : field.words;
        try (TokenStream words = text.tokenStream(analyzer, null)) {
            TermToBytesRefAttribute word = words.getAttribute(TermToBytesRefAttribute.class);
            words.reset();
            while (words.incrementToken()) {
                addKeyword(word.getBytesRef(), field.words);
                bytes += BYTES_PER_VALUE;
            }
            words.end();
        }
    }

    private void addKeyword(BytesRef keyword, DraftColumn column) {
        bytes += column.addKeyword(entries, keyword) ? BYTES_PER_KEYWORD + keyword.length : 0;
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
            boolean inverted = field.words != null;
            all.add(new FieldInfo(
                    name,
                    all.size(),
                    false,
                    inverted,
                    false,
                    inverted ? IndexOptions.DOCS : IndexOptions.NONE,
                    field.kind,
                    DocValuesSkipIndexType.NONE,
                    -1,
                    new HashMap<>(),
                    0,
                    0,
                    0,
                    0,
                    VectorEncoding.FLOAT32,
                    VectorSimilarityFunction.EUCLIDEAN,
                    false,
                    false));
        });
        infos = new FieldInfos(all.toArray(FieldInfo[]::new));
        return this;
    }

    @Override
    public DocValuesProducer getDocValuesReader() {
        return new EmptyDocValuesProducer() {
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
        };
    }

    @Override
    public FieldsProducer getPostingsReader() {
        List<String> names = fields.keySet().stream()
                .filter(name -> fields.get(name).words != null)
                .sorted()
                .toList();
        return new FieldsProducer() {
            @Override
            public Iterator<String> iterator() {
                return names.iterator();
            }

            @Override
            public Terms terms(String name) {
                return names.contains(name) ? new DraftTerms(fields.get(name).words) : null;
            }

            @Override
            public int size() {
                return names.size();
            }

            @Override
            public void checkIntegrity() {}

            @Override
            public void close() {}
        };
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
