package io.cutline.shard.document;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import java.util.HashMap;
import java.util.Map;

/** A node in the tree of the paths that an update names, which branches at each dot and at each object alike. */
final class PatchPath {
    private final PatchPath parent;
    private final String step;
    private Map<String, PatchPath> children = Map.of();
    private Patch.Value value;
    private boolean isObject;

    private PatchPath(PatchPath parent, String step) {
        this.parent = parent;
        this.step = step;
    }

    static PatchPath root() {
        return new PatchPath(null, "");
    }

    static String[] steps(String key) {
        return key.split("\\.", -1);
    }

    /** @param onImplied is told of each object that only a dot of the key brings in */
    PatchPath extend(String key, Runnable onImplied) {
        PatchPath path = this;
        String[] steps = steps(key);
        for (int i = 0; i < steps.length; i++) {
            if (path.child(steps[i]) == null) {
                if (i < steps.length - 1) {
                    onImplied.run();
                }
                path.children = path.children.isEmpty() ? HashMap.newHashMap(1) : path.children;
                path.children.put(steps[i], new PatchPath(path, steps[i]));
            }
            path = path.child(steps[i]);
        }
        return path;
    }

    /** Of two values for one path, a null counts for nothing, as in a whole document. */
    void give(Patch.Node node) {
        if (!(node instanceof Patch.Value given)) {
            isObject = true;
        } else if (value == null || value.isNull()) {
            value = given;
        } else if (!given.isNull() && !given.json().equals(value.json())) {
            throw ErrorCode.BAD_DOCUMENT.error("[", name(), "] is given twice, by a dotted name and by nesting");
        }
    }

    /** Null if the update names nothing there. */
    PatchPath child(String next) {
        return children.get(next);
    }

    /** Null if the update has only an object here, or only passes through. */
    Patch.Value value() {
        return value;
    }

    /** Whether the update has braces here. */
    boolean isObject() {
        return isObject;
    }

    /** With dots. Of one that is too long for a field it gives the end, which is too long as well. */
    String name() {
        StringBuilder name = new StringBuilder(step);
        for (PatchPath above = parent;
                above.parent != null && name.length() <= Mapping.MAX_NAME_LENGTH;
                above = above.parent) {
            name.insert(0, '.').insert(0, above.step);
        }
        return name.toString();
    }
}
