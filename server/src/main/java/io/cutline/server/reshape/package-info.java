/**
 * Rebuilds a live index under its name. The metadata's leader runs a {@link io.cutline.server.reshape.ReshapeDriver} for each
 * {@link io.cutline.metadata.Reshape}, as a client of the index tier: shards still exchange nothing. See journal/reshaping.md.
 */
package io.cutline.server.reshape;
