/**
 * Clients that work on a few small indices of their own, where every value tells which write it came from. Each stays
 * with one node whatever happens to it, so a node that is cut off or has just returned keeps being asked.
 */
package io.cutline.harness.check.probe;
