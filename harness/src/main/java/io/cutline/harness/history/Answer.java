package io.cutline.harness.history;

import io.cutline.harness.workload.Query;
import java.io.Serializable;
import java.time.Instant;

/** What the cluster answered to a query, at which cut, as {@link Cut#seqNos} has it, and when the last row came. */
public record Answer(Query query, String seqNos, Digest digest, Instant received) implements Serializable {
    /** Dozens of answers share a cut, whose text takes kilobytes. */
    public Answer(Query query, String seqNos, Digest digest) {
        this(query, seqNos.intern(), digest, Instant.now());
    }
}
