package io.cutline.exec.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Counts the queries that each user has open on this node, where a role limits them. Thread-safe. */
public final class OpenQueries {
    /** One query in the count. Closing it again does nothing. */
    public interface Counted extends AutoCloseable {
        @Override
        void close();
    }

    private final String node;
    private final Multiset<String> byUser = HashMultiset.create();

    OpenQueries(String node) {
        this.node = node;
    }

    /** Refuses a caller who has as many open as a role allows, whether they wait, run or are idle. */
    public synchronized Counted countQuery(Caller caller) {
        Optional<Limit> limit = caller.limit(Limit.Resource.CONCURRENT_QUERIES);
        if (limit.isPresent() && byUser.count(caller.name()) >= limit.get().value()) {
            throw ErrorCode.OVER_ROLE_LIMIT.error(
                    "user [",
                    caller.name(),
                    "] already has as many queries open on node [",
                    node,
                    "] as ",
                    limit.get().describe(),
                    " allows");
        }
        return countAnswer(caller);
    }

    /** An answer that is still being sent counts as a query, but is never refused. */
    public synchronized Counted countAnswer(Caller caller) {
        if (caller.limit(Limit.Resource.CONCURRENT_QUERIES).isEmpty()) {
            return () -> {};
        }
        byUser.add(caller.name());
        AtomicBoolean isOpen = new AtomicBoolean(true);
        return () -> {
            if (isOpen.getAndSet(false)) {
                uncount(caller.name());
            }
        };
    }

    private synchronized void uncount(String user) {
        byUser.remove(user);
    }
}
