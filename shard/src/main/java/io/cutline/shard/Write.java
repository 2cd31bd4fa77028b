package io.cutline.shard;

import io.cutline.core.wire.Tag;
import java.util.Optional;

/** One change to one document. Sources are the client's JSON, unparsed. */
public sealed interface Write {
    String id();

    /** Replaces the document, or adds it. */
    @Tag(0)
    record Index(String id, byte[] source, Optional<Expected> expected) implements Write {}

    /** Adds the document, unless one has this id. */
    @Tag(1)
    record Create(String id, byte[] source) implements Write {}

    /** Merges {@code doc} into the document. If there is none, adds {@code upsert} or fails. */
    @Tag(2)
    record Update(String id, byte[] doc, Optional<byte[]> upsert, Optional<Expected> expected) implements Write {}

    @Tag(3)
    record Delete(String id, Optional<Expected> expected) implements Write {}

    /** {@code if_seq_no} and {@code if_primary_term}. */
    record Expected(long seqNo, long term) {}
}
