/**
 * What Harborline's data, writes and joins look like, as {@code docs/internals/benchmark.md} describes them. Nothing here talks
 * to a cluster. A document is a function of the seed and its id, so no data set is ever held in memory.
 */
package io.cutline.harness.workload;
