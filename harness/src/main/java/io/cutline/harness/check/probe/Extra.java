package io.cutline.harness.check.probe;

/** Clients that take part only when asked for, so that a run without them stays what it was. */
public enum Extra {
    /** On every node, transactions that outlast a fault. */
    TRANSACTIONS,
    /** Indices are created, given fields, and deleted. */
    SCHEMA
}
