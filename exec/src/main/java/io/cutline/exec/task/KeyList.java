package io.cutline.exec.task;

import io.cutline.core.wire.Tag;
import io.cutline.exec.keys.KeyField;

/** The key column of one of a fragment's tables. It travels beside the fragment, so that a relay need not decode that. */
public sealed interface KeyList {
    int table();

    int count();

    Packed keys();

    /** @param keys a {@link KeyNumbers} */
    @Tag(0)
    record Numbered(int table, KeyField field, int count, Packed keys) implements KeyList {}

    /** @param keys a {@link Vector} */
    @Tag(1)
    record Spelled(int table, int count, Packed keys) implements KeyList {}
}
