/**
 * What the clients of a check sent and got back. All times are nanoseconds on the one clock of the checking process,
 * so "before" means before, whatever the nodes' clocks say.
 */
package io.cutline.harness.check.seen;
