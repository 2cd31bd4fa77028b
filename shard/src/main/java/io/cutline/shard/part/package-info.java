/**
 * What a shard is made of: Lucene segments, then memtables, in sequence order.
 *
 * <p>A row is one version of a document, and never changes. A later write <em>supersedes</em> it, which is noted beside
 * the part. A reader at number {@code s} sees the rows with {@code seqNo <= s < supersededAt}, so one set of parts serves
 * every recent number. Tombstones are kept apart from the rows, and cost a scan nothing.
 */
package io.cutline.shard.part;
