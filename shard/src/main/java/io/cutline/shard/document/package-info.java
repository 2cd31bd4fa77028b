/**
 * From a client's JSON to the values of mapped fields.
 *
 * <p>This runs when a log entry is applied, on every replica, so a verdict depends only on the bytes and the mapping. Whatever
 * Lucene would refuse is refused here first.
 */
package io.cutline.shard.document;
