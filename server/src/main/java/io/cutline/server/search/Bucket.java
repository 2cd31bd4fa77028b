package io.cutline.server.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The documents that have one key, within those of the bucket above. */
final class Bucket {
    final Object key;
    final long count;

    /** The figures of its level's metrics, in turn. None if it has no documents. */
    List<Object> figures;

    private final Map<String, Group> groups = new HashMap<>(0);

    /** What one of the aggregations below it gave. */
    static final class Group {
        List<Bucket> buckets = new ArrayList<>();

        /** What the counts of all its buckets add up to, even of those that are not shown. */
        long total;
    }

    Bucket(Object key, long count, List<Object> figures) {
        this.key = key;
        this.count = count;
        this.figures = figures;
    }

    Group group(String aggregation) {
        return groups.computeIfAbsent(aggregation, _ -> new Group());
    }
}
