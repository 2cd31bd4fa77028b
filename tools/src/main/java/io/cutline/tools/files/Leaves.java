package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The strings, numbers and booleans of a document, as they are spelled. */
final class Leaves {
    interface Visitor {
        /** @param name dotted. The elements of an array share one */
        void visit(String name, JsonToken token, String text);
    }

    private Leaves() {}

    static void forEach(String source, Visitor visitor) {
        try (JsonParser json = Json.WITH_COMMENTS.createParser(source)) {
            json.nextToken();
            visitMembers(json, "", visitor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void visitMembers(JsonParser json, String prefix, Visitor visitor) throws IOException {
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            json.nextToken();
            visit(json, prefix.isEmpty() ? key : prefix + key, visitor);
        }
    }

    private static void visit(JsonParser json, String name, Visitor visitor) throws IOException {
        switch (json.currentToken()) {
            case START_OBJECT -> visitMembers(json, name + ".", visitor);
            case START_ARRAY -> {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    visit(json, name, visitor);
                }
            }
            case VALUE_NULL -> {}
            default -> visitor.visit(name, json.currentToken(), json.getText());
        }
    }
}
