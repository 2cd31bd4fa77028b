package io.cutline.cluster.admin;

import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.MetadataClient;
import io.cutline.cluster.write.Documents;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * After a loss of metadata, shards still judge documents by the fields and rules that it has forgotten. Its leader's node asks each index's
 * groups for those, and puts them back. For one thread.
 */
public final class ForgottenMappings {
    public static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** So that a cluster with many indices is not asked about all at once. */
    private static final int BEGUN_AT_A_LOOK = 16;

    private record Asked(UUID index, int rescues) {}

    private final MetadataClient metadata;
    private final Documents documents;
    private final Map<Asked, CompletableFuture<?>> recalls = new HashMap<>();

    public ForgottenMappings(MetadataClient metadata, Documents documents) {
        this.metadata = metadata;
        this.documents = documents;
    }

    public void look() {
        ClusterState state = metadata.state();
        int rescues = state.metadata().rescue().number();
        if (rescues == 0
                || !metadata.leader().equals(Optional.of(metadata.self().name()))) {
            recalls.clear();
            return;
        }
        Map<Asked, IndexInfo> due = new HashMap<>();
        state.shown().indices().values().stream()
                .filter(IndexInfo::open)
                .forEach(index -> due.put(new Asked(index.uuid(), rescues), index));
        recalls.keySet().retainAll(due.keySet());
        due.keySet().removeAll(recalls.keySet());
        if (due.isEmpty()) {
            recalls.values().removeIf(CompletableFuture::isCompletedExceptionally);
        }
        due.keySet().stream().limit(BEGUN_AT_A_LOOK).forEach(asked -> recalls.put(asked, recall(due.get(asked))));
    }

    private CompletableFuture<?> recall(IndexInfo index) {
        return documents.groupMappings(index).thenCompose(mappings -> {
            List<Command> steps = mappings.stream()
                    .distinct()
                    .filter(held -> index.mapping().including(held).isNewerThan(index.mapping()))
                    .<Command>map(held -> new Command.RecallMapping(index.name(), index.uuid(), held))
                    .toList();
            Command all = new Command.Together(steps);
            // One that would be refused is not logged again and again.
            all.applyTo(metadata.state());
            return steps.isEmpty() ? CompletableFuture.completedFuture(0L) : metadata.submit(all);
        });
    }
}
