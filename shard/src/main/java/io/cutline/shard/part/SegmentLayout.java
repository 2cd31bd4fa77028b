package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.shard.Version;
import io.cutline.shard.codec.ColumnsReader;
import io.cutline.shard.codec.EntrySink;
import io.cutline.shard.codec.IdFinder;
import io.cutline.shard.codec.SegmentCodec;
import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.Shape;
import io.cutline.shard.shape.ShapeCutter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesType;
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

    private final List<String> names;

    /** By position. Earlier rows may hold another field's value there, and would never be read by it. */
    private final long[] storedFrom;

    /** By Lucene's name. A shape has slots only for what was put in these, and so handed to Lucene. */
    private final Map<String, StoredCell> cells = new HashMap<>();

    private final StoredCell[] cellsByPosition;
    private final boolean[] isFullText;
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

        void addNumber(long value, EntrySink into) {
            storedFor = row;
            code = value;
            text = null;
            into.addNumber(name, value);
        }

        void addKeyword(BytesRef value, EntrySink into) {
            into.addKeyword(name, note(value));
        }

        void addBytes(BytesRef value, EntrySink into) {
            into.addBytes(name, note(value));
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
        this.names =
                mapping.fields().stream().map(field -> nameOf(field.name())).toList();
        cellsByPosition = names.stream().map(this::cell).toArray(StoredCell[]::new);
        isFullText = new boolean[names.size()];
        elementLists = new ElementLists(mapping, history);
        for (int position = 0; position < storedFrom.length; position++) {
            Mapping.Field field = mapping.fields().get(position);
            isFullText[position] = field.type().isFullText();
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
            if (isFullText[position]) {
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

    void addSourceOnly(Document document, EntrySink into) throws IOException {
        addIdentity(document.idBytes(), document.version(), into);
        into.addNumber(SOURCE_ONLY, 1);
        endWithShape(document.source(), into);
    }

    void add(Document document, Crowding crowding, EntrySink into) throws IOException {
        long seqNo = document.seqNo();
        addIdentity(document.idBytes(), document.version(), into);
        for (int position = 0; position < names.size(); position++) {
            StoredCell cell = cellsByPosition[position];
            if (seqNo < storedFrom[position] || !document.hasValue(position)) {
                continue;
            }
            if (!document.isText(position)) {
                cell.addNumber(document.code(position), into);
            } else if (isFullText[position]) {
                BytesRef text = document.utf8(position);
                into.addWords(splitters
                        .computeIfAbsent(position, WordsField.Splitter::new)
                        .fieldOf(cell.name, text, crowding));
                cell.addBytes(text, into);
            } else {
                BytesRef keyword = document.utf8(position);
                crowding.add(position, keyword);
                cell.addKeyword(keyword, into);
            }
        }
        if (!listedFrom.isEmpty()) {
            elementLists.of(document, (name, list) -> {
                if (seqNo >= listedFrom.get(name)) {
                    cell(Shape.LIST + name).addBytes(list, into);
                }
            });
        }
        endWithShape(document.source(), into);
    }

    /** @param tombstone its one value is the time of deletion */
    void addTombstone(Document tombstone, EntrySink into) throws IOException {
        addIdentity(tombstone.idBytes(), tombstone.version(), into);
        into.addNumber(DELETED_AT, tombstone.code(0));
        into.endEntry();
    }

    /** Comes after all the row's cells. */
    private void endWithShape(BytesRef source, EntrySink into) throws IOException {
        into.addBytes(SHAPE, cutter.cut(source));
        if (isWide(source.length)) {
            into.addNumber(WIDE_LENGTH, source.length);
        }
        row++;
        into.endEntry();
    }

    private static void addIdentity(BytesRef id, Version version, EntrySink into) {
        into.addBytes(ID, id);
        into.addNumber(SEQ_NO, version.seqNo());
        into.addNumber(TERM, version.term());
        into.addNumber(VERSION, version.number());
    }
}
