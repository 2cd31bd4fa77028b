/**
 * Numbers for a shard's keys, on which its replicas agree, so that a set of keys can travel as a bitmap.
 *
 * <p>A {@link io.cutline.shard.Write.Renumber} in the log starts an <i>epoch</i>. The rows that are live then are sorted by the
 * entry's columns, and then by sequence number, and numbered from 0. A later row keeps the number of the row that it replaces if it
 * has the same key, and otherwise takes the next. So a number spells one key for ever, has at most one row at any cut, and follows
 * from the log alone. All else here is a copy that may be lost: a replica without it declines.
 */
package io.cutline.shard.numbering;
