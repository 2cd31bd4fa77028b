/**
 * The binary encoding of messages and log entries.
 *
 * <p>A codec is derived from a record's declared types, so the bytes never name a class and cannot make a node load
 * one. Fields and the cases of a sealed type are known by position: reordering them changes the format.
 */
package io.cutline.core.wire;
