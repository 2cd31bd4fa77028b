package io.cutline.joinindex.build;

import io.cutline.shard.column.SharedField;
import java.util.List;
import java.util.Optional;

/** Hears how scans total a projection's rows, so that its runs can get the aids for that. Thread-safe. */
public interface AidWishes {
    /** A scan wants only the keys with the largest sums of a field or, without one, with the most rows. */
    void askRanked(Optional<SharedField> field);

    /** A scan sums these fields over many rows of some classes, perhaps within a range of another. */
    void askSummed(Optional<SharedField> by, List<SharedField> fields);

    /** A scan asks of many keys only whether they have a row from some value of this field on. */
    void askHighest(SharedField field);
}
