package io.cutline.shard.document;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Suppliers;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.DottedNames;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.date.DateFormats;
import io.cutline.shard.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Finds what a source has beyond a mapping, and types it as OpenSearch's dynamic mapping does. */
public final class NewFields {
    private static final String SLASHED = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis";
    private static final DateFormats SLASHED_DATES = new DateFormats(SLASHED);
    private static final String LONGEST_KEYWORD = "256";

    /** A date field takes more than this, such as digits alone, but OpenSearch makes no date field for those. */
    private static final Pattern LIKE_A_DATE = Pattern.compile("(?!0000)\\d{4}-\\d\\d(-\\d\\d(T[^\\[]+)?)?");

    private final Mapping mapping;
    private final Set<String> values = new HashSet<>();
    private final Set<String> nested = new HashSet<>();

    /** The values, and with a dot after it each nested field and each object that says what becomes of new fields. */
    private final NavigableSet<String> names = new TreeSet<>();

    private final DottedNames<Mapping.Field> fields;
    private final DottedNames<String> objects;

    /** For the mapped fields, whatever else a source has. */
    private final Supplier<MappedPaths> paths;

    NewFields(Mapping mapping) {
        this.mapping = mapping;
        fields = DottedNames.of(mapping.fields(), Mapping.Field::name);
        objects = mapping.objects();
        paths = Suppliers.memoize(() -> new MappedPaths(mapping.fields()));
        mapping.fields().forEach(field -> (field.type() == FieldType.NESTED ? nested : values).add(field.path()));
        nested.forEach(object -> names.add(object + '.'));
        names.addAll(values);
        mapping.dynamic().keySet().forEach(object -> names.add(object + '.'));
    }

    /** The fields that have to be mapped before these writes are sent. A document that will be refused adds none. */
    public static List<Mapping.Field> of(Mapping mapping, List<Write> writes) {
        NewFields finder = new NewFields(mapping);
        for (Write write : writes) {
            for (byte[] source : write.sources()) {
                try {
                    List<Mapping.Field> found = finder.in(source);
                    finder = found.isEmpty() ? finder : new NewFields(finder.grownToFit(found, source));
                } catch (CutlineException _) {
                    // Its shard finds the same fault, and reports it.
                }
            }
        }
        List<Mapping.Field> all = finder.mapping.fields();
        return List.copyOf(all.subList(mapping.fields().size(), all.size()));
    }

    /** Tells the writes that cannot be sent until some field is mapped. */
    public static Predicate<Write> bringsAny(Mapping mapping) {
        NewFields finder = new NewFields(mapping);
        return write -> write.sources().stream().anyMatch(finder::findsAnyIn);
    }

    private boolean findsAnyIn(byte[] source) {
        try {
            return !in(source).isEmpty();
        } catch (CutlineException _) {
            // Its shard finds the same fault, and reports it.
            return false;
        }
    }

    /** Refuses a source that has a field which is not mapped and, by {@code dynamic}, should be. */
    void requireNone(byte[] source) {
        List<Mapping.Field> found = in(source);
        if (!found.isEmpty()) {
            requireFit(found, source);
            throw ErrorCode.OVERLOADED.error(
                    "the mapping changed while [", found.getFirst().name(), "] was on its way; send it again");
        }
    }

    private Mapping grownToFit(List<Mapping.Field> found, byte[] source) {
        requireFit(found, source);
        DocumentParser.read(source, paths.get(), Reading.Purpose.ACCEPT_COPY);
        return mapping.with(found);
    }

    /** Any number of sources may be refused, so this looks only at the new fields and at what they lie in or could clash with. */
    private void requireFit(List<Mapping.Field> found, byte[] source) {
        Set<Mapping.Field> near = new LinkedHashSet<>();
        Map<String, Mapping.Dynamic> nearObjects = new HashMap<>();
        for (Mapping.Field field : found) {
            near.addAll(fields.along(field.name()));
            fields.firstFrom(field.name()).ifPresent(near::add);
            objects.firstFrom(field.name()).ifPresent(object -> nearObjects.put(object, mapping.dynamicAt(object)));
        }
        Mapping grown = new Mapping(List.copyOf(near), nearObjects, "", 0, 0).with(found);
        DocumentParser.read(source, new MappedPaths(grown.fields()), Reading.Purpose.ACCEPT_COPY);
    }

    private List<String> nestingAt(String path) {
        return new Mapping(fields.along(path)).nestingAt(path);
    }

    private List<Mapping.Field> in(byte[] source) {
        return Json.readObject(source, json -> {
            Map<String, Mapping.Field> found = new LinkedHashMap<>();
            readMembers(json, "", false, found);
            return new ArrayList<>(found.values());
        });
    }

