package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How a document has differed between a source and its copy, at each look so far. A write under way explains a value that differs
 * only until both sides have changed it. Each field is followed by itself, so that writes to one excuse no other.
 */
final class Difference {
    /** @param age for how many looks it has been the same */
    private record Value(long hash, int age) {
        Value after(Value earlier) {
            return hash == earlier.hash ? new Value(hash, earlier.age + 1) : this;
        }
    }

    private record Sides(Value there, Value here) {
        Sides after(Sides earlier) {
            return earlier == null ? this : new Sides(there.after(earlier.there), here.after(earlier.here));
        }
    }

    /** The whole document, and each object and field in it that differs. */
    private Map<JsonPointer, Sides> parts = Map.of();

    private String description = "";

    /**
     * Notes one more look, and says whether the two still differ.
     *
     * @param there the source's document, or a missing node
     * @param found the copy's answer for that id, which has a version if it is a tombstone
     */
    boolean remains(JsonNode there, JsonNode found) {
        Map<JsonPointer, Sides> earlier = parts;
        parts = new HashMap<>();
        compare(JsonPointer.empty(), there, found.path("_source"));
        parts.replaceAll((path, sides) -> sides.after(earlier.get(path)));
        description = describe(there, found);
        return !parts.isEmpty();
    }

    private void compare(JsonPointer path, JsonNode there, JsonNode here) {
        if (there.equals(here)) {
            return;
        }
        parts.put(path, new Sides(valueOf(there), valueOf(here)));
        if (there.isObject() && here.isObject()) {
            Stream.concat(there.propertyStream(), here.propertyStream())
                    .map(Map.Entry::getKey)
                    .distinct()
                    .forEach(name -> compare(path.appendProperty(name), there.path(name), here.path(name)));
        }
    }

    private static Value valueOf(JsonNode part) {
        return new Value(Sha256.brief(part.toString()), 0);
    }

    private static String describe(JsonNode there, JsonNode found) {
        if (!found.has("_version")) {
            return "is missing in the copy";
        }
        String how = there.isMissingNode() ? "is only" : found.has("_source") ? "has other values" : "is deleted";
        return how + " in the copy, at version " + found.get("_version");
    }

    /** The most looks for which one side has kept a value that the other lacked. */
    int age() {
        return parts.values().stream()
                .mapToInt(sides -> Math.max(sides.there.age, sides.here.age))
                .max()
                .orElseThrow();
    }

    /** For how many looks neither side has changed. */
    int looksAtRest() {
        Sides whole = parts.get(JsonPointer.empty());
        return Math.min(whole.there.age, whole.here.age);
    }

    @Override
    public String toString() {
        return description;
    }
}
