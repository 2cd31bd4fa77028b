package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.io.StringWriter;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * A partial update: objects merge key by key, and any other value replaces. Numbers keep the digits they were sent with.
 * {@link Merge} has the rules for dotted keys.
 *
 * <p>A tree of small values takes thirty times the memory of their text, so only the keys of the update are held as one.
 */
public final class Patch {
    private static final long BYTES_PER_STEP = 400;

    /** @param changed false only if the source says what it said before */
    @SuppressWarnings("ArrayRecordComponent")
    public record Result(byte[] source, boolean changed) {}

    /** A part of the update, as that spells it. */
    sealed interface Node {}

    record Members(Map<String, Node> byName) implements Node {
        static final Members NONE = new Members(Map.of());
    }

    /**
     * Anything but an object, as JSON.
     *
     * @param number of no other value of the update
     */
    record Value(String json, Json.Content content, int number) implements Node {
        boolean isNull() {
            return json.equals("null");
        }
    }

    private final Members changes;
    private final int patchBytes;

    /** Null if a dot means nothing. */
    private final PatchPath root;

    private final Function<String, Dot> dotAfter;
    private int keys;

    private Patch(byte[] doc, PatchPath root, Function<String, Dot> dotAfter) {
        this.root = root;
        this.dotAfter = dotAfter;
        patchBytes = doc.length;
        changes = Json.readObject(doc, json -> readMembers(json, root));
    }

    /** @throws CutlineException if {@code doc} is not a JSON object, or gives one path two values */
    public static Patch byPath(byte[] doc, DocumentParser parser) {
        return new Patch(doc, PatchPath.root(), parser::dotAfter);
    }

    /** At least what the keys of this update take once it is read. Each has a colon, and each step within one a dot or an escape. */
    public static long bytesOfKeys(byte[] doc) {
        int steps = 0;
        for (int i = 0; i < doc.length && steps < Json.MAX_KEYS; i++) {
            steps += doc[i] == ':' || doc[i] == '.' || doc[i] == '\\' ? 1 : 0;
        }
        return BYTES_PER_STEP * steps;
    }

    /** One to which a dot means nothing. */
    public static Patch bySpelling(byte[] doc) {
        return new Patch(doc, null, _ -> Dot.CHARACTER);
    }

    public Result applyTo(byte[] source) {
        return new Merge(dotAfter).run(source, changes, root, source.length + patchBytes);
    }

    private Members readMembers(JsonParser json, PatchPath object) throws IOException {
        Map<String, Node> members = new LinkedHashMap<>();
        while (json.nextToken() != JsonToken.END_OBJECT) {
            countKey();
            String name = Json.text(json);
            PatchPath path = object == null ? null : object.extend(name, this::countKey);
            if (json.nextToken() == JsonToken.START_OBJECT) {
                members.put(name, readMembers(json, path));
            } else {
                members.put(name, readValue(json));
            }
            if (path != null) {
                path.give(members.get(name));
            }
        }
        return new Members(members);
    }

    private void countKey() {
        if (++keys > Json.MAX_KEYS) {
            throw ErrorCode.TOO_LARGE.error("an update may have at most ", Json.MAX_KEYS, " keys outside arrays");
        }
    }

    private Value readValue(JsonParser json) throws IOException {
        StringWriter text = new StringWriter();
        Json.Content content;
        try (JsonGenerator out = Json.FACTORY.createGenerator(text)) {
            content = Json.copy(json, out);
        }
        return new Value(text.toString(), content, keys);
    }
}