    private void readMembers(JsonParser json, String prefix, boolean inArray, Map<String, Mapping.Field> found)
            throws IOException {
        while (json.nextToken() != JsonToken.END_OBJECT) {
            String path = prefix + Json.text(json);
            json.nextToken();
            if (values.contains(path) || !mayHoldNew(path)) {
                Json.skip(json, true);
            } else {
                readValue(json, path, inArray, found);
            }
        }
    }

    private boolean mayHoldNew(String path) {
        String inside = names.ceiling(path + '.');
        if (inside != null && inside.startsWith(path + '.') && !path.isEmpty()) {
            return true;
        }
        String mappable = path.substring(0, Math.min(path.length(), Mapping.MAX_NAME_LENGTH + 1));
        return switch (mapping.dynamicAt(mappable)) {
            case FALSE -> false;
            case TRUE -> !Mapping.checkedName(path).isEmpty();
            case STRICT ->
                throw ErrorCode.UNMAPPED_FIELD.error("the mapping is strict, and has no field [", mappable, "]");
        };
    }

    private void readValue(JsonParser json, String path, boolean inArray, Map<String, Mapping.Field> found)
            throws IOException {
        switch (json.currentToken()) {
            case VALUE_NULL -> {}
            case START_OBJECT -> readMembers(json, path + ".", inArray && !nested.contains(path), found);
            case START_ARRAY -> {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    readValue(json, path, true, found);
                }
            }
            default -> {
                if (!nested.contains(path)
                        && isOpen(found.get(path), json)
                        && mapping.dynamicAt(path) == Mapping.Dynamic.TRUE) {
                    if (found.containsKey(path)) {
                        found.values()
                                .removeIf(field -> field.has(FieldOption.SUB_FIELD)
                                        && field.path().equals(path));
                    }
                    fieldsFor(json, path, inArray)
                            .forEach(field -> found.put(field.name(), Table.checked(field.within(nestingAt(path)))));
                }
                if (mapping.fields().size() + found.size() > Mapping.MAX_FIELDS) {
                    throw ErrorCode.BAD_REQUEST.error(
                            "an index may have ", Mapping.MAX_FIELDS, " fields, so [", path, "] cannot be mapped");
                }
            }
        }
    }

    /** Whether the current value decides the type. A fraction does so after whole numbers of the same source too. */
    private static boolean isOpen(Mapping.Field soFar, JsonParser json) {
        return soFar == null || (soFar.type() == FieldType.LONG && json.hasToken(JsonToken.VALUE_NUMBER_FLOAT));
    }

    private List<Mapping.Field> fieldsFor(JsonParser json, String path, boolean inArray) throws IOException {
        List<Mapping.Field> usual = usualFieldsFor(json, path, inArray);
        String kind = switch (usual.getFirst().type()) {
            case LONG -> "long";
            case FLOAT -> "double";
            case BOOLEAN -> "boolean";
            case DATE -> "date";
            default -> "string";
        };
        return mapping.templates().orElse(List.of()).stream()
                .filter(template -> template.appliesTo(path, kind))
                .findFirst()
                .map(template -> template.fieldsAt(path, inArray))
                .orElse(usual);
    }

    private static boolean isDate(String text) {
        return LIKE_A_DATE.matcher(text).matches()
                && DateFormats.DEFAULT.parse(text).isPresent();
    }

    private static List<Mapping.Field> usualFieldsFor(JsonParser json, String path, boolean inArray)
            throws IOException {
        Map<FieldOption, String> options = new EnumMap<>(Map.of(FieldOption.COERCE, ""));
        if (inArray) {
            options.put(FieldOption.ARRAY, "");
        }
        FieldType type = switch (json.currentToken()) {
            case VALUE_NUMBER_INT -> FieldType.LONG;
            case VALUE_NUMBER_FLOAT -> FieldType.FLOAT;
            case VALUE_TRUE, VALUE_FALSE -> FieldType.BOOLEAN;
            default -> isDate(Json.text(json)) ? FieldType.DATE : FieldType.TEXT;
        };
        if (type != FieldType.TEXT) {
            return List.of(new Mapping.Field(path, type, options));
        }
        if (json.getText().contains("/") && SLASHED_DATES.parse(json.getText()).isPresent()) {
            options.put(FieldOption.FORMAT, SLASHED);
            return List.of(new Mapping.Field(path, FieldType.DATE, options));
        }
        Mapping.Field text = new Mapping.Field(path, type, options);
        options.put(FieldOption.SUB_FIELD, "");
        options.put(FieldOption.IGNORE_ABOVE, LONGEST_KEYWORD);
        return List.of(text, new Mapping.Field(Mapping.checkedName(path + ".keyword"), FieldType.KEYWORD, options));
    }
}
