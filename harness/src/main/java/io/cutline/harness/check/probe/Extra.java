package io.cutline.harness.check.probe;

/** Clients that take part only when asked for, so that a run without them stays what it was. */
public enum Extra {
    /** On every node, transactions that outlast a fault. */
    TRANSACTIONS,
    /** On every node, cursors that outlast a fault. */
    CURSORS,
    /** Writes with external versions, through an alias too. */
    VERSIONS,
    /** Indices are created, given fields, and deleted. */
    SCHEMA,
    /** Load, import, COPY, backup and restore run over and over. */
    TOOLS,
    /** Orders with nested lines and exact totals are rewritten, and joined to their lines. */
    LINES,
    /** Cuts are named, read and deleted, and some are kept through every fault. */
    CUTS,
    /** Snapshots are made, restored, read and deleted. It needs {@code cutline.snapshot_root}. */
    SNAPSHOTS,
    /** Two indices are reshaped and reverted beside writes and joins. Each fault waits until one of them is sealed. */
    RESHAPES
}
