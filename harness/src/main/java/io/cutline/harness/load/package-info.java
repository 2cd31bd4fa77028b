/**
 * Puts the workload on a cluster: the initial load, then writes and joins in an open loop. Times are nanoseconds on a
 * run's {@link io.cutline.harness.load.Schedule}, and each request leaves a sample from which any figure can be
 * computed afterwards.
 */
package io.cutline.harness.load;
