package io.cutline.shard.part;

import io.cutline.shard.shape.Cell;
import java.io.IOException;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedDocValues;

/** A segment's columns at one row, as shapes read them. Rows must rise. */
final class SegmentCells {
    private final LeafReader segment;
    private int row;

    SegmentCells(LeafReader segment) {
        this.segment = segment;
    }

    void moveTo(int next) {
        row = next;
    }

    /** Null if there is no such column. */
    Cell open(String name) throws IOException {
        FieldInfo field = segment.getFieldInfos().fieldInfo(name);
        if (field == null) {
            return null;
        }
        return switch (field.getDocValuesType()) {
            case NUMERIC -> {
                NumericDocValues numbers = segment.getNumericDocValues(name);
                yield into -> numbers.advanceExact(row) && into.set(numbers.longValue());
            }
            case BINARY -> {
                BinaryDocValues texts = segment.getBinaryDocValues(name);
                yield into -> texts.advanceExact(row) && into.set(texts.binaryValue());
            }
            case SORTED -> {
                SortedDocValues keywords = segment.getSortedDocValues(name);
                yield into -> keywords.advanceExact(row) && into.set(keywords.lookupOrd(keywords.ordValue()));
            }
            default -> null;
        };
    }
}
