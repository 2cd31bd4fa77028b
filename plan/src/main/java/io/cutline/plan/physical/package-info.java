/**
 * Decides, for one run of a plan, which side drives each join, where its keys go, and which steps run on workers.
 *
 * <p>Estimates affect only speed. Any choice made here gives the same rows.
 */
package io.cutline.plan.physical;
