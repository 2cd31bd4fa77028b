/** Clusters of real node processes on this machine, and the faults that can be dealt to them. */
package io.cutline.harness.local;
