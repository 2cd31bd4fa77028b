package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Json;
import io.cutline.snapshot.Summary;
import io.cutline.snapshot.archive.Begun;
import io.cutline.snapshot.archive.Ended;
import io.cutline.snapshot.archive.Tally;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** Snapshots as OpenSearch describes them, and with their cuts. */
final class SnapshotJson {
    private SnapshotJson() {}

    static ObjectNode describe(Summary snapshot, boolean withSeqNos) {
        ObjectNode json = head(snapshot);
        ArrayNode indices = json.putArray("indices");
        json.putArray("data_streams");
        snapshot.begun().ifPresent(begun -> {
            ObjectNode cut = json.putObject("cut").put("id", Long.toString(begun.cutId()));
            for (Begun.Index index : begun.indices()) {
                indices.add(index.name());
                if (withSeqNos) {
                    Arrays.stream(index.seqNos())
                            .forEach(cut.withObjectProperty("seq_no").putArray(index.name())::add);
                }
            }
            if (!begun.metadata().isEmpty()) {
                json.set("metadata", Json.parse(begun.metadata().getBytes(StandardCharsets.UTF_8), "metadata"));
            }
        });
        putTime(json, "start_time", snapshot.startMillis());
        snapshot.ended().ifPresent(ended -> putTime(json, "end_time", ended.endMillis()));
        json.put("duration_in_millis", durationMillis(snapshot));
        json.putArray("failures");
        putShards(
                json,
                snapshot.shards(),
                failedShards(snapshot),
                snapshot.tally().shards());
        return json;
    }

    static ObjectNode status(Summary snapshot, String repository) {
        Tally tally = snapshot.tally();
        ObjectNode json = head(snapshot).put("repository", repository);
        json.putObject("shards_stats")
                .put("initializing", 0)
                .put("started", snapshot.shards() - tally.shards() - failedShards(snapshot))
                .put("finalizing", 0)
                .put("done", tally.shards())
                .put("failed", failedShards(snapshot))
                .put("total", snapshot.shards());
        ObjectNode stats = json.putObject("stats");
        stats.putObject("incremental").put("file_count", tally.sentFiles()).put("size_in_bytes", tally.sentBytes());
        stats.putObject("total").put("file_count", tally.files()).put("size_in_bytes", tally.bytes());
        stats.put("start_time_in_millis", snapshot.startMillis()).put("time_in_millis", durationMillis(snapshot));
        json.putObject("indices");
        return json;
    }

    static CatTable table(List<Summary> snapshots) {
        CatTable table = new CatTable(
                "id",
                "status",
                "start_epoch",
                "end_epoch",
                "duration",
                "indices",
                "successful_shards",
                "failed_shards",
                "total_shards",
                "reason");
        for (Summary snapshot : snapshots) {
            table.add(
                    snapshot.name().name(),
                    snapshot.state(),
                    snapshot.startMillis() / 1000,
                    snapshot.ended().map(Ended::endMillis).orElse(0L) / 1000,
                    durationMillis(snapshot) + "ms",
                    snapshot.begun().map(begun -> begun.indices().size()).orElse(0),
                    snapshot.tally().shards(),
                    failedShards(snapshot),
                    snapshot.shards(),
                    snapshot.reason());
        }
        return table;
    }

    static ObjectNode restored(String snapshot, List<IndexInfo> indices) {
        ObjectNode json = Json.object().put("snapshot", snapshot);
        indices.stream().map(IndexInfo::name).forEach(json.putArray("indices")::add);
        int shards =
                indices.stream().mapToInt(index -> index.settings().shards()).sum();
        putShards(json, shards, 0, shards);
        return json;
    }

    private static ObjectNode head(Summary snapshot) {
        ObjectNode json = Json.object()
                .put("snapshot", snapshot.name().name())
                .put("uuid", snapshot.name().id().toString())
                .put("state", snapshot.state().name());
        if (!snapshot.reason().isEmpty()) {
            json.put("reason", snapshot.reason());
        }
        return json.put(
                "include_global_state",
                snapshot.begun().map(Begun::withGlobalState).orElse(false));
    }

    private static void putTime(ObjectNode json, String name, long millis) {
        json.put(name, Instant.ofEpochMilli(millis).toString()).put(name + "_in_millis", millis);
    }

    private static void putShards(ObjectNode json, int total, int failed, int successful) {
        json.putObject("shards").put("total", total).put("failed", failed).put("successful", successful);
    }

    private static int failedShards(Summary snapshot) {
        return snapshot.state() == Summary.State.FAILED
                ? snapshot.shards() - snapshot.tally().shards()
                : 0;
    }

    private static long durationMillis(Summary snapshot) {
        long untilMillis = snapshot.state() == Summary.State.IN_PROGRESS
                ? System.currentTimeMillis()
                : snapshot.ended().map(Ended::endMillis).orElse(0L);
        return Math.max(0, untilMillis - snapshot.startMillis());
    }
}
