/**
 * Runs protocols on one thread, in simulated time, over a simulated network, so that a seed repeats a run exactly.
 *
 * <p>A future swallows what its callbacks throw. Collect violations in a list, or assert in a scheduled task.
 */
package io.cutline.simulation;
