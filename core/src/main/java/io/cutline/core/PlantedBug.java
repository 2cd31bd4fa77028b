package io.cutline.core;

/**
 * Bugs that a node commits on purpose when started with {@code -Dcutline.plantedBug=NAME}. They exist to show that the
 * tests which drive real processes can fail.
 */
public enum PlantedBug {
    /** Each group is read as of its own last refresh, as a search engine would, and not at one instant. */
    NEWEST_READERS,
    /** A scan leaves out the last write of its cut. */
    REWIND_TOO_FAR,
    /** A copy that starts believes whatever its disk holds. */
    TRUST_ANY_DISK,
    /** A new leader does not look whether a write that is sent again was already applied. */
    APPLY_RESENT_WRITES,
    /** A query that asks for the latest cut gets the newest one at hand. */
    LATEST_DOES_NOT_WAIT,
    /** A query shares any cut that another on its node holds, however old. */
    SHARE_HELD_CUT,
    /** A cut is made every two seconds. */
    RARE_CUTS,
    /** A copy that starts passes over the writes that are only in its log. */
    SKIP_LOG_ON_START,
    /** An answer that was kept is given at a later cut, without the writes since. */
    REUSE_UNPATCHED,
    /** A scan fails with the first copy that does not answer. */
    NO_FAILOVER,
    /** A write is acknowledged only once every group of its index has been heard from. */
    WRITE_ASKS_EVERY_GROUP;

    private static final String PLANTED =
            System.getProperty("cutline.plantedBug", "").replace('-', '_');

    private static final ScopedValue<PlantedBug> SIMULATED = ScopedValue.newInstance();

    /** Plants this bug on the calling thread alone, which is all that a simulation has. */
    public void during(Runnable simulation) {
        ScopedValue.where(SIMULATED, this).run(simulation);
    }

    public boolean isPlanted() {
        return name().equalsIgnoreCase(PLANTED) || (SIMULATED.isBound() && SIMULATED.get() == this);
    }
}
