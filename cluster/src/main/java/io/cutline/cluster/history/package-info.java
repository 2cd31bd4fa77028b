/**
 * One node among the histories of its cluster's metadata: the state that it has stored, and whether it may leave its history for
 * another. Two histories never merge by themselves, since each may hold what the other's clients never saw.
 */
package io.cutline.cluster.history;
