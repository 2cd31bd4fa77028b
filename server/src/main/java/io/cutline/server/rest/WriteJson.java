package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Version;
import io.cutline.shard.WriteResult;
import java.io.IOException;

/** The result of a write as JSON, which is the same alone and in a bulk. */
final class WriteJson {
    private WriteJson() {}

    static int status(WriteResult result) {
        return switch (result) {
            case WriteResult.Applied(var effect, var _) -> effect == WriteResult.Effect.CREATED ? 201 : 200;
            case WriteResult.Unchanged _ -> 200;
            case WriteResult.NothingToDelete _ -> 404;
            case WriteResult.Failed(var code, var _) -> code.httpStatus();
        };
    }

    /** The fields of a write that reached its index. */
    static void fields(JsonGenerator json, IndexInfo index, String id, WriteResult result) throws IOException {
        identity(json, index, id);
        switch (result) {
            case WriteResult.Applied(var effect, var version) -> {
                version(json, version);
                outcome(
                        json,
                        index,
                        switch (effect) {
                            case CREATED -> "created";
                            case UPDATED -> "updated";
                            case DELETED -> "deleted";
                        });
            }
            case WriteResult.Unchanged(var version) -> {
                version(json, version);
                outcome(json, index, "noop");
            }
            case WriteResult.NothingToDelete(var deleted) -> {
                // Clients insist on these fields. No write has the number -1.
                version(json, deleted.orElse(new Version(-1, 0, 0)));
                outcome(json, index, "not_found");
            }
            case WriteResult.Failed failed -> error(json, failed);
        }
    }

    static void identity(JsonGenerator json, IndexInfo index, String id) throws IOException {
        json.writeStringField("_index", index.name());
        json.writeStringField("_id", id);
        json.writeNumberField("_shard", index.shardOf(id));
    }

    static void version(JsonGenerator json, Version version) throws IOException {
        json.writeNumberField("_version", version.number());
        json.writeNumberField("_seq_no", version.seqNo());
        json.writeNumberField("_primary_term", version.term());
    }

    static void error(JsonGenerator json, WriteResult.Failed failed) throws IOException {
        json.writeObjectFieldStart("error");
        json.writeStringField("type", failed.code().restType());
        json.writeStringField("reason", failed.reason());
        json.writeEndObject();
    }

    static void shards(JsonGenerator json, int total, int successful, int failed) throws IOException {
        json.writeObjectFieldStart("_shards");
        json.writeNumberField("total", total);
        json.writeNumberField("successful", successful);
        json.writeNumberField("failed", failed);
        json.writeEndObject();
    }

    /** An acknowledgement speaks for a majority of the replicas. The rest follow. */
    private static void outcome(JsonGenerator json, IndexInfo index, String result) throws IOException {
        json.writeStringField("result", result);
        int members = index.groups().getFirst().members().size();
        shards(json, index.settings().replicas() + 1, members / 2 + 1, 0);
    }
}
