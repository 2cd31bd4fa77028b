package io.cutline.shard.document;

import io.cutline.core.data.Mapping;
import java.util.Arrays;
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

    MappedPaths(List<Mapping.Field> mapped) {
        fields = mapped.stream().map(FieldValues::new).toArray(FieldValues[]::new);
        int most = 1;
        for (int position = 0; position < fields.length; position++) {
            int[] together = positions.merge(
                    mapped.get(position).path() + '.',
                    new int[] {position},
                    (some, more) -> IntStream.concat(Arrays.stream(some), Arrays.stream(more))
                            .toArray());
            most = Math.max(most, together.length);
        }
        mostCopies = most;
    }

    int size() {
        return fields.length;
    }

    FieldValues field(int position) {
        return fields[position];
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
