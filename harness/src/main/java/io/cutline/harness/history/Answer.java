package io.cutline.harness.history;

import io.cutline.harness.workload.Query;
import java.io.Serializable;

/** What the cluster answered to a query, and at which cut, as {@link Cut#seqNos} has it. */
public record Answer(Query query, String seqNos, Digest digest) implements Serializable {}
