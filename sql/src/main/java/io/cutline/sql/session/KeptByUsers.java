package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.settings.NodeSetting;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Adds up what each user's sessions keep outside the engine: statements, parameters, settings and the answers of searches. A user whose
 * role limits {@code query_memory} may keep that much in all, or a quarter of the node's memory for queries if that is more.
 * Nothing takes these back, so all users together must leave some of that memory to running queries. Thread-safe.
 */
final class KeptByUsers {
    private static final int SHARE = 4;

    /** A user who keeps less than one part in this many of the memory for queries may have half of what the others must leave. */
    private static final int MODEST_SHARE = 32;

    /** A session may always keep this much, so that its user can still connect and ask. */
    private static final long FREE_BYTES = 4 << 10;

    private final Map<String, Long> bytesByUser = new ConcurrentHashMap<>();
    private final AtomicLong allBytes = new AtomicLong();
    private final ChildPool queries;

    KeptByUsers(ChildPool queries) {
        this.queries = queries;
    }

    Share shareOf(Caller caller) {
        return new Share(caller);
    }

    /** One session's part, for its thread. */
    final class Share {
        private final Caller caller;
        private long ownBytes;

        private Share(Caller caller) {
            this.caller = caller;
        }

        /** Throws unless the session may keep so much in all. */
        void require(long bytes) {
            caller.limit(Limit.Resource.QUERY_MEMORY).ifPresent(limit -> {
                long most = Math.max(limit.value(), queries.limitBytes() / SHARE);
                if (bytes > FREE_BYTES && bytesByUser.getOrDefault(caller.name(), 0L) - ownBytes + bytes > most) {
                    throw ErrorCode.OUT_OF_MEMORY.error(
                            "the prepared statements, parameters, settings and answers of user [",
                            caller.name(),
                            "] would take over ",
                            most,
                            " bytes, which is the most under ",
                            limit.describe());
                }
            });
            long limit = queries.limitBytes();
            long mostOfAll = limit - limit / partsWithOneLeft(bytes, limit);
            if (bytes > FREE_BYTES && allBytes.get() - ownBytes + bytes > mostOfAll) {
                throw ErrorCode.OUT_OF_MEMORY.error(
                        "the prepared statements, parameters, settings and answers of all sessions would take over ",
                        mostOfAll,
                        " bytes, which is the most under ",
                        NodeSetting.NODE_QUERY_MEMORY.key());
            }
        }

        /** As {@link #require}, for what may stay for good. The same parts must be left of what other uses leave to queries now. */
        void requireLasting(long bytes) {
            require(bytes);
            long kept = allBytes.get() - ownBytes + bytes;
            long needed = kept + kept / (partsWithOneLeft(bytes, kept) - 1);
            if (bytes > FREE_BYTES
                    && needed > Math.max(queries.guaranteedBytes(), queries.usedBytes())
                    && !queries.makeRoom(needed - queries.usedBytes())) {
                throw ErrorCode.OUT_OF_MEMORY.error(
                        "the prepared statements of all sessions would leave queries too little of ",
                        NodeSetting.NODE_QUERY_MEMORY.key(),
                        " while other work fills ",
                        NodeSetting.MEMORY.key());
            }
        }

        private int partsWithOneLeft(long bytes, long wholeBytes) {
            long usersBytes = bytesByUser.getOrDefault(caller.name(), 0L) - ownBytes + bytes;
            return usersBytes < wholeBytes / MODEST_SHARE ? 2 * SHARE : SHARE;
        }

        void set(long bytes) {
            if (bytes != ownBytes) {
                bytesByUser.merge(caller.name(), bytes - ownBytes, (all, more) -> all + more == 0 ? null : all + more);
                allBytes.addAndGet(bytes - ownBytes);
                ownBytes = bytes;
            }
        }
    }
}
