package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.shard.Version;
import io.cutline.shard.column.Coding;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;

/**
 * How documents and tombstones lie in Lucene. Everything is a doc value, the source too, so that reading one document
 * decompresses no others. Only ids and the words of text are inverted.
 */
public final class SegmentLayout {
    static final String ID = Column.ID.name();
    static final String SEQ_NO = Column.SEQ_NO.name();
    static final String TERM = "_primary_term";
    static final String VERSION = "_version";
    static final String SOURCE = Column.SOURCE.name();
    static final String DELETED_AT = "_deleted_at";

    /** Marks a row whose values are only in its source. Merges carry it with the row. */
    static final String SOURCE_ONLY = "_source_only";

    /** Rows, which lack a time of deletion, come first and in sequence order. Tombstones follow, oldest first. */
    public static final Sort ORDER = new Sort(
            new SortField(DELETED_AT, SortField.Type.LONG, false, Long.MIN_VALUE),
            new SortField(SEQ_NO, SortField.Type.LONG));

    /** In place of a position in the mapping. */
    private static final int ID_POSITION = -1;

    /** If no word of a text comes twice. */
    private static final int BUFFERED_PER_BYTE_OF_TEXT = 12;

    private static final long BUFFERED_PER_FIELD = 16 << 10;

    private final Mapping mapping;
    private final List<String> names;

    /** By position. Earlier rows may hold another field's value there, and would never be read by it. */
    private final long[] storedFrom;

    SegmentLayout(Mapping mapping, MappingHistory history) {
        storedFrom = mapping.fields().stream()
                .mapToLong(field -> history.firstSeqNo(field.column()).orElse(Long.MAX_VALUE))
                .toArray();
        this.mapping = mapping;
        this.names =
                mapping.fields().stream().map(field -> nameOf(field.name())).toList();
    }

    /** A column's name in Lucene. The prefix keeps a user's fields apart from ours. */
    static String nameOf(String column) {
        return column.equals(ID) || column.equals(SOURCE) ? column : "f." + column;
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
        return document.sizeInBytes() + Math.min(BUFFERED_PER_BYTE_OF_TEXT * textBytes, wordBytes + textBytes);
    }

    List<IndexableField> sourceOnly(Document document, Crowding crowding) {
        List<IndexableField> fields = idAndSource(document, crowding);
        fields.add(new NumericDocValuesField(SOURCE_ONLY, 1));
        return fields;
    }

    List<IndexableField> fields(Document document, Crowding crowding) {
        long seqNo = document.seqNo();
        List<IndexableField> fields = idAndSource(document, crowding);
        for (int position = 0; position < names.size(); position++) {
            String name = names.get(position);
            if (seqNo < storedFrom[position]) {
                continue;
            }
            if (!document.isText(position)) {
                Object value = document.value(position);
                if (value != null) {
                    fields.add(new NumericDocValuesField(name, Coding.of(value)));
                }
            } else if (mapping.fields().get(position).type().isFullText()) {
                fields.add(new WordsField(name, document.utf8(position), position, crowding));
                fields.add(new BinaryDocValuesField(name, document.utf8(position)));
            } else {
                BytesRef keyword = document.utf8(position);
                crowding.add(position, keyword);
                fields.add(new SortedDocValuesField(name, keyword));
            }
        }
        return fields;
    }

    List<IndexableField> fields(Newest.Tombstone tombstone, Crowding crowding) {
        List<IndexableField> fields = identity(new BytesRef(tombstone.id()), tombstone.version(), crowding);
        // Lucene wants a field to have the same structures in every document that has it.
        fields.add(new BinaryDocValuesField(ID, new BytesRef()));
        fields.add(new NumericDocValuesField(DELETED_AT, tombstone.deletedAtMillis()));
        return fields;
    }

    private List<IndexableField> idAndSource(Document document, Crowding crowding) {
        List<IndexableField> fields = identity(document.idBytes(), document.version(), crowding);
        fields.add(new BinaryDocValuesField(ID, document.idBytes()));
        fields.add(new BinaryDocValuesField(SOURCE, document.source()));
        return fields;
    }

    private List<IndexableField> identity(BytesRef id, Version version, Crowding crowding) {
        crowding.add(ID_POSITION, id);
        List<IndexableField> fields = new ArrayList<>(8 + names.size());
        fields.add(new StringField(ID, id, Field.Store.NO));
        fields.add(new NumericDocValuesField(SEQ_NO, version.seqNo()));
        fields.add(new NumericDocValuesField(TERM, version.term()));
        fields.add(new NumericDocValuesField(VERSION, version.number()));
        return fields;
    }
}
