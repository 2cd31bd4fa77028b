package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.cutline.core.ErrorCode;
import io.cutline.shard.document.Patch.Members;
import io.cutline.shard.document.Patch.Node;
import io.cutline.shard.document.Patch.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Writes one source anew with a {@link Patch}. {@code {"o.g": 1}} and {@code {"o": {"g": 1}}} name one path. A value replaces
 * the source's where that stands, in the source's spelling. What the source lacks comes last, in the update's.
 *
 * <p>A dot may also be a mere character, as in {@code "example.com"} beside {@code "example.com.au"}. So a value removes the keys
 * that go on from its own only if the mapping has an object there. No object is a string, number or boolean, so beside those they stay.
 * Where nothing tells which is meant, the update is refused.
 */
final class Merge {
    private final Function<String, Dot> dotAfter;
    private final Map<PatchPath, Dot> dots = new HashMap<>();

    /** Where the update replaces a string, number or boolean, or an array of those. */
    private final Set<PatchPath> leaves = new HashSet<>();

    /** Where it may replace an object that the source spells with dots, each with one such key. */
    private final Map<PatchPath, String> dottedObjects = new LinkedHashMap<>();

    /** By {@link Value#number}. */
    private final BitSet written = new BitSet();

    /** The names of the update's objects that are written only once something is found to go in them. */
    private final Deque<String> unopened = new ArrayDeque<>();

    private JsonParser old;
    private JsonGenerator out;
    private boolean changed;

    Merge(Function<String, Dot> dotAfter) {
        this.dotAfter = dotAfter;
    }

    /** @param root null to go by spelling alone, as is every path that the update does not name */
    Patch.Result run(byte[] source, Members changes, PatchPath root, int expectedBytes) {
        // Not by way of a string, which with its builder would take six times the document's size.
        ByteArrayOutputStream merged = new ByteArrayOutputStream(expectedBytes);
        Json.readObject(source, parser -> {
            try (JsonGenerator generator =
                    Json.FACTORY.createGenerator(new OutputStreamWriter(merged, StandardCharsets.UTF_8))) {
                old = parser;
                out = generator;
                mergeObject(changes, root);
            }
            return merged;
        });
        // Only now, since a leaf may come after the keys that go on from it.
        dottedObjects.forEach(this::requireNoDoubt);
        return new Patch.Result(merged.toByteArray(), changed);
    }

