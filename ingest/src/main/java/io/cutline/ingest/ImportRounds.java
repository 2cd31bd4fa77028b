package io.cutline.ingest;

import io.cutline.metadata.Admin;
import io.cutline.metadata.IndexInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps {@code cutline import} from writing what a query has deleted since it was read, which leaves no tombstone. Each of its writes
 * names the round in which it was read, and a deletion by query ends the rounds so far before it takes its cut.
 */
public final class ImportRounds {
    /** How long a round outlasts the start of the next, so that an import gets on however often queries delete. */
    private static final Duration OVERLAP = Duration.ofSeconds(2);

    private ImportRounds() {}

    /** Completes when whatever an import has read so far is in the index, or never will be. */
    public static CompletableFuture<?> end(Admin admin, IndexInfo index) {
        return admin.beginImportRound(index, 0)
                .thenComposeAsync(
                        next -> admin.beginImportRound(index, next),
                        CompletableFuture.delayedExecutor(OVERLAP.toMillis(), TimeUnit.MILLISECONDS));
    }
}
