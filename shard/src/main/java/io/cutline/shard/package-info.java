/**
 * One shard: documents, readers as of a sequence number, and filtered scans on those readers.
 *
 * <p>This package and {@code feed} are the contract. Below it, each package uses only those before it: {@code document} checks and merges
 * JSON; {@code column} holds arrays, postings and dictionaries under a budget; {@code part} has the memtables and segments
 * that a shard is made of; {@code scan} filters them; {@code numbering} numbers their keys; and {@code store}
 * applies writes, flushes, merges and commits.
 */
package io.cutline.shard;
