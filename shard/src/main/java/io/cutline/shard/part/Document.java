package io.cutline.shard.part;

import io.cutline.shard.Version;

/**
 * One version of a document, before it is flushed.
 *
 * @param values by position in the mapping that it was written under, which may be shorter than today's
 */
public record Document(String id, Version version, byte[] source, Object[] values) {
    Object value(int position) {
        return position >= 0 && position < values.length ? values[position] : null;
    }
}
