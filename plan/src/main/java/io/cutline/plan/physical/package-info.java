/**
 * Decides, for one run of a plan, the order of its joins, which side of each is the build side, where its keys go, and which steps run on workers.
 *
 * <p>Estimates affect only speed. Any choice made here gives the same rows.
 */
package io.cutline.plan.physical;
