/**
 * Incremental view maintenance: a query that is repeated costs in proportion to the writes since it last ran.
 *
 * <p>A coordinator that has seen a query before asks its <em>owner</em>, one node that all coordinators agree on. The owner keeps
 * the answer, and patches it from a {@code Changefeed} of each index's changes, which all its answers share. Whatever goes wrong, and
 * whenever patching would cost more, the coordinator runs the query in the ordinary way at the same cut.
 */
package io.cutline.view;
