package io.cutline.metadata;

import io.cutline.core.wire.Tag;

/** Whether an index takes the writes that are sent to one of its aliases: {@code is_write_index}. */
public enum AliasWrites {
    @Tag(0)
    IF_ALONE,
    @Tag(1)
    ALWAYS,
    @Tag(2)
    NEVER
}
