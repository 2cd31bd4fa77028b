package io.cutline.joinindex.slab;

/**
 * The class of each of an origin's rows, by the id of its key, as this node has followed them. A row there is a <i>member</i> of its
 * key, and most keys have one. Any thread may read while one follows.
 *
 * <p>A change is in the log before any other method shows it. So whoever notes the {@link #position}, and then reads a key's classes,
 * has read what the key had at that position unless the log names it later.
 */
public interface KeyClasses {
    int NONE = -1;

    /** In place of the class of a key that has more than one member. */
    int SEVERAL = -2;

    /** How many changes have been logged. */
    long position();

    /** The first change that the log still has. */
    long oldestPosition();

    /** The id of the key that a logged change was of, or -1 if the log no longer has it. */
    int changedKey(long position);

    /** No key with this id or a higher one has a member. */
    int keys();

    /** Of the key's one member, or else {@link #NONE} or {@link #SEVERAL}. */
    int classOf(int id);

    /** Of all its members, as they were at one moment. The caller must not change them. */
    int[] classesOf(int id);

    /** Every class so far is below this. None ever changes its meaning. */
    int classCount();

    /** The order in which classes are best laid out, so that those which one filter passes lie together. */
    int compare(int one, int other);
}
