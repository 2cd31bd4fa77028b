package io.cutline.net.transport;

import io.cutline.core.rpc.Rpc;

/**
 * What a peer's {@code BootClock} read as it replied to a call.
 *
 * @param clock differs for each node, and whenever its clock has begun again
 * @param sentNanos when the call was sent, by this node's
 */
public record ClockReading(String node, long clock, Rpc<?, ?> rpc, long sentNanos, long peerNanos) {}
