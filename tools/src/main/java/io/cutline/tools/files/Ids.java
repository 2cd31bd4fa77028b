package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Supplier;

/** Gives a row the same id every time that it is read, which is what makes sending it again safe. */
sealed interface Ids {
    /** Throws {@link IllegalArgumentException} if the row has no id. */
    String of(long line, Supplier<JsonNode> parsed);

    /** An id stands for one line of one file, so a document that has it is that row. */
    record ByLine(String fileHash) implements Ids {
        @Override
        public String of(long line, Supplier<JsonNode> parsed) {
            return fileHash + "-" + line;
        }
    }

    record ByField(String field) implements Ids {
        @Override
        public String of(long line, Supplier<JsonNode> parsed) {
            JsonNode source = parsed.get();
            JsonNode id = source.has(field) ? source.get(field) : source.at("/" + field.replace('.', '/'));
            if (!id.isTextual() && !id.isIntegralNumber()) {
                throw new IllegalArgumentException("no string or whole number in the id field " + field);
            }
            return id.asText();
        }
    }
}
