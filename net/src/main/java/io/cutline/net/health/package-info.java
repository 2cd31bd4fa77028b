/**
 * A node's one view of how its peers are doing. {@code PeerHealth} gathers the evidence, and each {@code Peer} says
 * whether that node answers now, and for how long it has been well. {@code Detours} goes round a bad link. {@code OwnDisk} times the
 * disk of this node, which is compared with the peers'.
 *
 * <p>Only speed depends on any of it. Elections and the list of members have failure detectors of their own.
 */
package io.cutline.net.health;
