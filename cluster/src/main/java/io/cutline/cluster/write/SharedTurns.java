package io.cutline.cluster.write;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Lookup;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/**
 * Keeps the reads of one request from each waiting for a slow node's writes anew. Thread-safe.
 *
 * <p>A read takes a turn in its leader's line, so that no write which had failed appears after it. Once one has been slow, a count takes
 * one turn for all that group's documents, and the later reads need none. Not sooner, since a count costs the group's writers a round trip.
 */
public final class SharedTurns {
    private static final long SLOW_NANOS = Duration.ofMillis(150).toNanos();

    private final Documents documents;
    private final LeaderCall.Context context;
    private final Set<UUID> slowGroups = ConcurrentHashMap.newKeySet();

    /** Whether the count was answered. */
    private final Map<UUID, CompletableFuture<Boolean>> turnsByGroup = new ConcurrentHashMap<>();

    SharedTurns(Documents documents, LeaderCall.Context context) {
        this.documents = documents;
        this.context = context;
    }

    /** As {@link Documents#get(IndexInfo, String, IntConsumer)}. */
    public CompletableFuture<Lookup> get(IndexInfo index, String id, IntConsumer makeRoom) {
        GroupInfo group = index.groupOf(index.shardOf(id));
        if (slowGroups.contains(group.id())) {
            return turnsByGroup
                    .computeIfAbsent(
                            group.id(),
                            _ -> LeaderCall.start(context, index, group, new Operation.Count())
                                    .handle((_, failure) -> failure == null))
                    .thenCompose(hasHadItsTurn -> documents.get(index, id, hasHadItsTurn, makeRoom));
        }
        long beganNanos = context.scheduler().nanoTime();
        return documents.get(index, id, makeRoom).thenApply(lookup -> {
            if (context.scheduler().nanoTime() - beganNanos > SLOW_NANOS) {
                slowGroups.add(group.id());
            }
            return lookup;
        });
    }
}
