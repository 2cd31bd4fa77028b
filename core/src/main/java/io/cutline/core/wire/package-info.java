/**
 * The binary encoding of messages, log entries and small files.
 *
 * <p>A codec is derived from a record's declared types, so the bytes never name a class and cannot make a node load
 * one. Nor do they depend on any Java name. Enum constants and the cases of a sealed type are known by their {@link
 * io.cutline.core.wire.Tag}. A record's original fields are known by position, and those that it gains later by the tag
 * in {@link io.cutline.core.wire.Added}.
 *
 * <p>{@code docs/internals/schema.txt} lists every encoded type, and a test fails when the code departs from it.
 * {@code docs/internals/encoding.md} says how to make each kind of change.
 */
package io.cutline.core.wire;
