package io.cutline.shard.part;

import io.cutline.shard.Version;

/** The last thing that happened to an id within one part. */
public sealed interface Newest {
    Version version();

    record Row(Version version, Part part, int row) implements Newest {}

    record Tombstone(Version version, String id, long deletedAtMillis) implements Newest {}
}
