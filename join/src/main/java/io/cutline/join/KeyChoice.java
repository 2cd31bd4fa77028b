package io.cutline.join;

import io.cutline.core.data.Vector;
import io.cutline.join.operator.JoinTable;
import io.cutline.join.operator.Table;
import io.cutline.join.strategy.Estimate;
import io.cutline.join.strategy.Flow;
import io.cutline.join.worker.Fragment;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;

/** Chooses which of the key filters that a scan is offered are sent. A join above checks whatever is left out. */
final class KeyChoice {
    /** Keys that outnumber the rows by this much cost more to send than the rows do to fetch. */
    private static final int KEYS_PER_ROW = 8;

    private static final int ALWAYS_WORTH_SENDING = 10_000;

    private KeyChoice() {}

    /**
     * Every list that fits the cap, and the shortest that does not. Batching two would take a scan for each pair of batches.
     *
     * @param mostBytes of any one list
     */
    static ScanReport.Keys choose(Flow.Scan scan, IntFunction<Table> tables, int cap, long mostBytes) {
        double worthSending = ALWAYS_WORTH_SENDING
                + KEYS_PER_ROW * scan.estimate().map(Estimate::rows).orElse(Double.POSITIVE_INFINITY);
        Map<Fragment.KeyFilter, Integer> counts = new LinkedHashMap<>();
        for (Fragment.KeyFilter filter : scan.keys()) {
            if (!(tables.apply(filter.table()) instanceof JoinTable table)) {
                continue;
            }
            Vector values = table.distinct(filter.key());
            if (values.size() <= worthSending && values.sizeInBytes() <= mostBytes && !hasNull(values)) {
                counts.put(filter, values.size());
            }
        }
        counts.keySet().stream()
                .filter(filter -> counts.get(filter) > cap)
                .sorted(Comparator.comparing(counts::get))
                .skip(1)
                .toList()
                .forEach(counts::remove);
        return new ScanReport.Keys(counts);
    }

    /** A table has NULL among its keys only if NULL matches NULL, which a list of terms cannot say. */
    private static boolean hasNull(Vector values) {
        for (int row = 0; row < values.size(); row++) {
            if (values.isNull(row)) {
                return true;
            }
        }
        return false;
    }
}
