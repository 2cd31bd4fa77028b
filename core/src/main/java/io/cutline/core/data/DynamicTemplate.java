package io.cutline.core.data;

import io.cutline.core.Glob;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * How new fields of some names or kinds are mapped. Each list of patterns that is empty says nothing.
 *
 * @param json as the user gave it, with its name
 * @param kinds of the first value: {@code string}, {@code long}, {@code double}, {@code boolean} or {@code date}
 * @param fields a field and its sub-fields, as if its name were {@link #STAND_IN}
 */
public record DynamicTemplate(String json, Patterns kinds, Patterns names, Patterns paths, List<Mapping.Field> fields) {
    public static final String STAND_IN = "mapping";

    public record Patterns(List<String> wanted, List<String> unwanted) {
        boolean admit(String text) {
            Predicate<String> matches = pattern -> Glob.matches(pattern, text);
            return (wanted.isEmpty() || wanted.stream().anyMatch(matches))
                    && unwanted.stream().noneMatch(matches);
        }
    }

    /** @param patterns gives those under one key of the template's JSON */
    public static DynamicTemplate of(String json, Function<String, List<String>> patterns, List<Mapping.Field> fields) {
        return new DynamicTemplate(
                json,
                new Patterns(patterns.apply("match_mapping_type"), List.of()),
                new Patterns(patterns.apply("match"), patterns.apply("unmatch")),
                new Patterns(patterns.apply("path_match"), patterns.apply("path_unmatch")),
                fields);
    }

    public boolean appliesTo(String path, String kind) {
        return kinds.admit(kind) && names.admit(path.substring(path.lastIndexOf('.') + 1)) && paths.admit(path);
    }

    public List<Mapping.Field> fieldsAt(String path, boolean isArray) {
        return fields.stream()
                .map(field -> {
                    Map<FieldOption, String> options = new TreeMap<>(field.options());
                    if (isArray) {
                        options.put(FieldOption.ARRAY, "");
                    }
                    return new Mapping.Field(
                            Mapping.checkedName(path + field.name().substring(STAND_IN.length())),
                            field.type(),
                            options);
                })
                .toList();
    }
}
