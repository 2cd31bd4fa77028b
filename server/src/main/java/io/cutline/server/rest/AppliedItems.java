package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import io.cutline.ingest.WriteOutcome;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Json;
import io.cutline.shard.WriteResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Writes a bulk's applied items as {@link BulkItems#write} would, in a third of the time. Those of one kind differ only in their ids and
 * numbers, so the rest is taken from what that wrote for the first. For one thread.
 */
final class AppliedItems {
    private static final int MOST_FRAMES = 16;

    private static final SerializedString BEFORE_SHARD = new SerializedString("\",\"_shard\":");
    private static final SerializedString BEFORE_VERSION = new SerializedString(",\"_version\":");
    private static final SerializedString BEFORE_SEQ_NO = new SerializedString(",\"_seq_no\":");
    private static final SerializedString BEFORE_TERM = new SerializedString(",\"_primary_term\":");

    private record Frame(
            Action action,
            UUID index,
            WriteResult.Effect effect,
            SerializedString beforeId,
            SerializedString afterTerm) {}

    private final List<Frame> frames = new ArrayList<>();

    /** False if it has written nothing, since the item or the generator is unusual. */
    boolean write(JsonGenerator json, Action action, String id, IndexInfo index, WriteResult.Applied result)
            throws IOException {
        Frame frame = json.getPrettyPrinter() == null && isPlain(id) ? frameFor(action, index, result) : null;
        if (frame == null) {
            return false;
        }
        json.writeRawValue(frame.beforeId);
        json.writeRaw(id);
        number(json, BEFORE_SHARD, index.shardOf(id));
        number(json, BEFORE_VERSION, result.version().number());
        number(json, BEFORE_SEQ_NO, result.version().seqNo());
        number(json, BEFORE_TERM, result.version().term());
        json.writeRaw(frame.afterTerm);
        return true;
    }

    private static void number(JsonGenerator json, SerializedString before, long number) throws IOException {
        json.writeRaw(before);
        json.writeRaw(Long.toString(number));
    }

    private static boolean isPlain(String id) {
        for (int at = 0; at < id.length(); at++) {
            char each = id.charAt(at);
            if (each < ' ' || each > '~' || each == '"' || each == '\\') {
                return false;
            }
        }
        return true;
    }

    /** Null if it has as many others as it looks through. */
    private Frame frameFor(Action action, IndexInfo index, WriteResult.Applied result) throws IOException {
        for (Frame frame : frames) {
            if (frame.action == action && frame.effect == result.effect() && frame.index.equals(index.uuid())) {
                return frame;
            }
        }
        if (frames.size() == MOST_FRAMES) {
            return null;
        }
        frames.add(frameOf(action, index, result));
        return frames.getLast();
    }

    private static Frame frameOf(Action action, IndexInfo index, WriteResult.Applied result) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            BulkItems.write(json, action, index.name(), "", new WriteOutcome.InIndex(index, result));
        }
        String item = text.toString(StandardCharsets.UTF_8);
        int term = item.lastIndexOf(BEFORE_TERM.getValue());
        return new Frame(
                action,
                index.uuid(),
                result.effect(),
                new SerializedString(item.substring(0, item.lastIndexOf(BEFORE_SHARD.getValue()))),
                new SerializedString(item.substring(item.indexOf(',', term + 1))));
    }
}
