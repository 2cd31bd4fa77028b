package io.cutline.core.access;

import io.cutline.core.wire.Tag;
import java.util.Locale;

/** What may be done to an index. Each includes those before it. */
public enum Right {
    /** See its size and the state of its shards, and nothing that it holds. */
    @Tag(3)
    MONITOR,
    /** Query it, get its documents, and see its mapping and shards. */
    @Tag(0)
    READ,
    /** Index, update and delete its documents. */
    @Tag(1)
    WRITE,
    /** Create it, delete it, and change its mapping. */
    @Tag(2)
    ADMIN;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
