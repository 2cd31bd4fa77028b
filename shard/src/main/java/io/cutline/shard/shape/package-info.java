/**
 * Sources, stored without the values that columns hold.
 *
 * <p>A <i>shape</i> is a source in which each value that a column spells back exactly has given way to a <i>slot</i>, which names the
 * column and a style of spelling. The other values are the <i>residue</i>, and stay where they were. {@link
 * io.cutline.shard.shape.ShapeCutter} makes shapes, and {@link io.cutline.shard.shape.ShapeSpeller} makes sources of them again.
 * Neither knows a mapping.
 */
package io.cutline.shard.shape;
