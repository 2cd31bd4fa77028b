package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.Version;
import io.cutline.shard.WriteResult;
import java.io.IOException;

/** The result of a write as JSON, which is the same alone and in a bulk. */
final class WriteJson {
    // A bulk repeats these for each item, so they are encoded once.
    private static final SerializedString INDEX = new SerializedString("_index");
    private static final SerializedString ID = new SerializedString("_id");
    private static final SerializedString SHARD = new SerializedString("_shard");
    private static final SerializedString VERSION = new SerializedString("_version");
    private static final SerializedString SEQ_NO = new SerializedString("_seq_no");
    private static final SerializedString PRIMARY_TERM = new SerializedString("_primary_term");
    private static final SerializedString SHARDS = new SerializedString("_shards");
    private static final SerializedString TOTAL = new SerializedString("total");
    private static final SerializedString SUCCESSFUL = new SerializedString("successful");
    private static final SerializedString FAILED = new SerializedString("failed");
    private static final SerializedString RESULT = new SerializedString("result");
    private static final SerializedString STATUS = new SerializedString("status");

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
        text(json, INDEX, index.name());
        text(json, ID, id);
        number(json, SHARD, index.shardOf(id));
    }

    static void version(JsonGenerator json, Version version) throws IOException {
        number(json, VERSION, version.number());
        number(json, SEQ_NO, version.seqNo());
        number(json, PRIMARY_TERM, version.term());
    }

    static void error(JsonGenerator json, WriteResult.Failed failed) throws IOException {
        json.writeObjectFieldStart("error");
        json.writeStringField("type", failed.code().restType());
        json.writeStringField("reason", failed.reason());
        json.writeEndObject();
    }

    static void shards(JsonGenerator json, int total, int successful, int failed) throws IOException {
        json.writeFieldName(SHARDS);
        json.writeStartObject();
        number(json, TOTAL, total);
        number(json, SUCCESSFUL, successful);
        number(json, FAILED, failed);
        json.writeEndObject();
    }

    /** An acknowledgement speaks for a majority of the replicas. The rest follow. */
    private static void outcome(JsonGenerator json, IndexInfo index, String result) throws IOException {
        text(json, RESULT, result);
        int members = index.groups().getFirst().members().size();
        shards(json, index.settings().replicas() + 1, members / 2 + 1, 0);
    }

    static void status(JsonGenerator json, WriteResult result) throws IOException {
        number(json, STATUS, status(result));
    }

    private static void number(JsonGenerator json, SerializedString name, long value) throws IOException {
        json.writeFieldName(name);
        json.writeNumber(value);
    }

    private static void text(JsonGenerator json, SerializedString name, String value) throws IOException {
        json.writeFieldName(name);
        json.writeString(value);
    }
}
