/**
 * The transport between nodes, on Netty.
 *
 * <p>A node opens one connection to a peer for each lane that it uses, and many calls share it. Requests go only from
 * the side that connected.
 */
package io.cutline.net.transport;
