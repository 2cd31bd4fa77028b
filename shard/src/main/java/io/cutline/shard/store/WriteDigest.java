package io.cutline.shard.store;

import io.cutline.shard.Version;
import io.cutline.shard.document.Cells;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BytesRef;

/**
 * A running hash of a shard's writes: their ids, versions, sources and values. Commits store it and replicas compare it, so it is part of the
 * format, and another way to compute it needs a wire level. Not thread-safe.
 */
final class WriteDigest {
    /** Entries of earlier levels are left out, since some replicas applied them without it. */
    static final int FIRST_WIRE_LEVEL = 10;

    private final CRC32C bytes = new CRC32C();
    private long value;

    WriteDigest(long before) {
        value = before;
    }

    long value() {
        return value;
    }

    void addTombstone(BytesRef id, Version version) {
        begin(id, version);
        value = then(value, -bytes.getValue() - 1);
    }

    void addRow(BytesRef id, Version version, Cells cells) {
        begin(id, version);
        bytes.update(cells.source());
        for (int position = 0; position < cells.size(); position++) {
            if (cells.kind(position) == Cells.TEXT) {
                BytesRef text = cells.text(position);
                bytes.update(text.bytes, text.offset, text.length);
                value = then(value + position, text.length);
            } else if (cells.kind(position) != Cells.NONE) {
                value = then(value + position, cells.code(position));
            }
        }
        value = then(value, bytes.getValue());
    }

    private void begin(BytesRef id, Version version) {
        bytes.reset();
        bytes.update(id.bytes, id.offset, id.length);
        value = then(then(value, version.seqNo()), version.number());
    }

    /** For a given {@code next} it keeps different hashes apart, so a difference lasts. */
    static long then(long hash, long next) {
        return Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 29) + next;
    }
}
