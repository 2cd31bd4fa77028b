package io.cutline.shard.codec;

import java.io.IOException;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;

/** Goes between a segment's ids and its entries, which are its rows and then its tombstones. For one thread. */
public interface IdFinder {
    int NONE = -1;

    /** The last entry with this id, or {@link #NONE}. */
    int last(BytesRef id) throws IOException;

    /** The same id's entry before the one that was just found, or {@link #NONE}. */
    int previous() throws IOException;

    /** Entries must rise. Any call may overwrite it. */
    BytesRef idOf(int entry) throws IOException;

    /** Empty unless the ids are kept as numbers. */
    default Optional<IdSerials> serials() {
        return Optional.empty();
    }
}
