package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.shard.Version;
import io.cutline.shard.codec.ColumnsReader;
import io.cutline.shard.codec.IdFinder;
import io.cutline.shard.codec.SegmentCodec;
import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.Shape;
import io.cutline.shard.shape.ShapeCutter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;

/**
 * How documents and tombstones lie in Lucene. Everything is a doc value, and a source is kept as its {@link Shape}. Only the words of
 * text are inverted. An instance is for one thread.
 */
public final class SegmentLayout {
    static final String ID = SegmentCodec.IDS;
    static final String SEQ_NO = Column.SEQ_NO.name();
    static final String TERM = "_primary_term";
    static final String VERSION = "_version";
    static final String SHAPE = SegmentCodec.SHAPES;
    static final String DELETED_AT = "_deleted_at";

    /** The length of a source, only if it {@link #isWide}. */
    static final String WIDE_LENGTH = "_wide_length";

    /** Marks a row whose values are only in its source. Merges carry it with the row. */
    static final String SOURCE_ONLY = "_source_only";

    /** Rows, which lack a time of deletion, come first and in sequence order. Tombstones follow, oldest first. */
    public static final Sort ORDER = new Sort(
            new SortField(DELETED_AT, SortField.Type.LONG, false, Long.MIN_VALUE),
            new SortField(SEQ_NO, SortField.Type.LONG));

    private static final int MOST_NARROW_BYTES = 32 << 10;

    /** If no word of a text comes twice. */
    private static final int BUFFERED_PER_BYTE_OF_TEXT = 12;

    private static final long BUFFERED_PER_FIELD = 16 << 10;

    private final Mapping mapping;
    private final List<String> names;

    /** By position. Earlier rows may hold another field's value there, and would never be read by it. */
    private final long[] storedFrom;

    /** By Lucene's name. A shape has slots only for what was put in these, and so handed to Lucene. */
    private final Map<String, StoredCell> cells = new HashMap<>();

    private final List<StoredCell> cellsByPosition;
    private final ElementLists elementLists;

    /** As {@link #storedFrom}, by the name of a field of elements. */
    private final Map<String, Long> listedFrom = new HashMap<>();

    private final Map<Integer, WordsField.Splitter> splitters = new HashMap<>();
    private final ShapeCutter cutter = new ShapeCutter(cells::get);

    /** Counts the rows that have been laid out. */
    private long row;

    private final class StoredCell implements Cell {
        private final String name;
        private long storedFor = -1;
        private long code;
        private BytesRef text;

        StoredCell(String name) {
            this.name = name;
        }

        IndexableField number(long value) {
            storedFor = row;
            code = value;
            text = null;
            return new NumericDocValuesField(name, value);
        }

        IndexableField keyword(BytesRef value) {
            return new SortedDocValuesField(name, note(value));
        }

        IndexableField bytes(BytesRef value) {
            return new BinaryDocValuesField(name, note(value));
        }

        private BytesRef note(BytesRef value) {
            storedFor = row;
            text = value;
            return value;
        }

        @Override
        public boolean read(Value into) {
            return storedFor == row && (text == null ? into.set(code) : into.set(text));
        }
    }

    SegmentLayout(Mapping mapping, MappingHistory history) {
        storedFrom = mapping.fields().stream()
                .mapToLong(field -> history.firstSeqNo(field.column()).orElse(Long.MAX_VALUE))
                .toArray();
        this.mapping = mapping;
        this.names =
                mapping.fields().stream().map(field -> nameOf(field.name())).toList();
        cellsByPosition = names.stream().map(this::cell).toList();
        elementLists = new ElementLists(mapping, history);
        for (int position = 0; position < storedFrom.length; position++) {
            Mapping.Field field = mapping.fields().get(position);
            if (field.has(FieldOption.NESTING)) {
                cell(Shape.LIST + field.name());
                listedFrom.put(field.name(), storedFrom[position]);
            }
        }
    }

    /** A column must be named here before the first row is laid out, for shapes to use it. */
    private StoredCell cell(String name) {
        return cells.computeIfAbsent(name, StoredCell::new);
    }

    /** A column's name in Lucene. The prefix keeps a user's fields apart from ours. */
    static String nameOf(String column) {
        return Shape.FIELD + column;
    }

