/**
 * Times Cutline beside ClickHouse and DuckDB, on the very rows, queries and writes of the benchmark. A {@link io.cutline.harness.peers.Race}
 * takes one {@link io.cutline.harness.peers.Contender} through its steps, and {@link io.cutline.harness.peers.Results} compares the runs.
 * See {@code harness/scripts/peers/README.md}.
 */
package io.cutline.harness.peers;
