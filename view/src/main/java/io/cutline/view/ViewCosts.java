package io.cutline.view;

import io.cutline.exec.Execution;

/** Rough CPU times in nanoseconds, which decide whether to patch. Only their ratios matter, and only to speed. */
final class ViewCosts {
    /** To filter a change and look up its key. */
    static final long PER_CHANGE = 30;

    /** To bring a change to the owner, once for all the answers that it keeps. */
    static final long PER_CHANGE_FETCHED = 1500;

    static final long PER_ROW_HANDLED = 200;

    private static final long PER_INDEX_SCANNED = 1_500_000;
    private static final long PER_DOCUMENT = 15;
    private static final long PER_KEY = 1000;
    private static final long PER_BYTE = 10;

    private ViewCosts() {}

    static long of(Execution.Stats run, int indices) {
        long documents =
                run.docsVisited().values().stream().mapToLong(count -> count).sum();
        return PER_INDEX_SCANNED * indices
                + PER_DOCUMENT * documents
                + PER_KEY * run.keysPushed()
                + PER_BYTE * run.bytesShipped();
    }
}
