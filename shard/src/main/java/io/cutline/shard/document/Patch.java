package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A partial update: objects merge key by key, and any other value replaces. Numbers keep the digits they were sent with.
 *
 * <p>A tree of small values takes thirty times the memory of their text, so only the keys of the update are held as one.
 */
public final class Patch {
    private sealed interface Node {}

    private record Members(Map<String, Node> byName) implements Node {}

    /** Anything but an object, as JSON. */
    private record Value(String json) implements Node {}

    private final Members changes;
    private final int patchBytes;
    private int keys;

    /** @throws CutlineException if {@code doc} is not a JSON object */
    public Patch(byte[] doc) {
        patchBytes = doc.length;
        changes = Json.readObject(doc, this::readMembers);
    }

    public byte[] applyTo(byte[] source) {
        // Not by way of a string, which with its builder would take six times the document's size.
        ByteArrayOutputStream merged = new ByteArrayOutputStream(source.length + patchBytes);
        return Json.readObject(source, old -> {
            try (JsonGenerator out =
                    Json.FACTORY.createGenerator(new OutputStreamWriter(merged, StandardCharsets.UTF_8))) {
                merge(old, changes, out);
            }
            return merged.toByteArray();
        });
    }

    /** Writes the object that the parser is at, with its changes. New keys come last. */
    private static void merge(JsonParser old, Members changes, JsonGenerator out) throws IOException {
        Map<String, Node> unused = new LinkedHashMap<>(changes.byName());
        out.writeStartObject();
        while (old.nextToken() != JsonToken.END_OBJECT) {
            String name = old.getText();
            out.writeFieldName(name);
            boolean isObject = old.nextToken() == JsonToken.START_OBJECT;
            switch (unused.remove(name)) {
                case null -> copy(old, out);
                case Members members when isObject -> merge(old, members, out);
                case Node replacement -> {
                    old.skipChildren();
                    write(replacement, out);
                }
            }
        }
        writeMembers(unused, out);
        out.writeEndObject();
    }

    private Members readMembers(JsonParser json) throws IOException {
        Map<String, Node> members = new LinkedHashMap<>();
        while (json.nextToken() != JsonToken.END_OBJECT) {
            if (++keys > Json.MAX_KEYS) {
                throw ErrorCode.TOO_LARGE.error("an update may have at most ", Json.MAX_KEYS, " keys outside arrays");
            }
            String name = Json.text(json);
            boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
            members.put(name, isObject ? readMembers(json) : readValue(json));
        }
        return new Members(members);
    }

    /** Copies the value that the parser is at. */
    private static void copy(JsonParser json, JsonGenerator out) throws IOException {
        int depth = 0;
        for (JsonToken token = json.currentToken(); ; token = json.nextToken()) {
            switch (token) {
                case FIELD_NAME -> out.writeFieldName(Json.text(json));
                case VALUE_STRING -> out.writeString(Json.text(json));
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> out.writeRawValue(json.getText());
                default -> out.copyCurrentEvent(json);
            }
            depth += token.isStructStart() ? 1 : 0;
            depth -= token.isStructEnd() ? 1 : 0;
            if (depth == 0) {
                return;
            }
        }
    }

    private static void write(Node node, JsonGenerator out) throws IOException {
        switch (node) {
            case Members(var byName) -> {
                out.writeStartObject();
                writeMembers(byName, out);
                out.writeEndObject();
            }
            case Value(var json) -> out.writeRawValue(json);
        }
    }

    private static void writeMembers(Map<String, Node> members, JsonGenerator out) throws IOException {
        for (Map.Entry<String, Node> member : members.entrySet()) {
            out.writeFieldName(member.getKey());
            write(member.getValue(), out);
        }
    }

    private static Value readValue(JsonParser json) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator out = Json.FACTORY.createGenerator(text)) {
            copy(json, out);
        }
        return new Value(text.toString());
    }
}
