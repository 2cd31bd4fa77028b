package io.cutline.shard;

import java.util.Optional;

/** One change to one document. Sources are the client's JSON, unparsed. */
public sealed interface Write {
    String id();

    /** Replaces the document, or adds it. */
    record Index(String id, byte[] source, Optional<Expected> expected) implements Write {}

    /** Adds the document, unless one has this id. */
    record Create(String id, byte[] source) implements Write {}

    /** Merges {@code doc} into the document. If there is none, adds {@code upsert} or fails. */
    record Update(String id, byte[] doc, Optional<byte[]> upsert, Optional<Expected> expected) implements Write {}

    record Delete(String id, Optional<Expected> expected) implements Write {}

    /** {@code if_seq_no} and {@code if_primary_term}. */
    record Expected(long seqNo, long term) {}
}
