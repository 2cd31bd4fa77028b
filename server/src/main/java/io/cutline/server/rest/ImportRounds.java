package io.cutline.server.rest;

import com.google.common.primitives.Ints;
import io.cutline.metadata.Admin;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Request;
import io.cutline.shard.Write;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Keeps {@code cutline import} from writing what a query has deleted since it was read, which leaves no tombstone. Each of its writes
 * names the round in which it was read, and a deletion by query ends the rounds so far before it takes its cut.
 */
public final class ImportRounds {
    static final String NAME = "import_round";

    /** How long a round outlasts the start of the next, so that an import gets on however often queries delete. */
    private static final Duration OVERLAP = Duration.ofSeconds(2);

    private ImportRounds() {}

    /** Gives a request's writes its round, if it names one. A restore's are copies too, in a round that never ends. */
    static UnaryOperator<Write> of(Request request) {
        int round = RestoreKey.isIn(request)
                ? Integer.MAX_VALUE
                : Ints.saturatedCast(Conditions.count(NAME, request.param(NAME).orElse("0")));
        UnaryOperator<Write> zones = RestoreKey.zonesOf(request);
        return round == 0 ? UnaryOperator.identity() : write -> zones.apply(write.readInRound(round));
    }

    /** Completes when whatever an import has read so far is in the index, or never will be. */
    public static CompletableFuture<?> end(Admin admin, IndexInfo index) {
        return admin.beginImportRound(index, 0)
                .thenComposeAsync(
                        next -> admin.beginImportRound(index, next),
                        CompletableFuture.delayedExecutor(OVERLAP.toMillis(), TimeUnit.MILLISECONDS));
    }
}
