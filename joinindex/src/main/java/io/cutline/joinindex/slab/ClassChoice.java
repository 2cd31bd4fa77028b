package io.cutline.joinindex.slab;

import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** The members of one join at its cut, as some classes and a few keys that are excepted from them. Thread-safe. */
public interface ClassChoice {
    KeyClasses classes();

    /** The same members by the classes that a layout lists, if it can give them so. It does not wait. */
    default Optional<ClassChoice> by(KeyClasses listed) {
        return classes().equals(listed) ? Optional.of(this) : Optional.empty();
    }

    /**
     * Says what the members are, for a layout that has read each key's classes at this position of the log or later. It does not wait.
     * Empty if the log does not reach back so far.
     */
    Optional<Resolved> resolve(long folded);

    /**
     * For a key that is not excepted, all the classes that it has had since that position give the tags that it has at the cut.
     *
     * @param tagOfClass for those that pass
     * @param exceptedKeys distinct ids
     * @param memberKeys the id of each member at the cut whose key is excepted
     * @param memberTags one for each of those
     */
    record Resolved(
            BitSet passing, IntUnaryOperator tagOfClass, int[] exceptedKeys, int[] memberKeys, int[] memberTags) {}
}
