package io.cutline.server.security;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Checks one password at a time, so that however many guess at once, they get one core. Hosts take turns, and so do the names that one
 * host claims. So a login waits for about one guess of each other host, and not for all of them. Thread-safe.
 */
final class LoginQueue {
    private final LoadingCache<List<String>, Semaphore> gates =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(1, true)));

    boolean inTurn(String host, String name, BooleanSupplier check) {
        List<Semaphore> passed = Stream.of(List.of(host, name), List.of(host), List.<String>of())
                .map(gates::getUnchecked)
                .toList();
        passed.forEach(Semaphore::acquireUninterruptibly);
        try {
            return check.getAsBoolean();
        } finally {
            passed.reversed().forEach(Semaphore::release);
        }
    }
}
