package io.cutline.shard.part;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.shape.Cell;
import io.cutline.shard.shape.Shape;
import io.cutline.shard.shape.ValueList;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;

/** Counts the rows of a segment's largest nested table, from what it stores. Documents that are older than a field are passed over. */
public final class ElementCount {
    private ElementCount() {}

    public static List<Mapping.Field> nestedIn(Mapping mapping) {
        return mapping.fields().stream()
                .filter(field -> field.type() == FieldType.NESTED)
                .toList();
    }

    public static long of(LeafReader segment, Mapping mapping) throws IOException {
        long most = 0;
        for (Mapping.Field field : nestedIn(mapping)) {
            long count = field.has(FieldOption.NESTING)
                    ? sum(segment.getBinaryDocValues(Shape.LIST + field.name()))
                    : sum(segment.getNumericDocValues(SegmentLayout.nameOf(field.name())));
            most = Math.max(most, count);
        }
        return most;
    }

    private static long sum(NumericDocValues counts) throws IOException {
        long sum = 0;
        while (counts != null && counts.nextDoc() != NO_MORE_DOCS) {
            sum += counts.longValue();
        }
        return sum;
    }

    private static long sum(BinaryDocValues lists) throws IOException {
        long sum = 0;
        Cell.Value count = new Cell.Value();
        while (lists != null && lists.nextDoc() != NO_MORE_DOCS) {
            for (ValueList list = new ValueList(lists.binaryValue()); list.nextValue(count); ) {
                sum += count.code();
            }
        }
        return sum;
    }
}
