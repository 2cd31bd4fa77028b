package io.cutline.shard.pinned;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.NumberingName;
import java.util.List;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.util.FixedBitSet;

/**
 * The numbers of all an origin's shards at a pin, counted through as <i>slots</i>, and which of those share a key. It does not keep the keys.
 * Nothing changes it once its index has been built.
 */
final class OriginNumbers {
    private static final int BYTES_PER_SHARED_SLOT = 24;
    private static final int SLOTS_PER_CHARGE = 1024;

    private final List<NumberingName> names;
    private final int[] firstSlots;
    private final FixedBitSet shared;

    /** For each slot that shares its key, the first with that key. */
    private final IntIntHashMap homes = new IntIntHashMap();

    private int chargedSlots;

    /** @param names one for each shard, in order */
    OriginNumbers(List<NumberingName> names) {
        this.names = names;
        firstSlots = new int[names.size() + 1];
        for (int shard = 0; shard < names.size(); shard++) {
            firstSlots[shard + 1] =
                    Math.addExact(firstSlots[shard], names.get(shard).sorted());
        }
        shared = new FixedBitSet(slots());
    }

    int slots() {
        return firstSlots[names.size()];
    }

    int firstSlotOf(NumberingName name) {
        return firstSlots[name.shard()];
    }

    /** Whether the sets are of these very numbers. */
    boolean has(List<NumberSet> sets) {
        return sets.stream()
                .map(set -> set.extent().name())
                .allMatch(name -> names.get(name.shard()).equals(name));
    }

    void share(int slot, int home, MemoryAccount memory) {
        if (homes.size() >= chargedSlots) {
            memory.add((long) BYTES_PER_SHARED_SLOT * SLOTS_PER_CHARGE);
            chargedSlots += SLOTS_PER_CHARGE;
        }
        for (int each : new int[] {home, slot}) {
            shared.set(each);
            homes.put(each, home);
        }
    }

    boolean isShared(int slot) {
        return shared.get(slot);
    }

    /** The first slot with the same key. */
    int homeOf(int slot) {
        return shared.get(slot) ? homes.get(slot) : slot;
    }

    long bytes() {
        return shared.ramBytesUsed() + homes.ramBytesUsed();
    }
}
