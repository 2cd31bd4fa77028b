package io.cutline.shard.part;

import io.cutline.shard.codec.IdFinder;
import io.cutline.shard.codec.UnwrittenFields;
import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.ShapeCutter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.EmptyDocValuesProducer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.FilterBinaryDocValues;
import org.apache.lucene.index.FilterNumericDocValues;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;

/** Shows a merge a segment of the {@link OlderLayout} as if it had today's, so that the merge writes it so. */
public final class Conversion extends NeededEntries {
    /** Of the texts that are read side by side. Any further field keeps its values in the shapes too. */
    private static final long MOST_BUFFER_BYTES = 32 << 20;

    private final FieldInfos fields;

    public Conversion(CodecReader older, FixedBitSet needed) throws IOException {
        super(older, needed);
        List<FieldInfo> all = new ArrayList<>();
        int unused = 0;
        for (FieldInfo field : older.getFieldInfos()) {
            unused = Math.max(unused, field.number + 1);
            if (!field.name.equals(OlderLayout.ID) && !field.name.equals(OlderLayout.SOURCE)) {
                all.add(field);
            }
        }
        all.add(column(SegmentLayout.ID, unused, DocValuesType.BINARY));
        all.add(column(SegmentLayout.SHAPE, unused + 1, DocValuesType.BINARY));
        if (SegmentLayout.isWide(SegmentSources.widest(older))) {
            all.add(column(SegmentLayout.WIDE_LENGTH, unused + 2, DocValuesType.NUMERIC));
        }
        fields = new FieldInfos(all.toArray(FieldInfo[]::new));
    }

    private static FieldInfo column(String name, int number, DocValuesType kind) {
        return UnwrittenFields.info(name, number, kind, false);
    }

    /**
     * Reads back what the merge wrote, and compares each id, sequence number and source with the original.
     *
     * @param betweenEntries may let other work go first
     */
    public boolean isFaithful(CodecReader written, IORunnable betweenEntries) throws IOException {
        Entries before = new Entries(in);
        Entries after = new Entries(written);
        for (int entry = 0, copy = 0; entry < maxDoc(); entry++) {
            if (isNeeded(entry) && !before.equal(entry, after, copy++)) {
                return false;
            }
            betweenEntries.run();
        }
        return true;
    }

    private record Entries(int rows, IdFinder ids, NumericDocValues seqNos, Part.Sources sources) {
        Entries(CodecReader segment) throws IOException {
            this(
                    SegmentLayout.rowsOf(segment),
                    SegmentLayout.idsOf(segment),
                    DocValues.getNumeric(segment, SegmentLayout.SEQ_NO),
                    SegmentSources.of(segment));
        }

        boolean equal(int entry, Entries others, int other) throws IOException {
            return ids.idOf(entry).bytesEquals(others.ids.idOf(other))
                    && seqNos.advanceExact(entry)
                    && others.seqNos.advanceExact(other)
                    && seqNos.longValue() == others.seqNos.longValue()
                    && (entry < rows) == (other < others.rows)
                    && (entry >= rows || Arrays.equals(sources.of(entry), others.sources.of(other)));
        }
    }

    @Override
    public FieldInfos getFieldInfos() {
        return fields;
    }

    @Override
    public DocValuesProducer getDocValuesReader() {
        return new EmptyDocValuesProducer() {
            @Override
            public NumericDocValues getNumeric(FieldInfo field) throws IOException {
                return field.name.equals(SegmentLayout.WIDE_LENGTH)
                        ? wideLengths()
                        : in.getNumericDocValues(field.name);
            }

            @Override
            public SortedDocValues getSorted(FieldInfo field) throws IOException {
                return in.getSortedDocValues(field.name);
            }

            @Override
            public BinaryDocValues getBinary(FieldInfo field) throws IOException {
                return switch (field.name) {
                    case SegmentLayout.ID -> ids();
                    case SegmentLayout.SHAPE -> new Shapes();
                    default -> in.getBinaryDocValues(field.name);
                };
            }

            // Every block is checked as it is read.
            @Override
            public void checkIntegrity() {}
        };
    }

    private BinaryDocValues ids() throws IOException {
        IdFinder ids = SegmentLayout.idsOf(in);
        return new FilterBinaryDocValues(in.getBinaryDocValues(OlderLayout.ID)) {
            @Override
            public BytesRef binaryValue() throws IOException {
                return ids.idOf(docID());
            }
        };
    }

    /** A merge only ever asks for the next. */
    private NumericDocValues wideLengths() throws IOException {
        BinaryDocValues sources = in.getBinaryDocValues(OlderLayout.SOURCE);
        return new FilterNumericDocValues(DocValues.emptyNumeric()) {
            @Override
            public int nextDoc() throws IOException {
                int row = sources.nextDoc();
                while (row != NO_MORE_DOCS && !SegmentLayout.isWide(sources.binaryValue().length)) {
                    row = sources.nextDoc();
                }
                return row;
            }

            @Override
            public int docID() {
                return sources.docID();
            }

            @Override
            public long longValue() throws IOException {
                return sources.binaryValue().length;
            }
        };
    }

    private final class Shapes extends FilterBinaryDocValues {
        private final SegmentCells cells = new SegmentCells(getDelegate());
        private final Map<String, Cell> opened = new HashMap<>();
        private final ShapeCutter cutter = new ShapeCutter(this::cell);
        private long bufferBytes;

        Shapes() throws IOException {
            super(DocValues.getBinary(getDelegate(), OlderLayout.SOURCE));
        }

        private Cell cell(String name) throws IOException {
            if (fields.fieldInfo(name) != null && !opened.containsKey(name)) {
                int bytes = OlderLayout.bufferBytes(getDelegate(), name);
                boolean fits = bufferBytes + bytes <= MOST_BUFFER_BYTES;
                bufferBytes += fits ? bytes : 0;
                opened.put(name, fits ? cells.open(name) : null);
            }
            return opened.get(name);
        }

        @Override
        public BytesRef binaryValue() throws IOException {
            cells.moveTo(docID());
            return cutter.cut(super.binaryValue());
        }
    }

    /** Without the ids. */
    @Override
    public FieldsProducer getPostingsReader() {
        FieldsProducer all = in.getPostingsReader();
        List<String> names = StreamSupport.stream(all.spliterator(), false)
                .filter(field -> !field.equals(OlderLayout.ID))
                .toList();
        return UnwrittenFields.postings(names, all::terms);
    }
}