    private void requireNoDoubt(PatchPath path, String key) {
        if ((dotAfter(path) == Dot.STEP) == leaves.contains(path)) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "the document's key [",
                    key,
                    "] may lie within [",
                    path.name(),
                    "] or beside it: give it a value or null in the same update.",
                    " In an object that is mapped with \"enabled\": false, such keys stand side by side");
        }
    }

    /** @param alike the update's object that is spelled as the one that the parser is at */
    private void mergeObject(Members alike, PatchPath object) throws IOException {
        Map<String, Node> unused = new LinkedHashMap<>(alike.byName());
        out.writeStartObject();
        while (old.nextToken() != JsonToken.END_OBJECT) {
            String key = old.getText();
            old.nextToken();
            mergeMember(key, unused.remove(key), object);
        }
        writeMembers(unused, object);
        out.writeEndObject();
    }

    private void mergeMember(String key, Node alike, PatchPath object) throws IOException {
        PatchPath path = find(object, key);
        Value value = valueOf(alike, path);
        boolean isObject = old.hasToken(JsonToken.START_OBJECT);
        boolean getsObject = alike instanceof Members || (path != null && path.isObject());
        if (value != null && !(alike instanceof Members)) {
            replace(key, value, path);
        } else if (value != null || (getsObject && !isObject) || isInReplacedObject(object, key)) {
            changed = true;
            old.skipChildren();
            if (alike != null) {
                writeMembers(Map.of(key, alike), object);
            }
        } else if (alike == null && path == null) {
            out.writeFieldName(key);
            Json.copy(old, out);
        } else if (isObject) {
            out.writeFieldName(key);
            mergeObject(alike instanceof Members members ? members : Members.NONE, path);
        } else {
            passThrough(key, path);
        }
    }

    private void replace(String key, Value value, PatchPath path) throws IOException {
        Json.Content content;
        if (changed) {
            content = Json.pass(old, () -> {});
        } else {
            try (JsonParser sent = Json.FACTORY.createParser(value.json())) {
                content = Json.pass(old, () -> {
                    changed = changed || sent.nextToken() != old.currentToken() || !Json.haveSameText(sent, old);
                });
            }
        }
        if (path != null && content == Json.Content.SCALARS && value.content() != Json.Content.SCALARS) {
            leaves.add(path);
        }
        write(key, value);
    }

    /** For a value of the source that is no object, and from which a dotted key of the update goes on. */
    private void passThrough(String key, PatchPath path) throws IOException {
        Dot dot = dotAfter(path);
        Json.Content content;
        if (dot == Dot.STEP) {
            changed = true;
            content = Json.pass(old, () -> {});
        } else {
            out.writeFieldName(key);
            content = Json.copy(old, out);
        }
        if (content == Json.Content.OBJECTS && dot != Dot.CHARACTER) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "[", path.name(), "] is an array of objects, which a dotted name cannot update: send all of it");
        }
        if (content == Json.Content.SCALARS && dot == Dot.STEP) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "[", path.name(), "] is no object in this document: to replace its value, send it in braces");
        }
    }

    /** Whether a dot of the key stands for an object that the update replaces. */
    private boolean isInReplacedObject(PatchPath object, String key) {
        if (key.indexOf('.') < 0) {
            return false;
        }
        String[] steps = PatchPath.steps(key);
        PatchPath path = object;
        for (int i = 0; i < steps.length - 1 && path != null; i++) {
            path = path.child(steps[i]);
            if (path != null && mayReplaceObject(path)) {
                if (!old.hasToken(JsonToken.VALUE_NULL)) {
                    dottedObjects.putIfAbsent(path, key);
                }
                if (dotAfter(path) == Dot.STEP) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean mayReplaceObject(PatchPath path) {
        return path.value() != null
                && path.value().content() != Json.Content.SCALARS
                && dotAfter(path) != Dot.CHARACTER;
    }

    private Dot dotAfter(PatchPath path) {
        return dots.computeIfAbsent(path, _ -> dotAfter.apply(path.name()));
    }

    /** Writes those of the update's values that have not found a place in the source. */
    private void writeMembers(Map<String, Node> members, PatchPath object) throws IOException {
        for (Map.Entry<String, Node> member : members.entrySet()) {
            PatchPath path = find(object, member.getKey());
            if (member.getValue() instanceof Members(var inner)) {
                unopened.addLast(member.getKey());
                if (inner.isEmpty()) {
                    changed = true;
                    open();
                }
                writeMembers(inner, path);
                if (unopened.pollLast() == null) {
                    out.writeEndObject();
                }
            } else {
                changed |= write(member.getKey(), valueOf(member.getValue(), path));
            }
        }
    }

    /** False if it has been written elsewhere. */
    private boolean write(String key, Value value) throws IOException {
        if (written.get(value.number())) {
            return false;
        }
        written.set(value.number());
        open();
        out.writeFieldName(key);
        out.writeRawValue(value.json());
        return true;
    }

    private void open() throws IOException {
        while (!unopened.isEmpty()) {
            out.writeObjectFieldStart(unopened.removeFirst());
        }
    }

    private static Value valueOf(Node alike, PatchPath path) {
        if (path != null) {
            return path.value();
        }
        return alike instanceof Value value ? value : null;
    }

    private static PatchPath find(PatchPath object, String key) {
        if (object == null || key.indexOf('.') < 0) {
            return object == null ? null : object.child(key);
        }
        PatchPath path = object;
        for (String step : PatchPath.steps(key)) {
            path = path == null ? null : path.child(step);
        }
        return path;
    }
}
