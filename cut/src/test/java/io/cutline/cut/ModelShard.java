package io.cutline.cut;

import io.cutline.shard.Shard;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** A replica of which cuts can see only its newest number and its leases. */
final class ModelShard {
    private record Lease(long seqNo, long untilNanos) {}

    final Shard shard;
    private final CutWorld world;
    private final Map<Object, Lease> leases = new HashMap<>();

    ModelShard(CutWorld world, LongSupplier maxSeqNo) {
        this.world = world;
        shard = (Shard) Proxy.newProxyInstance(
                Shard.class.getClassLoader(), new Class<?>[] {Shard.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("lease")) {
                        return maxSeqNo.getAsLong();
                    }
                    long untilNanos = world.sim.nowNanos() + ((Duration) arguments[2]).toNanos();
                    leases.put(arguments[0], new Lease((Long) arguments[1], untilNanos));
                    return null;
                });
    }

    /** The lowest number that is leased just now, or the highest of all if none is. */
    long leased() {
        return leases.values().stream()
                .filter(lease -> lease.untilNanos() > world.sim.nowNanos())
                .mapToLong(Lease::seqNo)
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
