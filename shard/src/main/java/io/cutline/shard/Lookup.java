package io.cutline.shard;

/** A document's newest state. */
public sealed interface Lookup {
    record Found(Version version, byte[] source) implements Lookup {}

    /** Deleted in the last ten minutes. */
    record Deleted(Version version) implements Lookup {}

    record Missing() implements Lookup {}
}
