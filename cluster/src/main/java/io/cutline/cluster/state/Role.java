package io.cutline.cluster.state;

import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Rights and limits that users inherit. A role cannot log in, nor belong to another. */
public record Role(Rights rights, Map<Limit.Resource, Long> limits) {
    static final Role EMPTY = new Role(Rights.NONE, Map.of());

    /** A limit of zero is none, and is left out. */
    public Role {
        Map<Limit.Resource, Long> set = new TreeMap<>(limits);
        set.values().removeIf(value -> value == 0);
        limits = Collections.unmodifiableMap(set);
    }
}
