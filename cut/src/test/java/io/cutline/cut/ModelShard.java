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
    long bytesPerRow;
    long otherBytes;
    long weighedThrough = -1;
    private long floor = -1;

    ModelShard(CutWorld world, LongSupplier maxSeqNo) {
        this.world = world;
        shard = (Shard) Proxy.newProxyInstance(
                Shard.class.getClassLoader(),
                new Class<?>[] {Shard.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "maxSeqNo" -> maxSeqNo.getAsLong();
                    case "lease" -> lease(arguments[0], (Long) arguments[1], (Duration) arguments[2]);
                    case "historyFrom" -> historyFrom((Long) arguments[0], maxSeqNo.getAsLong());
                    case "weighHistory" -> {
                        weighedThrough = maxSeqNo.getAsLong();
                        yield null;
                    }
                    case "equals" -> isOwn(arguments[0]);
                    default -> method.invoke(this, arguments);
                });
    }

    @SuppressWarnings("ReferenceEquality") // This is how the proxy does equals.
    private boolean isOwn(Object other) {
        return other == shard;
    }

    /** Every write supersedes a row. */
    private Shard.History historyFrom(long seqNo, long maxSeqNo) {
        long from = Math.max(seqNo, floor);
        long rows = from < maxSeqNo ? maxSeqNo - from : 0;
        long weighed = from < weighedThrough ? weighedThrough - from : 0;
        return new Shard.History(from, rows, weighed * bytesPerRow, rows * bytesPerRow + otherBytes);
    }

    private Lease lease(Object holder, long seqNo, Duration duration) {
        // A real shard keeps all for its first minute, by when it has been given a number.
        floor = seqNo == Long.MAX_VALUE ? floor : Math.max(floor, seqNo);
        return leases.put(holder, new Lease(seqNo, world.sim.nowNanos() + duration.toNanos()));
    }

    /** The lowest number that is leased just now and was never let go, or the highest of all if none is. */
    long leased() {
        return leases.values().stream()
                .filter(lease -> lease.untilNanos() > world.sim.nowNanos())
                .mapToLong(lease -> Math.max(floor, lease.seqNo()))
                .reduce(Long.MAX_VALUE, Math::min);
    }
}
