/** The commands of {@code bin/cutline}: one node in the foreground, a cluster of processes on this machine, and upkeep. */
package io.cutline.server.cli;
