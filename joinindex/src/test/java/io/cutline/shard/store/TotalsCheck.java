package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.cutline.core.data.Batch;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.Totaller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Compares a join's totals with those of its rows. */
record TotalsCheck(Totaller.Request request, List<List<Object>> rows) {
    /**
     * False if the join index gave up.
     *
     * @param byPlace whether each group is in one morsel, so that it is known which a floor leaves out
     */
    boolean verify(Morsels morsels, boolean byPlace) {
        Map<Object, long[]> expected = ofRows();
        int ranked = request.summed().isEmpty() ? 0 : 2;
        double above = byPlace && rows.size() % 2 == 1
                ? (double) expected.values().iterator().next()[ranked]
                : Double.NEGATIVE_INFINITY;
        expected.values().removeIf(totals -> (double) totals[ranked] <= above && totals[ranked / 2] > 0);
        Totaller totaller = morsels.totaller(request, _ -> {}).orElseThrow();
        Map<Object, long[]> found = new HashMap<>();
        for (int morsel = 0; morsel < morsels.count(); morsel++) {
            Optional<Batch> groups = totaller.total(morsel, above);
            if (groups.isEmpty()) {
                assertThat(request.summed()).as("it gives up only on a sum").isNotEmpty();
                return false;
            }
            for (List<Object> group : Scans.boxed(groups.get())) {
                long[] totals = totalsOf(found, request.groupBy().isPresent() ? group.getFirst() : null);
                for (int i = 0; i < totals.length; i++) {
                    totals[i] += (Long) group.get(group.size() - totals.length + i);
                }
            }
        }
        assertThat(Maps.transformValues(found, Longs::asList))
                .as("%s above %s", request, above)
                .isEqualTo(Maps.transformValues(expected, Longs::asList));
        return true;
    }

    private Map<Object, long[]> ofRows() {
        Map<Object, long[]> groups = new HashMap<>();
        for (List<Object> row : rows) {
            long[] totals = totalsOf(
                    groups,
                    request.groupBy().isPresent() ? row.get(request.groupBy().getAsInt()) : null);
            totals[0]++;
            for (int i = 0; i < request.summed().size(); i++) {
                if (row.get(request.summed().get(i)) instanceof Long value) {
                    totals[1 + 2 * i]++;
                    totals[2 + 2 * i] += value;
                }
            }
        }
        return groups;
    }

    private long[] totalsOf(Map<Object, long[]> groups, Object tag) {
        return groups.computeIfAbsent(
                tag, _ -> new long[1 + 2 * request.summed().size()]);
    }
}
