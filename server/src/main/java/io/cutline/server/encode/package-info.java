/**
 * What both protocols use to turn columns into a client's bytes. The values that need no escape and no general formatting are
 * <i>plain</i>. Those are spelled a column at a time, as {@link io.cutline.server.encode.Cells}, and then copied into rows by a loop
 * that makes no call and no object. A row that has any other value is left to the protocol's general code, which defines the format.
 * See {@code journal/rows-as-bytes.md}.
 */
package io.cutline.server.encode;
