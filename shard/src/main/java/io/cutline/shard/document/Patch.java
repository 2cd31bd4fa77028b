package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A partial update: objects merge key by key, and any other value replaces. Numbers keep the digits they were sent with. */
public final class Patch {
    private sealed interface Node {}

    private record Members(Map<String, Node> byName) implements Node {}

    private record Elements(List<Node> values) implements Node {}

    private record Text(String value) implements Node {}

    /** A number, a boolean or null, as it was spelled. */
    private record Token(String spelling) implements Node {}

    private final Members changes;

    /** @throws CutlineException if {@code doc} is not a JSON object */
    public Patch(byte[] doc) {
        changes = Json.readObject(doc, Patch::readMembers);
    }

    public byte[] applyTo(byte[] source) throws IOException {
        Node merged = merge(Json.readObject(source, Patch::readMembers), changes);
        StringWriter text = new StringWriter();
        try (JsonGenerator json = Json.FACTORY.createGenerator(text)) {
            write(merged, json);
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static Node merge(Node old, Node change) {
        if (old instanceof Members kept && change instanceof Members changed) {
            changed.byName().forEach((name, value) -> kept.byName().merge(name, value, Patch::merge));
            return kept;
        }
        return change;
    }

    private static Members readMembers(JsonParser json) throws IOException {
        Map<String, Node> members = new LinkedHashMap<>();
        while (json.nextToken() != JsonToken.END_OBJECT) {
            String name = Json.text(json);
            json.nextToken();
            members.put(name, read(json));
        }
        return new Members(members);
    }

    private static Node read(JsonParser json) throws IOException {
        return switch (json.currentToken()) {
            case START_OBJECT -> readMembers(json);
            case START_ARRAY -> {
                List<Node> values = new ArrayList<>();
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    values.add(read(json));
                }
                yield new Elements(values);
            }
            case VALUE_STRING -> new Text(Json.text(json));
            default -> new Token(json.getText());
        };
    }

    private static void write(Node node, JsonGenerator json) throws IOException {
        switch (node) {
            case Members(var byName) -> {
                json.writeStartObject();
                for (Map.Entry<String, Node> member : byName.entrySet()) {
                    json.writeFieldName(member.getKey());
                    write(member.getValue(), json);
                }
                json.writeEndObject();
            }
            case Elements(var values) -> {
                json.writeStartArray();
                for (Node value : values) {
                    write(value, json);
                }
                json.writeEndArray();
            }
            case Text(var value) -> json.writeString(value);
            case Token(var spelling) -> json.writeRawValue(spelling);
        }
    }
}
