package io.cutline.plan.physical;

/**
 * The one table of costs, in nanoseconds of CPU. Only their ratios matter. They are fitted to the measurements in
 * {@code journal/key-explosion.md}, {@code journal/top-k.md} and {@code journal/join-order.md}.
 */
final class Costs {
    /** A round trip to every node of an index, however few rows it brings. */
    static final double PER_STAGE = 700_000;

    static final double PER_SCANNED_ROW = 5;
    static final double PER_RETURNED_ROW = 470;
    /** A row of a table goes to the coordinator and out again, and each worker looks up its key. */
    static final double PER_TABLE_ROW = 1500;

    static final double PER_PROBE = 60;
    static final double PER_JOINED_ROW = 60;

    /** A Bloom filter that stands in for the list of a table's keys. */
    static final double FILTER_FIXED = 2e6;

    static final double FILTER_PER_KEY = 550;
    static final double FILTER_PER_WORKER = 50_000;
    /** Nothing can be looked up by a filter, so every distinct term of every shard is tested against it. */
    static final double FILTER_PER_DOCUMENT = 2;

    /** A row that a top-N pushdown fetches and joins. */
    private static final double PER_CANDIDATE = 3000;

    /** One thread joins them while the query waits, where all workers would share other work. So beyond this many they count more. */
    private static final double MANY_CANDIDATES = 8000;

    private static final double PER_FURTHER_CANDIDATE = 4 * PER_CANDIDATE;
    /** A top-N pushdown looks into every segment and memtable, where a short list of keys reads a few projections. */
    static final double PER_SHARD = 10_000;

    static final double PER_SKETCHED_KEY = 100;
    static final double PER_BLOOM_FILTERED_ROW = 30;

    /** Pricing one join in the search for an order. */
    static final double PER_SEARCH_STEP = 500;

    /** Many text keys from the larger of two indices cannot travel as numbers, and cost this many times as much. */
    private static final double UNNUMBERED = 8;

    static final double MANY_TEXT_KEYS = 100_000;

    /** Fewer keys do not repay a set of numbers for each shard. */
    static final double NUMBERED_KEYS = 128;
    /** A further table of fewer rows is sent whole, and needs no column of its own in a join index. */
    static final double LOOKED_UP_KEYS = 4096;
    /** Fewer rows are sooner joined than two more scans are begun. */
    static final double SUBTRACTED_ROWS = 50_000;

    /** The most rows that a numbered index may have for a key, on average. */
    static final double MEMBERS_PER_KEY = 4;
    /** A key for which a query selects more is hot. */
    static final double MEMBERS_OF_HOT_KEY = 64;
    /** A join index gives so many pairs in the time that it takes to send one key as it is. */
    static final double PAIRS_PER_SENT_KEY = 16;

    /** A smaller index looks keys up in a projection about as fast as they could be located, and in one step. */
    static final double LOCATED_DOCUMENTS = 1_000_000;

    /** So many can each learn a small index's keys for next to nothing. */
    static final int FEW_WORKERS = 16;

    /** An origin selects a number. */
    static final double PER_NUMBER = 8;
    /** Each worker receives it, and finds where its rows lie. */
    static final double PER_NUMBER_ON_WORKER = 4;
    /** A join index tests a row, as one bit of a word. */
    static final double PER_MASKED_ROW = 2;

    /** Classes cost an origin nothing for each member, and lie together on a worker. Both are fitted in {@code journal/later-rounds.md}. */
    static final double PER_CLASS_MEMBER_ON_WORKER = 0.5;

    /** Most such rows are passed over by the bound of a sort. */
    static final double PER_SIFTED_CLASS_ROW = 0.25;

    /** Fewer members are cheap in any form, and not worth the samples that tell which they would take. */
    static final double MANY_MEMBERS = 100_000;

    /** To send and to receive. */
    private static final double PER_BYTE = 20;

    /** The costs above include the copies for so many workers. */
    private static final int FITTED_WORKERS = 2;

    /** Of giving each of the others a copy too. */
    static double ofFurtherCopies(long bytes, int workers) {
        return PER_BYTE * (double) bytes * Math.max(0, workers - FITTED_WORKERS);
    }

    /** Of calling each of the others too, in one more stage. */
    static double ofFurtherCalls(int workers) {
        return PER_STAGE / FITTED_WORKERS * Math.max(0, workers - FITTED_WORKERS);
    }

    private Costs() {}

    static double ofCandidates(double rows) {
        return PER_CANDIDATE * rows + PER_FURTHER_CANDIDATE * Math.max(0, rows - MANY_CANDIDATES);
    }

    /** Of a build side with these rows. */
    static double ofTable(double rows, boolean hasTextKey, boolean isLargerIndex) {
        return PER_TABLE_ROW * (hasTextKey && isLargerIndex && rows > MANY_TEXT_KEYS ? UNNUMBERED * rows : rows);
    }
}
