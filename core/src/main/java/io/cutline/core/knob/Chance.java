package io.cutline.core.knob;

/** What may happen to any query at any time, but seldom does. */
public enum Chance {
    /** A node finds that it cannot serve the next page from its join index. */
    DECLINE,
    /** A join goes by numbers, since workers have lately declined classes for its like. */
    NO_CLASSES,
    /** Other queries hold the memory, so that what can spill must. */
    SHORTAGE,
    /** A task's reply is full, so it ends its chunk. */
    FULL_CHUNK,
    /** A task has no room for its reply. */
    NO_ROOM,
    /** A scan drops its pages for an idle reader, and reads them again. */
    PAUSE,
    /** The estimates favour a top-N that sifts its candidates by the other side's keys. */
    SIFTING;

    /** Never, unless a test {@link Tuning#apply makes} it. */
    public boolean isForced() {
        return Tuning.inForce().forces(this);
    }
}
