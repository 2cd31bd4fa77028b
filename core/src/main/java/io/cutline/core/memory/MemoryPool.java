package io.cutline.core.memory;

import io.cutline.core.settings.NodeSetting;
import io.cutline.core.settings.NodeSettings;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Function;

/**
 * All the memory that a node accounts for: one capacity on the heap, and one outside it. Thread-safe, with no lock.
 *
 * <p>Each child has a guarantee, which is kept free for it, and a limit. Between the two it shares what is left with the others.
 * There is one rule: the children's claims add up to no more than the capacity, where a child's claim is the larger of its
 * guarantee and what it holds.
 */
public final class MemoryPool {
    /** More than any heap, and safe to add up. */
    static final long UNLIMITED = Long.MAX_VALUE / 64;

    /** A longer queue of writes would only wait longer. */
    private static final long MOST_WRITE_BYTES = 64 << 20;

    private record Share(long guaranteedBytes, long limitBytes) {}

    private final Map<MemoryUse, ChildPool> children = new EnumMap<>(MemoryUse.class);

    private MemoryPool(long heapBytes, long nativeBytes, Function<MemoryUse, Share> shares) {
        MemoryUse[] uses = MemoryUse.values();
        ChildPool[] all = new ChildPool[uses.length];
        for (int i = 0; i < uses.length; i++) {
            Share share = shares.apply(uses[i]);
            long limitBytes = Math.min(share.limitBytes, UNLIMITED);
            long capacityBytes = uses[i].isOnHeap() ? heapBytes : nativeBytes;
            all[i] = new ChildPool(
                    uses[i], all, capacityBytes, Math.min(share.guaranteedBytes, limitBytes), limitBytes, null);
            children.put(uses[i], all[i]);
        }
        assert children().stream().allMatch(child -> child.freeBytes() >= 0) : "the guarantees exceed the capacity";
    }

    public static MemoryPool of(NodeSettings settings) {
        long heap = settings.get(NodeSetting.MEMORY);
        long offHeap = settings.get(NodeSetting.OFF_HEAP_MEMORY);
        long percent = heap / 100;
        return new MemoryPool(heap, offHeap, use -> switch (use) {
            case PLANS -> new Share(percent, 4 * percent);
            case COLUMNS -> new Share(8 * percent, heap);
            case MEMTABLES -> new Share(12 * percent, 24 * percent);
            case WIDE_DOCUMENTS, LOGS, CONNECTIONS, SHORT_REQUESTS, SEGMENTS -> new Share(0, heap);
            case FIELDS -> new Share(0, 25 * percent);
            case QUERIES -> new Share(6 * percent, settings.get(NodeSetting.NODE_QUERY_MEMORY));
            case SQL_REQUESTS -> new Share(percent, 9 * percent / 2);
            case HTTP_REQUESTS -> new Share(8 * percent, 18 * percent);
            case WRITES -> new Share(6 * percent, MOST_WRITE_BYTES);
            case OFF_HEAP_COLUMNS -> new Share(offHeap / 8, offHeap);
            case PROJECTIONS -> new Share(offHeap / 3, offHeap);
        });
    }

    /** Children that have these limits, or none, and do not compete. For parts that run without a node, as in tests. */
    public static MemoryPool withLimits(Map<MemoryUse, Long> limits) {
        return new MemoryPool(UNLIMITED * 16, UNLIMITED * 16, use -> new Share(0, limits.getOrDefault(use, UNLIMITED)));
    }

    /** The one child of such a pool. */
    public static ChildPool alone(MemoryUse use, long limitBytes) {
        return withLimits(Map.of(use, limitBytes)).child(use);
    }

    public ChildPool child(MemoryUse use) {
        return children.get(use);
    }

    public Collection<ChildPool> children() {
        return children.values();
    }
}
