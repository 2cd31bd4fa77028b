/**
 * Join indices and projections: a node's cached copies of some columns, laid out by a key. The engine sees them only through
 * {@link io.cutline.shard.join}, and gets the same answers without them.
 */
package io.cutline.joinindex;
