package io.cutline.harness.check.seen;

import java.util.OptionalInt;

/**
 * A fault, from just before it was dealt until the cluster had recovered. Outside all periods the cluster is healthy.
 *
 * @param victim the one node that it hit; none if it hit several, which excuses any failure or delay
 */
public record Period(String fault, OptionalInt victim, long from, long to) {
    /** Not a fault, but it excuses as much. */
    public static final String WARM_UP = "warm-up";

    public boolean overlaps(Span span) {
        return span.sent() <= to && span.done() >= from;
    }

    public boolean excuses(Span span) {
        return overlaps(span) && victim.orElse(span.node()) == span.node();
    }

    @Override
    public String toString() {
        return "%s%s at %s"
                .formatted(fault, victim.isPresent() ? " of node " + victim.getAsInt() : "", Span.seconds(from));
    }
}
