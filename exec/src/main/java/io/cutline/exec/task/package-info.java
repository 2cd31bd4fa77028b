/**
 * The part of a query that runs beside the shards.
 *
 * <p>A coordinator sends a {@link io.cutline.exec.task.Fragment} and a cursor for each shard. The worker answers with
 * a page of rows and the cursors that remain. A cursor means the same on every replica and the worker keeps no position,
 * so any request may be repeated anywhere.
 */
package io.cutline.exec.task;
