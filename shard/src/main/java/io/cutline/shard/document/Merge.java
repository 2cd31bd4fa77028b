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
import java.util.function.Predicate;

/**
 * Writes one source anew with a {@link Patch}. {@code {"o.g": 1}} and {@code {"o": {"g": 1}}} name one path. A value replaces
 * the source's where that stands, in the source's spelling. What the source lacks comes last, in the update's.
 *
 * <p>A dot may also be a mere character, as in {@code "example.com"} beside {@code "example.com.au"}. No nesting spells a string,
 * number or boolean with keys below it, so both keys stay, unless the mapping has the shorter name.
 */
final class Merge {
    private final Predicate<String> isMapped;
    private final Map<PatchPath, Boolean> mapped = new HashMap<>();

    /** Where the source has a value that holds no object, so that keys which go on from there are no members of it. */
    private final Set<PatchPath> leaves = new HashSet<>();

    /** Those for whose value a key that goes on from there was left out. */
    private final Set<PatchPath> emptied = new HashSet<>();

    /** By {@link Value#number}. */
    private final BitSet written = new BitSet();

    /** The names of the update's objects that are written only once something is found to go in them. */
    private final Deque<String> unopened = new ArrayDeque<>();

    private JsonParser old;
    private JsonGenerator out;
    private boolean changed;

    Merge(Predicate<String> isMapped) {
        this.isMapped = isMapped;
    }

    /** @param root null to go by spelling alone, as is every path that the update does not name */
    Patch.Result run(byte[] source, Members changes, PatchPath root, int expectedBytes) {
        // Not by way of a string, which with its builder would take six times the document's size.
        ByteArrayOutputStream merged = new ByteArrayOutputStream(expectedBytes);
        pass(source, changes, root, merged);
        // A leaf may come after the keys that go on from it.
        if (emptied.stream().anyMatch(path -> !replacesMembers(path))) {
            merged.reset();
            pass(source, changes, root, merged);
        }
        return new Patch.Result(merged.toByteArray(), changed);
    }

    private void pass(byte[] source, Members changes, PatchPath root, ByteArrayOutputStream merged) {
        written.clear();
        changed = false;
        Json.readObject(source, parser -> {
            try (JsonGenerator generator =
                    Json.FACTORY.createGenerator(new OutputStreamWriter(merged, StandardCharsets.UTF_8))) {
                old = parser;
                out = generator;
                mergeObject(changes, root);
            }
            return merged;
        });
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
        if (path != null && content != Json.Content.OBJECTS && value.content() != Json.Content.SCALARS) {
            leaves.add(path);
        }
        write(key, value);
    }

    /** For a value of the source that is no object, and from which a dotted key of the update goes on. */
    private void passThrough(String key, PatchPath path) throws IOException {
        Json.Content content;
        if (old.hasToken(JsonToken.VALUE_NULL) || isMapped(path)) {
            changed = true;
            content = Json.pass(old, () -> {});
        } else {
            out.writeFieldName(key);
            content = Json.copy(old, out);
        }
        if (content == Json.Content.OBJECTS) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "[", path.name(), "] is an array of objects, which a dotted name cannot update: send all of it");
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
            if (path != null && path.value() != null && replacesMembers(path)) {
                emptied.add(path);
                return true;
            }
        }
        return false;
    }

    private boolean replacesMembers(PatchPath path) {
        return (path.value().content() != Json.Content.SCALARS && !leaves.contains(path)) || isMapped(path);
    }

    private boolean isMapped(PatchPath path) {
        return mapped.computeIfAbsent(path, _ -> isMapped.test(path.name()));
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
