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

    /** No id here {@linkplain #isAbove is above} it. Empty if that is not known. */
    default Optional<BytesRef> greatest() {
        return Optional.empty();
    }

    /** In the order that numbers have when they are spelled out. */
    static boolean isAbove(BytesRef id, BytesRef other) {
        return id.length > other.length || (id.length == other.length && id.compareTo(other) > 0);
    }

    /** Empty unless the ids are kept as numbers. */
    default Optional<IdSerials> serials() {
        return Optional.empty();
    }
}
