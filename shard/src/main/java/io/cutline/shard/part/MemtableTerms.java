package io.cutline.shard.part;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.expr.value.Words;
import io.cutline.shard.column.RowSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * An inverted index over one column of a memtable. It catches up when asked, so writes pay nothing for it.
 *
 * <p>Distinct words take twenty times the memory of their text. So a long text, and any that comes once the index is full, is left
 * out and searched word by word.
 */
final class MemtableTerms {
    private static final int LONGEST_TEXT = 64 << 10;
    private static final long MOST_BYTES_FOR_WORDS = 16 << 20;
    private static final int BYTES_PER_TERM = 128;
    private static final int BYTES_PER_POSTING = 16;

    private final boolean byWord;
    private final Map<String, List<Integer>> rowsByTerm = new HashMap<>();
    private final List<Integer> leftOut = new ArrayList<>();
    private int indexedRows;
    private volatile long bytes;

    /** @param byWord false if each value is one term */
    MemtableTerms(boolean byWord) {
        this.byWord = byWord;
    }

    /** An estimate. */
    long bytes() {
        return bytes;
    }

    void collect(IntFunction<Object> values, Set<String> wanted, int from, int to, RowSet into) {
        CpuScheduler.keepingCore(() -> catchUpAndCollect(values, wanted, from, to, into));
    }

    private synchronized void catchUpAndCollect(
            IntFunction<Object> values, Set<String> wanted, int from, int to, RowSet into) {
        for (; indexedRows < to; indexedRows++) {
            if (values.apply(indexedRows) instanceof String text) {
                index(text, indexedRows);
            }
        }
        for (String term : wanted.size() < rowsByTerm.size() ? wanted : rowsByTerm.keySet()) {
            if (wanted.contains(term)) {
                for (int row : rowsByTerm.getOrDefault(term, List.of())) {
                    if (from <= row && row < to) {
                        into.add(row);
                    }
                }
            }
        }
        for (int row : leftOut) {
            if (from <= row && row < to && Words.anyMatch((String) values.apply(row), wanted::contains)) {
                into.add(row);
            }
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Written under the lock.
    private void index(String text, int row) {
        if (byWord && (text.length() > LONGEST_TEXT || bytes > MOST_BYTES_FOR_WORDS)) {
            leftOut.add(row);
            return;
        }
        int termsBefore = rowsByTerm.size();
        Set<String> terms = byWord ? Words.distinct(text) : Set.of(text);
        for (String term : terms) {
            rowsByTerm.computeIfAbsent(term, _ -> new ArrayList<>(1)).add(row);
        }
        long grown =
                (long) BYTES_PER_TERM * (rowsByTerm.size() - termsBefore) + (long) BYTES_PER_POSTING * terms.size();
        bytes += grown;
    }
}
