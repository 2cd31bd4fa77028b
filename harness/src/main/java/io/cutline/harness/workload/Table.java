package io.cutline.harness.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The three indices and their mappings. */
public enum Table {
    ORDERS(
            "domain keyword",
            "buyer_id long",
            "status keyword",
            "amount_cents long",
            "created_at date",
            "description text"),
    SUPPLIERS(
            "domain keyword",
            "name text",
            "country keyword",
            "rating double",
            "category keyword",
            "employees integer",
            "verified boolean"),
    BUYERS("buyer_id long", "region keyword", "tier keyword");

    /** @param type as a mapping names it */
    public record Field(String name, String type) {}

    private final String index = name().toLowerCase(Locale.ROOT);

    @SuppressWarnings("ImmutableEnumChecker") // Stream.toList is unmodifiable.
    private final List<Field> fields;

    Table(String... fields) {
        this.fields = Stream.of(fields)
                .map(field -> field.split(" "))
                .map(parts -> new Field(parts[0], parts[1]))
                .toList();
    }

    public String index() {
        return index;
    }

    public List<Field> fields() {
        return fields;
    }
}
