package io.cutline.shard.part;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.shard.column.Coding;
import io.cutline.shard.document.ElementValues;
import io.cutline.shard.shape.ValueList;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.lucene.util.BytesRef;

/**
 * Makes what a segment stores of a document's elements: for each of their fields a {@link ValueList}, with a value for each element. Nulls
 * at its end are left out, and so is a list of nothing else. A shape takes its slots from these lists, so they cost no further room.
 */
final class ElementLists {
    /** The copy that is parsed, a value as a string and as UTF-8, and its list. */
    private static final long MEMORY_PER_WIDE_BYTE = 6;

    /** With its key and a comma. */
    private static final int LEAST_BYTES_PER_VALUE = 6;

    private final List<Mapping.Field> fields;
    private final MappingHistory history;

    /** Null if no field is nested. */
    private final ElementValues values;

    private static final class Filling {
        final ValueList.Builder list = new ValueList.Builder();
        int size;

        void add(int element, Object value) {
            list.addNulls(element - size);
            size = element + 1;
            if (value instanceof String text) {
                list.addText(new BytesRef(text.getBytes(StandardCharsets.UTF_8)));
            } else {
                list.addNumber(Coding.of(value));
            }
        }
    }

    ElementLists(Mapping mapping, MappingHistory history) {
        this.history = history;
        fields = mapping.fields();
        List<Mapping.Field> nested = fields.stream()
                .filter(field -> field.type() == FieldType.NESTED
                        || (field.has(FieldOption.NESTING) && !field.has(FieldOption.ARRAY)))
                .toList();
        values = nested.isEmpty() ? null : new ElementValues(nested);
    }

    /** About what a document's lists take, and the making of them. */
    long bytesOf(Document document) {
        long elements = 0;
        for (int position = 0; values != null && position < fields.size(); position++) {
            if (fields.get(position).type() == FieldType.NESTED && document.value(position) instanceof Long count) {
                elements += count;
            }
        }
        return elements == 0
                ? 0
                : (SegmentLayout.isWide(document.source().length) ? MEMORY_PER_WIDE_BYTE : 1L)
                                * document.source().length
                        + Math.min(
                                elements * fields.size(),
                                ValueList.mostBytesOfNulls(document.source().length / LEAST_BYTES_PER_VALUE));
    }

    /** Tells each field's name and list. */
    void of(Document document, BiConsumer<String, BytesRef> visitor) {
        if (values != null) {
            Map<String, Filling> lists = new LinkedHashMap<>();
            history.zonesAt(document.seqNo())
                    .call(() -> {
                        values.read(
                                BytesRef.deepCopyOf(document.source()).bytes,
                                (name, element, value) -> lists.computeIfAbsent(name, _ -> new Filling())
                                        .add(element, value));
                        return lists;
                    })
                    .forEach((name, filled) -> visitor.accept(name, filled.list.get()));
        }
    }
}
