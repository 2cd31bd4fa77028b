/**
 * The fault check: it runs the Harborline workload and some probes while faults are dealt, notes what the clients see,
 * and judges that against each promise. It knows nothing of how the nodes work.
 */
package io.cutline.harness.check;
