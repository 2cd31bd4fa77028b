package io.cutline.shard.part;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.Turns;
import io.cutline.shard.column.Coding;
import io.cutline.shard.document.DocumentParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;

/** Compares the values that segments hold with their sources, for a shard that did not note as what it parsed them. */
public final class StoredValues {
    /** Lucene's buffers for the source and a value, the copy that is parsed, and the value as text and as bytes. */
    private static final int MEMORY_PER_SOURCE_BYTE = 8;

    private interface Cells {
        /** Whether the row holds this value, which may be null. Rows must rise. */
        boolean has(int row, Object value) throws IOException;
    }

    private StoredValues() {}

    /** For each field, the sequence number from which every row holds what its source says. It parses every source. */
    public static long[] rightFrom(IndexReader segments, Mapping mapping, Turns turns) throws IOException {
        long[] seqNos = new long[mapping.fields().size()];
        DocumentParser parser = new DocumentParser(mapping);
        for (LeafReaderContext leaf : segments.leaves()) {
            try (Turns.Turn turn = turns.take(0)) {
                compare(leaf.reader(), parser, turn, seqNos);
            }
        }
        return seqNos;
    }

    private static void compare(LeafReader segment, DocumentParser parser, Turns.Turn turn, long[] rightFrom)
            throws IOException {
        List<Cells> columns = new ArrayList<>();
        for (Mapping.Field field : parser.mapping().fields()) {
            columns.add(cells(segment, field));
        }
        NumericDocValues seqNos = DocValues.getNumeric(segment, SegmentLayout.SEQ_NO);
        turn.growTo((long) MEMORY_PER_SOURCE_BYTE * SegmentSources.widest(segment));
        Part.Sources sources = SegmentSources.of(segment);
        for (int row = 0, rows = SegmentLayout.rowsOf(segment); row < rows; row++) {
            Object[] values = parser.parseStored(sources.of(row));
            seqNos.advanceExact(row);
            for (int position = 0; position < values.length; position++) {
                if (!columns.get(position).has(row, values[position])) {
                    rightFrom[position] = Math.max(rightFrom[position], seqNos.longValue() + 1);
                }
            }
        }
    }

    private static Cells cells(LeafReader segment, Mapping.Field field) throws IOException {
        String name = SegmentLayout.nameOf(field.name());
        FieldInfo stored = segment.getFieldInfos().fieldInfo(name);
        if (stored == null) {
            return (_, value) -> value == null;
        } else if (stored.getDocValuesType() != SegmentLayout.kindOf(field.type())) {
            return (_, _) -> false;
        } else if (field.type() == FieldType.TEXT) {
            BinaryDocValues texts = DocValues.getBinary(segment, name);
            return (row, value) -> texts.advanceExact(row) ? isText(texts.binaryValue(), value) : value == null;
        } else if (field.type() == FieldType.KEYWORD) {
            SortedDocValues keywords = DocValues.getSorted(segment, name);
            return (row, value) ->
                    keywords.advanceExact(row) ? isText(keywords.lookupOrd(keywords.ordValue()), value) : value == null;
        }
        NumericDocValues numbers = DocValues.getNumeric(segment, name);
        return (row, value) ->
                numbers.advanceExact(row) ? value != null && numbers.longValue() == Coding.of(value) : value == null;
    }

    private static boolean isText(BytesRef stored, Object value) {
        return stored.utf8ToString().equals(value);
    }
}
