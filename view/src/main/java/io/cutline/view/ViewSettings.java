package io.cutline.view;

import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSetting;

/**
 * @param pool for what this node keeps for repeated queries, up to {@code cutline.view_memory}. 0 turns views off
 * @param owners {@code cutline.view_owners}: at most this many nodes keep the answers of queries that have the same largest index. Each fetches all its changes
 * @param eager {@code cutline.view_eager}: keep a view whatever it costs. For tests
 */
public record ViewSettings(ChildPool pool, int owners, boolean eager) {
    /** For views that share no pool. */
    public ViewSettings(long memoryBytes, int owners, boolean eager) {
        this(MemoryPool.alone(MemoryUse.VIEWS, memoryBytes), owners, eager);
    }

    public long memoryBytes() {
        return pool.limitBytes();
    }

    /** As this node's settings say. */
    public static ViewSettings in(MemoryPool pool) {
        return new ViewSettings(
                pool.child(MemoryUse.VIEWS), NodeSetting.VIEW_OWNERS.count(), NodeSetting.VIEW_EAGER.isOn());
    }
}
