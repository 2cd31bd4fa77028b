/**
 * Ways to reach many nodes while talking to few. What one node says to all goes down a {@code Tree}, and what any node
 * says to any other crosses a {@code Grid}. Both follow from the list of nodes, so nobody builds or repairs them. In a
 * small cluster both are flat, and nothing is relayed.
 */
package io.cutline.net.relay;
