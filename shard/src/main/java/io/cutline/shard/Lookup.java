package io.cutline.shard;

import io.cutline.core.wire.Tag;

/** A document's newest state. */
public sealed interface Lookup {
    @Tag(0)
    record Found(Version version, byte[] source) implements Lookup {}

    /** Deleted in the last ten minutes. */
    @Tag(1)
    record Deleted(Version version) implements Lookup {}

    @Tag(2)
    record Missing() implements Lookup {}
}
