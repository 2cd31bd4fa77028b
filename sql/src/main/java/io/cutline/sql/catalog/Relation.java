package io.cutline.sql.catalog;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.cutline.core.data.Type;
import io.cutline.core.expr.typing.Typing;
import io.cutline.sql.Resource;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One of PostgreSQL's system tables or views, as {@code relations.txt} describes it. */
public record Relation(String schema, String name, long oid, List<Attribute> attributes) {
    /**
     * @param notNull whether PostgreSQL promises a value
     * @param isFunction whether it is a {@code regproc}
     */
    public record Attribute(String name, Type type, boolean notNull, boolean isFunction) {}

    private static final Map<String, Relation> BY_NAME = read();

    public static Optional<Relation> named(String schema, String name) {
        return Optional.ofNullable(BY_NAME.get(schema + "." + name));
    }

    public static Collection<Relation> all() {
        return Collections.unmodifiableCollection(BY_NAME.values());
    }

    private static Map<String, Relation> read() {
        Map<String, Relation> relations = new LinkedHashMap<>();
        Splitter words = Splitter.on(CharMatcher.anyOf(" \n")).omitEmptyStrings();
        // A relation begins at the start of a line, and its columns are indented.
        for (String entry : Splitter.onPattern("\n(?=\\S)").split(Resource.text(Relation.class, "relations.txt"))) {
            if (!entry.startsWith("#")) {
                List<String> parts = words.splitToList(entry);
                List<Attribute> attributes =
                        parts.stream().skip(3).map(Relation::attribute).toList();
                relations.put(
                        parts.get(0) + "." + parts.get(1),
                        new Relation(parts.get(0), parts.get(1), Long.parseLong(parts.get(2)), attributes));
            }
        }
        return relations;
    }

    private static Attribute attribute(String written) {
        int colon = written.indexOf(':');
        return new Attribute(
                written.substring(0, colon),
                Typing.type(written.substring(colon + 1).replace("!", "").replace("regproc", "oid")),
                written.endsWith("!"),
                written.contains(":regproc"));
    }
}
