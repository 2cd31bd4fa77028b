package io.cutline.joinindex.build;

import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.ShardStore;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** It has no rows of its own, and only says how far it has been written. */
final class HollowShard implements InvocationHandler {
    private final ShardStore.Settings settings;
    final LiveShard live = (LiveShard)
            Proxy.newProxyInstance(LiveShard.class.getClassLoader(), new Class<?>[] {LiveShard.class}, this);
    final AtomicLong seqNo;

    HollowShard(UUID index, int number, long rows) {
        seqNo = new AtomicLong(rows);
        settings = new ShardStore.Settings(index, number, number, Integer.MAX_VALUE);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public Object invoke(Object proxy, Method method, Object[] arguments) {
        return switch (method.getName()) {
            case "settings" -> settings;
            case "maxSeqNo", "count" -> seqNo.get();
            case "floorSeqNo" -> 0L;
            case "openReader" -> new Shard.Opened.Ready(reader((long) arguments[0]));
            case "isClosed" -> false;
            case "hashCode" -> settings.shard();
            case "equals" -> proxy == arguments[0];
            default -> null;
        };
    }

    ShardReader reader(long at) {
        return new PartsReader(live, at, List.of(), () -> {});
    }
}
