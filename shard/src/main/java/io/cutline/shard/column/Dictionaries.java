package io.cutline.shard.column;

import io.cutline.core.data.Column;
import java.util.Optional;
import java.util.UUID;

/** A node's dictionaries, one for each keyword field that has been asked for. Thread-safe. */
public interface Dictionaries {
    /** A scan that is given keys {@linkplain io.cutline.core.data.CodedText coded} by this one need not look them up. */
    Dictionary of(UUID index, Column column);

    /**
     * The text of some numbers of a dictionary, which is this node's or one that it translates, and of up to {@code ahead} more from
     * {@code aheadFrom} on. Empty unless it knows all those numbers.
     */
    Optional<Spellings> spell(UUID name, int[] numbers, int aheadFrom, int ahead);

    /** Starts its field afresh, with an empty one of another name. */
    void replace(UUID name);
}
