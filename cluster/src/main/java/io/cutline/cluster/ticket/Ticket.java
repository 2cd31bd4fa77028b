package io.cutline.cluster.ticket;

import io.cutline.core.wire.Since;

/**
 * A sender's word that its request was still wanted after a leader had counted so many. The sender first has the number, then looks at
 * its deadline and its client, and then sends.
 *
 * @param roundTripNanos how long this request's last attempt took to be sent back, or 0. It only decides how long a place is kept
 */
@Since(value = 9, early = true)
public record Ticket(long number, long roundTripNanos) {
    /** The number of a sender that has heard none. */
    public static final long UNHEARD = 0;
}
