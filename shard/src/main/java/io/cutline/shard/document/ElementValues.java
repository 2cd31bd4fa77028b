package io.cutline.shard.document;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads what the elements of nested fields hold in a stored source. Thread-safe. */
public final class ElementValues {
    private final MappedPaths paths;

    /** @param fields with each nested field that they lie in */
    public ElementValues(List<Mapping.Field> fields) {
        paths = new MappedPaths(fields);
    }

    /** Gives a field's value in each of a source's elements, whichever mapping accepted that. It may be their {@link Table#position}. */
    public static Function<byte[], List<Object>> readerOf(Mapping.Field field) {
        List<String> nesting = field.nesting();
        ElementValues reader = new ElementValues(field.withThoseAround());
        boolean counts = Table.isPosition(field);
        return source -> {
            List<Object> values = new ArrayList<>();
            int elements = reader.read(source, (name, element, value) -> {
                        if (name.equals(field.name())) {
                            values.addAll(Collections.nCopies(element - values.size(), null));
                            values.add(value);
                        }
                    })
                    .count(nesting.getLast());
            values.addAll(Collections.nCopies(elements - values.size(), null));
            return counts
                    ? LongStream.rangeClosed(1, elements)
                            .<Object>mapToObj(Long::valueOf)
                            .toList()
                    : values;
        };
    }

    public interface Visitor {
        /**
         * @param element counts those of one nested field from 0, over the whole source
         * @param value boxed as its column is. That of a nested field is the number of its elements
         */
        void visit(String field, int element, Object value);
    }

    /** Tells each value that an element has and that fits, in the source's order of elements. Gives each nested field's number of elements. */
    public Multiset<String> read(byte[] source, Visitor visitor) {
        Multiset<String> counts = HashMultiset.create();
        Object[] values =
                DocumentParser.read(source, paths, Reading.Purpose.QUERY).values();
        for (int position : paths.own()) {
            visitNested(values[position], paths, position, counts, visitor);
        }
        return counts;
    }

    private static void visitNested(
            Object nested, MappedPaths around, int at, Multiset<String> counts, Visitor visitor) {
        if (nested instanceof Reading.Nested(List<Map<Integer, Object>> elements)) {
            MappedPaths inside = around.elementsOf(at);
            int next = counts.add(around.field(at).name(), elements.size());
            for (Map<Integer, Object> values : elements) {
                int element = next++;
                values.forEach((position, value) -> {
                    visitor.visit(
                            inside.field(position).name(),
                            element,
                            value instanceof Reading.Nested inner
                                    ? (Object) (long) inner.elements().size()
                                    : value);
                    visitNested(value, inside, position, counts, visitor);
                });
            }
        }
    }
}
