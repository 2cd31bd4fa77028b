package io.cutline.server.search;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends the batches of a {@link DeleteByQuery}, sends again what the shards had no room for, and counts what became of it all. */
final class Deleter {
    private static final int MOST_FAILURES_SHOWN = 100;
    private static final Duration FIRST_RETRY = Duration.ofMillis(100);
    private static final int MOST_RETRIES_OF_A_BATCH = 10;

    private final Function<List<Write>, List<WriteResult>> shards;
    private final Consumer<Duration> pause;
    private final boolean passesConflicts;
    private final ArrayNode failures = Json.MAPPER.createArrayNode();
    private long total;
    private long deleted;
    private long conflicts;
    private long batches;
    private long retries;

    /**
     * @param shards throws only if it has sent nothing
     * @param pause throws once the request has been cancelled
     */
    Deleter(Function<List<Write>, List<WriteResult>> shards, Consumer<Duration> pause, boolean passesConflicts) {
        this.shards = shards;
        this.pause = pause;
        this.passesConflicts = passesConflicts;
    }

    /** Throws if no more should be sent. What was deleted until then has been counted. */
    void delete(String index, List<Write> batch) {
        List<WriteResult> results = shards.apply(batch);
        total += batch.size();
        batches++;
        List<Write> left = count(index, batch, results, true);
        for (int retry = 0; !left.isEmpty(); retry++) {
            pause.accept(FIRST_RETRY.multipliedBy(1L << retry));
            retries++;
            left = count(index, left, shards.apply(left), retry + 1 < MOST_RETRIES_OF_A_BATCH);
        }
    }

    /** Gives those that the shards had no room for. */
    private List<Write> count(String index, List<Write> deletes, List<WriteResult> results, boolean mayRetry) {
        List<Write> refused = new ArrayList<>();
        Optional<WriteResult.Failed> worst = Optional.empty();
        for (int i = 0; i < results.size(); i++) {
            if (!(results.get(i) instanceof WriteResult.Failed failed)) {
                deleted++;
            } else if ((failed.code() == ErrorCode.OVERLOADED || failed.code() == ErrorCode.SEALED) && mayRetry) {
                refused.add(deletes.get(i));
            } else {
                boolean isConflict = failed.code() == ErrorCode.VERSION_CONFLICT;
                conflicts += isConflict ? 1 : 0;
                if (!isConflict || !passesConflicts) {
                    show(index, deletes.get(i).id(), failed);
                    worst = isConflict && worst.isPresent() ? worst : Optional.of(failed);
                }
            }
        }
        if (worst.isPresent()) {
            throw worst.get().code().error(worst.get().reason());
        }
        return refused;
    }

    private void show(String index, String id, WriteResult.Failed failed) {
        if (failures.size() < MOST_FAILURES_SHOWN) {
            failures.addObject()
                    .put("index", index)
                    .put("id", id)
                    .put("status", failed.code().httpStatus())
                    .putObject("cause")
                    .put("type", failed.code().restType())
                    .put("reason", failed.reason());
        }
    }

    boolean hasSent() {
        return batches > 0;
    }

    long deleted() {
        return deleted;
    }

    void addTo(ObjectNode report) {
        report.put("total", total)
                .put("deleted", deleted)
                .put("batches", batches)
                .put("version_conflicts", conflicts);
        report.putObject("retries").put("bulk", retries).put("search", 0);
        report.set("failures", failures);
    }
}
