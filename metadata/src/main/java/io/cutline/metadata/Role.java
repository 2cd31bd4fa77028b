package io.cutline.metadata;

import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import io.cutline.core.wire.Added;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rights and limits that users inherit. A role cannot log in, nor belong to another.
 *
 * @param suspended by a loss of metadata, which may have undone changes to this role. Its limits then hold, and its rights do not
 */
public record Role(
        Rights rights,
        Map<Limit.Resource, Long> limits,
        @Added(tag = 3) boolean suspended) {
    static final Role EMPTY = new Role(Rights.NONE, Map.of());

    /** A limit of zero is none, and is left out. */
    public Role {
        Map<Limit.Resource, Long> set = new TreeMap<>(limits);
        set.values().removeIf(value -> value == 0);
        limits = Collections.unmodifiableMap(set);
    }

    public Role(Rights rights, Map<Limit.Resource, Long> limits) {
        this(rights, limits, false);
    }

    Role withSuspended(boolean now) {
        return new Role(rights, limits, now);
    }
}
