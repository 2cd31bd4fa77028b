package io.cutline.shard.feed;

import io.cutline.core.wire.Since;
import java.util.Optional;

/**
 * A document as one write left it.
 *
 * @param source empty for a delete
 */
@Since(9)
public record Change(String id, long seqNo, long version, Optional<byte[]> source) {
    private static final int FIXED_BYTES = 64;

    /** Roughly what it adds to a page. */
    public int bytes() {
        return FIXED_BYTES + id.length() + source.map(json -> json.length).orElse(0);
    }
}
