package io.cutline.harness.peers;

import java.util.List;

/** One connection to an engine. For one thread at a time. */
interface Session extends AutoCloseable {
    /**
     * Runs a statement, and counts its rows.
     *
     * @param rows null, or it gets them, with an empty string for NULL and milliseconds for a time
     */
    int run(String sql, List<List<String>> rows);

    @Override
    void close();
}
