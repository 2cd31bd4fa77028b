/**
 * Time and the network, as protocols see them.
 *
 * <p>Code that uses only a {@link io.cutline.core.rpc.Scheduler} and a {@link io.cutline.core.rpc.Transport}, and
 * never blocks, runs unchanged in the seeded simulation.
 */
package io.cutline.core.rpc;
