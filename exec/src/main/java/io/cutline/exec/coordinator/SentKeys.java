package io.cutline.exec.coordinator;

import io.cutline.plan.physical.KeyFilter;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The keys that go with one scan. A join above checks whatever is left out, and whatever a filter lets through.
 *
 * @param lists those sent exactly, and how many keys each has
 * @param numbered those lists that travel as numbers
 * @param unsent tables that stay on the coordinator, which is the point of sending a filter of them
 */
record SentKeys(
        Map<KeyFilter, Integer> lists, Map<KeyFilter, Filter> filters, Set<Integer> unsent, Set<KeyFilter> numbered) {
    record Filter(int keys, BloomFilter bits) {}

    long total() {
        return lists.values().stream().mapToLong(count -> count).sum()
                + filters.values().stream().mapToLong(Filter::keys).sum();
    }

    List<ScanSpec.BloomPredicate> bloomPredicates() {
        return filters.entrySet().stream()
                .map(entry -> new ScanSpec.BloomPredicate(
                        entry.getKey().column(), entry.getValue().bits()))
                .toList();
    }
}
