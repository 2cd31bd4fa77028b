/**
 * Fuzzing of everything that reads bytes from the network. {@code bin/fuzz} drives a {@link
 * io.cutline.acceptance.fuzz.Target} with Jazzer. The test suite only replays the seeds and the past finds.
 */
package io.cutline.acceptance.fuzz;
