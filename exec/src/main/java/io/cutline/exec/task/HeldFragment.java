package io.cutline.exec.task;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.Memory;
import io.cutline.shard.ShardStore;

/** A fragment that has reached a worker. The first request to need it decodes it. */
final class HeldFragment implements FragmentCache.Held {
    private final Packed packed;

    private final Memory memory;
    private final ShardStore store;
    private OpenFragment open;

    HeldFragment(Packed packed, Memory memory, ShardStore store) {

        this.packed = packed;
        this.memory = memory;
        this.store = store;
    }

    synchronized OpenFragment open() {
        if (open == null) {
            open = CpuScheduler.keepingCore(() -> new OpenFragment(packed, memory, store));
        }
        return open;
    }

    boolean isLarge() {
        return packed.isLarge();
    }

    @Override
    public void drop() {
        memory.close();
    }
}
