package io.cutline.joinindex.slab;

/**
 * The files of one slab. Which rows have ended is not among them, since the shards can say.
 *
 * @param rest has the ids of its slots, and which of those have been vacated
 */
public record SavedSlab(String run, String tail, String rest) {}
