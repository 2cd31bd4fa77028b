/**
 * How a projection lays out its rows, and finds those of some keys. Nothing here knows of shards or of filters.
 *
 * <p>Each distinct key has an <i>id</i> on this node. Its rows lie together at its <i>home</i>, which is a <i>slot</i> of a <i>slab</i>.
 * In a join index the slots are in one order across all the origin's shards: by {@linkplain io.cutline.joinindex.slab.KeyClasses class},
 * so that the rows of a class are one stretch. Keys that the origin lacks, and all keys of a projection with no origin, take slots in
 * further slabs as they come.
 *
 * <p>Each of the origin's rows is <i>listed</i> at one slot of its class. When it changes class it is listed at a new slot, which is a
 * <i>pointer</i> to its key's home. The rows follow when that slab is next written, unless they are very many. Where two of the origin's
 * rows share a key, the second has a <i>copy</i> of its rows.
 *
 * <p>A slab has a <i>run</i> of rows in the order of their slots, packed outside the heap, and a <i>tail</i> of those written since. A
 * row that a write ends is marked. From time to time one slab is written afresh. See {@code journal/layout-by-classes.md}.
 */
package io.cutline.joinindex.slab;