    static boolean isWide(int sourceBytes) {
        return sourceBytes > MOST_NARROW_BYTES;
    }

    /** Its other entries are tombstones. */
    static int rowsOf(LeafReader segment) throws IOException {
        return Math.min(
                segment.maxDoc(), DocValues.getNumeric(segment, DELETED_AT).nextDoc());
    }

    static IdFinder idsOf(CodecReader segment) throws IOException {
        return segment.getDocValuesReader() instanceof ColumnsReader columns
                ? columns.idFinder()
                : new OlderLayout.Ids(segment);
    }

    static DocValuesType kindOf(FieldType type) {
        if (type.sqlType() != Type.TEXT) {
            return DocValuesType.NUMERIC;
        }
        return type.isFullText() ? DocValuesType.BINARY : DocValuesType.SORTED;
    }

    /** At worst, about what Lucene takes for a segment's fields, however few its documents are. */
    long bytesOfWriters() {
        return BUFFERED_PER_FIELD * names.size();
    }

    /** At worst, about what Lucene keeps of a document until it has written the segment. */
    long bufferedBytes(Document document, long wordBytes) {
        long textBytes = 0;
        for (int position = 0; position < names.size(); position++) {
            if (mapping.fields().get(position).type().isFullText()) {
                textBytes += document.sizeOfCell(Document.cellOf(position));
            }
        }
        // A source is cut into one buffer, and spelled back into another.
        int sourceBytes = document.source().length;
        long cutBytes = isWide(sourceBytes) ? 2L * sourceBytes : 0;
        return document.sizeInBytes()
                + cutBytes
                + elementLists.bytesOf(document)
                + Math.min(BUFFERED_PER_BYTE_OF_TEXT * textBytes, wordBytes + textBytes);
    }

    List<IndexableField> sourceOnly(Document document) {
        List<IndexableField> fields = identity(document.idBytes(), document.version());
        fields.add(new NumericDocValuesField(SOURCE_ONLY, 1));
        return withShape(document.source(), fields);
    }

    List<IndexableField> fields(Document document, Crowding crowding) {
        long seqNo = document.seqNo();
        List<IndexableField> fields = identity(document.idBytes(), document.version());
        for (int position = 0; position < names.size(); position++) {
            StoredCell cell = cellsByPosition.get(position);
            if (seqNo < storedFrom[position] || !document.hasValue(position)) {
                continue;
            }
            if (!document.isText(position)) {
                fields.add(cell.number(document.code(position)));
            } else if (mapping.fields().get(position).type().isFullText()) {
                fields.add(splitters
                        .computeIfAbsent(position, WordsField.Splitter::new)
                        .fieldOf(cell.name, document.utf8(position), crowding));
                fields.add(cell.bytes(document.utf8(position)));
            } else {
                BytesRef keyword = document.utf8(position);
                crowding.add(position, keyword);
                fields.add(cell.keyword(keyword));
            }
        }
        elementLists.of(document, (name, list) -> {
            if (seqNo >= listedFrom.get(name)) {
                fields.add(cell(Shape.LIST + name).bytes(list));
            }
        });
        return withShape(document.source(), fields);
    }

    List<IndexableField> fields(Newest.Tombstone tombstone) {
        List<IndexableField> fields = identity(new BytesRef(tombstone.id()), tombstone.version());
        fields.add(new NumericDocValuesField(DELETED_AT, tombstone.deletedAtMillis()));
        return fields;
    }

    /** Comes after all the row's cells, and ends the row. */
    private List<IndexableField> withShape(BytesRef source, List<IndexableField> fields) {
        try {
            fields.add(new BinaryDocValuesField(SHAPE, cutter.cut(source)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (isWide(source.length)) {
            fields.add(new NumericDocValuesField(WIDE_LENGTH, source.length));
        }
        row++;
        return fields;
    }

    private List<IndexableField> identity(BytesRef id, Version version) {
        List<IndexableField> fields = new ArrayList<>(8 + names.size());
        fields.add(new BinaryDocValuesField(ID, id));
        fields.add(new NumericDocValuesField(SEQ_NO, version.seqNo()));
        fields.add(new NumericDocValuesField(TERM, version.term()));
        fields.add(new NumericDocValuesField(VERSION, version.number()));
        return fields;
    }
}
