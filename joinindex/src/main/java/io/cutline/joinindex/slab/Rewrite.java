package io.cutline.joinindex.slab;

import java.util.List;

/**
 * How slabs are to be written afresh.
 *
 * @param settled no reader is below these numbers any more. The rows of members that it lacks are dropped
 * @param urgent whether the heap that the writes take is wanted back
 * @param checkpoint is run between short steps, and may let other work run or give this up
 */
public record Rewrite(List<Stored> columns, Sight settled, boolean urgent, Aids aids, Runnable checkpoint) {}
