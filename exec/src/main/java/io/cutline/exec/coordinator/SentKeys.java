package io.cutline.exec.coordinator;

import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.KeySet;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The keys that go with one scan. A join above checks whatever is left out, and whatever a filter lets through.
 *
 * @param unsent tables that stay on the coordinator, which is the point of sending a filter of them
 * @param groupedFirst those of them by whose key the workers are to aggregate, since many rows have each
 */
record SentKeys(
        List<KeySet> sets,
        List<ScanSpec.BloomPredicate> bloomPredicates,
        Set<Integer> unsent,
        Set<Integer> groupedFirst) {
    static final SentKeys NONE = new SentKeys(List.of(), List.of(), Set.of(), Set.of());

    void addFilter(KeyFilter key, long size, BloomFilter bits) {
        sets.add(new KeySet.Hashed(key.table(), size, bits.sizeInBytes()));
        bloomPredicates.add(new ScanSpec.BloomPredicate(key.column(), bits));
    }

    /** The shortest first. */
    List<KeyFilter> lists() {
        List<KeyFilter> lists = new ArrayList<>(sets.size());
        for (KeySet set : sets) {
            if (set instanceof KeySet.Listed list) {
                lists.add(list.filter());
            }
        }
        return lists;
    }
}
