/**
 * Decides whether answers are right. Each applied write is logged with its shard and sequence number, and each answer
 * is kept as a digest with its cut. DuckDB then runs the same query over exactly the writes in that cut.
 */
package io.cutline.harness.history;
