package io.cutline.shard.document;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Reads what the elements of nested fields hold in a stored source. Thread-safe. */
public final class ElementValues {
    private final MappedPaths paths;

    /** @param fields with each nested field that they lie in */
    public ElementValues(List<Mapping.Field> fields) {
        paths = new MappedPaths(fields);
    }

    /** Gives a field's value in each of a source's elements, whichever mapping accepted that. It may be their {@link Table#position}. */
    public static Function<byte[], List<Object>> readerOf(Mapping.Field field) {
        List<Mapping.Field> needed = new ArrayList<>();
        List<String> nesting = field.nesting();
        for (int depth = 0; depth < nesting.size(); depth++) {
            needed.add(new Mapping.Field(nesting.get(depth), FieldType.NESTED).within(nesting.subList(0, depth)));
        }
        needed.add(field);
        ElementValues reader = new ElementValues(needed);
        boolean counts = Table.isPosition(field);
        return source -> {
            List<Object> values = new ArrayList<>();
            reader.read(source, (name, value) -> {
                if (name.equals(field.name())) {
                    values.add(counts ? (Object) (values.size() + 1L) : value);
                }
            });
            return values;
        };
    }

    /**
     * Tells the name and the value of each field in each element, in the source's order of elements. A value is boxed as its column is,
     * and null if it is missing or does not fit. That of a nested field is the number of its elements.
     */
    public void read(byte[] source, BiConsumer<String, Object> visitor) {
        visitNested(DocumentParser.read(source, paths, Reading.Purpose.QUERY).values(), paths, visitor);
    }

    private static void visitNested(Object[] values, MappedPaths paths, BiConsumer<String, Object> visitor) {
        for (int position = 0; position < values.length; position++) {
            if (values[position] instanceof Reading.Nested(List<Object[]> elements)) {
                for (Object[] element : elements) {
                    visitElement(element, paths.elementsOf(position), visitor);
                }
            }
        }
    }

    private static void visitElement(Object[] values, MappedPaths paths, BiConsumer<String, Object> visitor) {
        for (int position : paths.own()) {
            visitor.accept(
                    paths.field(position).name(),
                    values[position] instanceof Reading.Nested nested
                            ? (Object) (long) nested.elements().size()
                            : values[position]);
        }
        visitNested(values, paths, visitor);
    }
}
