/**
 * Notices a group that has gone back, as on a volume that was rolled back. Whoever hears of an acknowledged write remembers its place in
 * the group's log, until the metadata has stored that. See journal/witnesses.md.
 */
package io.cutline.cluster.witness;
