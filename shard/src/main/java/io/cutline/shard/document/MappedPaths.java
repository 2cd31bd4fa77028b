package io.cutline.shard.document;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A mapping's fields by where a source holds their values. A path is a dotted name and one more dot. */
final class MappedPaths {
    private final FieldValues[] fields;

    /**
     * The positions of a field and its sub-fields. No path begins another, and those of an object lie together. A tree with a node
     * for each step of each name could take 25 MB.
     */
    private final NavigableMap<String, int[]> positions = new TreeMap<>();

    private final int mostCopies;
    private final int[] own;

    /** By the position of a nested field. Its elements' fields have positions of their own there, and no paths here. */
    private final Map<Integer, MappedPaths> elements = new HashMap<>();

    MappedPaths(List<Mapping.Field> mapped) {
        this(mapped, List.of());
    }

    private MappedPaths(List<Mapping.Field> mapped, List<String> nesting) {
        fields = mapped.stream().map(FieldValues::new).toArray(FieldValues[]::new);
        int most = 1;
        for (int position = 0; position < fields.length; position++) {
            Mapping.Field field = mapped.get(position);
            if (!field.nesting().equals(nesting)) {
                continue;
            }
            if (field.type() == FieldType.NESTED) {
                List<Mapping.Field> inside = mapped.stream()
                        .filter(each -> each.name().startsWith(field.name())
                                && each.nesting().contains(field.name()))
                        .toList();
                elements.put(position, new MappedPaths(inside, field.nestingInside()));
            }
            int[] together = positions.merge(
                    field.path() + '.',
                    new int[] {position},
                    (some, more) -> IntStream.concat(Arrays.stream(some), Arrays.stream(more))
                            .toArray());
            most = Math.max(most, together.length);
        }
        mostCopies = most;
        own = positions.values().stream().flatMapToInt(Arrays::stream).toArray();
    }

    /** The positions of the fields that lie in no further nested field. */
    int[] own() {
        return own;
    }

    int size() {
        return fields.length;
    }

    FieldValues field(int position) {
        return fields[position];
    }

    /** Null unless the field is nested. */
    MappedPaths elementsOf(int position) {
        return elements.isEmpty() ? null : elements.get(position);
    }

    /** Those of the innermost nested field that a path lies in, or else these. */
    MappedPaths around(String path) {
        Map.Entry<String, int[]> value = valueAlong(path);
        MappedPaths inside = value == null || value.getKey().equals(path) ? null : elementsOf(value.getValue()[0]);
        return inside == null ? this : inside.around(path);
    }

    int mostCopies() {
        return mostCopies;
    }

    /** The path of a value that this one is or goes on from, with its fields' positions. Null if there is none. */
    Map.Entry<String, int[]> valueAlong(String path) {
        Map.Entry<String, int[]> value = positions.floorEntry(path);
        return value != null && path.startsWith(value.getKey()) ? value : null;
    }

    boolean hasAnyWithin(String path) {
        String next = positions.ceilingKey(path);
        return next != null && next.startsWith(path);
    }

    /** The positions of the fields at a path, or of all those of the object there. The slash is the character after the dot. */
    IntStream within(String path) {
        return positions.subMap(path, path.substring(0, path.length() - 1) + '/').values().stream()
                .flatMapToInt(Arrays::stream);
    }
}
