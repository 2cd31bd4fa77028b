package io.cutline.shard.part;

import io.cutline.shard.column.RowSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;

/** An inverted index over one column of a memtable. It catches up when asked, so writes pay nothing for it. */
final class MemtableTerms {
    private final Function<String, Set<String>> split;
    private final Map<String, List<Integer>> rowsByTerm = new HashMap<>();
    private int indexedRows;

    MemtableTerms(Function<String, Set<String>> split) {
        this.split = split;
    }

    synchronized void collect(IntFunction<Object> values, Set<String> wanted, int from, int to, RowSet into) {
        for (; indexedRows < to; indexedRows++) {
            if (values.apply(indexedRows) instanceof String text) {
                for (String term : split.apply(text)) {
                    rowsByTerm.computeIfAbsent(term, _ -> new ArrayList<>(1)).add(indexedRows);
                }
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
    }
}
