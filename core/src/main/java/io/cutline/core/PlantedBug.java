package io.cutline.core;

/**
 * Bugs that a node commits on purpose when started with {@code -Dcutline.plantedBug=NAME}. They exist to show that the
 * tests which drive real processes can fail.
 */
public enum PlantedBug {
    /** Each group is read as of its own last refresh, as a search engine would, and not at one instant. */
    NEWEST_READERS;

    private static final String PLANTED =
            System.getProperty("cutline.plantedBug", "").replace('-', '_');

    public boolean isPlanted() {
        return name().equalsIgnoreCase(PLANTED);
    }
}
