package io.cutline.core.access;

import java.util.Locale;

/** What may be done to an index. Each includes those before it. */
public enum Right {
    /** Query it, get its documents, and see its mapping and shards. */
    READ,
    /** Index, update and delete its documents. */
    WRITE,
    /** Create it, delete it, and change its mapping. */
    ADMIN;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
