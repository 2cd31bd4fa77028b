package io.cutline.cut;

import java.time.Duration;

/** A cut as one node holds it. That node's clock read {@code beforeNanos} before the cut's instant. */
record DatedCut(Cut cut, long beforeNanos) {
    Duration ageAt(long nowNanos) {
        return Duration.ofNanos(nowNanos - beforeNanos);
    }
}
