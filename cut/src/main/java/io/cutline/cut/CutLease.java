package io.cutline.cut;

import java.util.OptionalLong;

/** A cut in use. Every replica keeps its numbers readable until this is closed, or this node falls silent. */
public interface CutLease extends AutoCloseable {
    Cut cut();

    /** The cut holds every write acknowledged more than this long ago. Errs high. */
    long ageMillis();

    /** As {@link #ageMillis}. Empty if that rests on wall clocks, and so may be too low. */
    default OptionalLong knownAgeMillis() {
        return OptionalLong.of(ageMillis());
    }

    /** For the query that asked for this lease: the age by which the cut was chosen. The query had begun by then. */
    default OptionalLong grantedAgeMillis() {
        return knownAgeMillis();
    }

    @Override
    void close();
}
