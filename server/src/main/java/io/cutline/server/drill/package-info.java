/**
 * Gets the query code compiled before the first client needs it, by running made-up joins on made-up data in a sandbox.
 * The sandbox shares nothing with the node but its code: no shard, cache, port or metric.
 */
package io.cutline.server.drill;
