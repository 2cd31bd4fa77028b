package io.cutline.joinindex.slab;

import io.cutline.shard.join.KeyIds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The order in which an origin's keys are best laid out: by class if it has classes, and then as its shards have numbered them.
 *
 * @param numberings at most one for each shard
 */
public record KeyOrder(List<LearntNumbers> numberings, Optional<KeyClasses> classes) {
    public static final KeyOrder NONE = new KeyOrder(List.of(), Optional.empty());

    private static final int KEYS_AT_ONCE = 1 << 14;

    /** About how many keys it has. */
    public long keys() {
        return Math.max(
                numberings.stream().mapToLong(LearntNumbers::count).sum(),
                classes.map(KeyClasses::keys).orElse(0));
    }

    /**
     * Deals the ids out, in order and evenly. A key comes once for each member. One that changes meanwhile may be missing or leave a
     * slot unused, which costs only time.
     */
    int[][] deal(int slabs, Runnable checkpoint) {
        int classCount = classes.map(KeyClasses::classCount).orElse(1);
        int[] ends = new int[classCount];
        forEachMember(checkpoint, (_, ofClass) -> ends[ofClass]++, classCount);
        int[] next = new int[classCount];
        int total = 0;
        for (int ofClass : sorted(IntStream.range(0, classCount))) {
            next[ofClass] = total;
            total = Math.addExact(total, ends[ofClass]);
            ends[ofClass] = total;
        }
        int each = Math.max(1, Math.ceilDiv(total, slabs));
        int[][] dealt = new int[slabs][];
        for (int slab = 0; slab < slabs; slab++) {
            dealt[slab] = new int[Math.clamp(total - (long) slab * each, 0, each)];
            Arrays.fill(dealt[slab], KeyIds.NONE);
        }
        forEachMember(
                checkpoint,
                (id, ofClass) -> {
                    int at = next[ofClass];
                    if (at < ends[ofClass]) {
                        dealt[at / each][at % each] = id;
                        next[ofClass]++;
                    }
                },
                classCount);
        return dealt;
    }

    /** Some classes, in their order. */
    int[] sorted(IntStream some) {
        return some.boxed()
                .sorted((one, other) -> classes.orElseThrow().compare(one, other))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private interface Members {
        void accept(int id, int ofClass);
    }

    /** Without classes each number is a member, of the class 0, so that neighbouring numbers have neighbouring slots. */
    private void forEachMember(Runnable checkpoint, Members out, int classCount) {
        KeyClasses known = classes.orElse(null);
        BitSet seen = new BitSet();
        IntConsumer once = id -> {
            if (id != KeyIds.NONE && !seen.get(id)) {
                seen.set(id);
                int only = known.classOf(id);
                if (only != KeyClasses.SEVERAL) {
                    giveBelow(classCount, id, only, out);
                    return;
                }
                for (int ofClass : known.classesOf(id)) {
                    giveBelow(classCount, id, ofClass, out);
                }
            }
        };
        for (LearntNumbers numbers : numberings) {
            IntConsumer each = known != null ? once : id -> out.accept(id, 0);
            paced(numbers.count(), checkpoint, number -> each.accept(numbers.id(number)));
        }
        paced(known == null ? 0 : known.keys(), checkpoint, once);
    }

    private static void giveBelow(int classCount, int id, int ofClass, Members out) {
        if (ofClass != KeyClasses.NONE && ofClass < classCount) {
            out.accept(id, ofClass);
        }
    }

    /** Runs a step for each number below a count, and the checkpoint now and then. */
    static void paced(int count, Runnable checkpoint, IntConsumer step) {
        for (int number = 0; number < count; number++) {
            if (number % KEYS_AT_ONCE == 0) {
                checkpoint.run();
            }
            step.accept(number);
        }
    }
}
