package io.cutline.core.memory;

import java.util.Locale;

/** What memory is held for, in the order in which it is taken back. Each can take from those before it. */
public enum MemoryUse {
    /** Cached plans and samples. They are dropped. */
    PLANS,
    /** Columns, postings and dictionaries. They move off the heap, or are dropped. */
    COLUMNS,
    /** They are flushed early, which frees their memory a little later. */
    MEMTABLES,
    /** What applying, flushing and merging take, in {@link Turns}. It is never refused. */
    WIDE_DOCUMENTS,
    /** The newest entries of the Raft logs, and their results. Each has a fixed budget. */
    LOGS,
    /** What clients' connections have read, and their threads have yet to take. It has fixed budgets. */
    CONNECTIONS,
    /** Short messages of the PostgreSQL protocol. They have a fixed budget, so that they get in when the pool is full. */
    SHORT_REQUESTS,
    /** What Lucene knows of the fields of wide segments. At its limit, new ones are written without columns. */
    FIELDS,
    /** What open segments keep: filters of ids, and a bounded share of tables for decoding. It is never refused. */
    SEGMENTS,
    /** They spill, or start over. The guarantee is kept for light queries. */
    QUERIES,
    /** Messages of the PostgreSQL protocol, while they are read. */
    SQL_REQUESTS,
    /** Bodies of requests, until they are answered. */
    HTTP_REQUESTS,
    /** Log entries that this node has proposed as a leader, until they are applied. */
    WRITES,
    /** In native memory. */
    OFF_HEAP_COLUMNS,
    /** In native memory. */
    PROJECTIONS;

    /** Logs keep what they have however idle they are, and a stranger's connection must take nothing from a user. */
    boolean liesInSlack() {
        return this == LOGS || this == CONNECTIONS;
    }

    boolean isOnHeap() {
        return compareTo(OFF_HEAP_COLUMNS) < 0;
    }

    /** As in metrics. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
