package io.cutline.ingest;

import io.cutline.core.access.Caller;
import io.cutline.core.cpu.Team;
import io.cutline.metadata.ClientPresence;
import io.cutline.shard.Write;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * For whom some writes are made.
 *
 * @param client is looked for before each attempt, on whichever thread that is made
 * @param coverWork is told the most memory that the work is about to take, and throws if there is no room
 * @param importRound in which an import read the documents, or 0. See {@link ImportRounds}
 * @param application what the client calls itself
 */
public record WriteRequest(
        Caller caller,
        ClientPresence client,
        LongConsumer coverWork,
        RestoreClaim restore,
        int importRound,
        String application) {
    /** For a client's own writes, which are no copies. */
    public WriteRequest(Caller caller, ClientPresence client, LongConsumer coverWork) {
        this(caller, client, coverWork, RestoreClaim.NONE, 0, "");
    }

    /** Empty for a restore or an import, which take only what others leave. */
    Optional<Team> team() {
        return restore.isMade() || importRound != 0 ? Optional.empty() : Optional.of(caller.team(application));
    }

    Write inItsRound(Write write) {
        if (restore.isMade()) {
            return restore.asCopy(write);
        }
        return importRound == 0 ? write : write.readInRound(importRound);
    }
}
