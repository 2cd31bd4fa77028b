package io.cutline.exec.coordinator;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.MetadataView;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.numbering.Numberings;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Tells the nodes that have replicas of this one's shards what queries ask of those, so that each can take them over at full speed. */
record ReplicaWarmer(Transport transport, MetadataView catalog, Readiness indices, Numberings numberings) {
    private static final Rpc<WarmHints, Rpc.Empty> WISH =
            Rpc.of("join.wish", Rpc.Lane.QUERY, WarmHints.class, Rpc.Empty.class);

    /** Well within the time for which a new epoch is announced. */
    private static final Duration TELL_EVERY = Duration.ofSeconds(2);

    void serve(Scheduler scheduler, Executor executor) {
        transport.serve(
                WISH,
                (_, wishes) -> CompletableFuture.runAsync(() -> prepareFor(wishes), executor)
                        .thenApply(_ -> Rpc.Empty.INSTANCE));
        scheduler.repeat(
                TELL_EVERY,
                () -> Lists.concat(indices.wishes(), numberings.wishes()).forEach(this::tell));
    }

    private void prepareFor(WarmHints wishes) {
        numberings.prepareFor(wishes);
        indices.prepareFor(wishes);
    }

    private void tell(WarmHints wishes) {
        catalog.state().indices().values().stream()
                .filter(index -> index.uuid().equals(wishes.index()))
                .flatMap(index -> index.groups().stream())
                .filter(group -> group.readers().contains(transport.self()))
                .flatMap(group -> group.readers().stream())
                .filter(node -> !node.equals(transport.self()))
                .distinct()
                .forEach(twin -> {
                    var _ = transport.call(twin, WISH, wishes, TELL_EVERY);
                });
    }
}
