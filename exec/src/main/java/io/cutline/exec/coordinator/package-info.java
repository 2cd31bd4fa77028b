/**
 * The join engine, and the coordinator's side of a query.
 *
 * <p>A query takes its physical plan from live counts, fetches the build side of each join into a table, and sends the
 * table's keys to the shards of the other side. Every scan reads the same cut.
 */
package io.cutline.exec.coordinator;
