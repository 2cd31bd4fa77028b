package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.DynamicTemplate;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.server.http.Json;
import io.cutline.server.search.RefusedFields;
import io.cutline.shard.document.DocumentParser;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A mapping as JSON, where objects nest and a {@link Mapping} has dotted names. An option is honoured, or accepted and dropped
 * because it could change no answer here, or refused.
 */
final class MappingJson {
    /** The mapping is sent along with writes. */
    private static final int LONGEST_META = 16 << 10;

    /** Likewise. Those that stand for the fields of Logstash's template for ECS take over half of this. */
    private static final int LONGEST_TEMPLATES = 64 << 10;

    private static final int LONGEST_OPTION = 256;

    /** These say how OpenSearch stores a field or ranks its matches. */
    private static final Set<String> WITHOUT_EFFECT = Set.of(
            "index",
            "doc_values",
            "store",
            "norms",
            "index_options",
            "index_phrases",
            "index_prefixes",
            "term_vector",
            "position_increment_gap",
            "similarity",
            "boost",
            "fielddata",
            "fielddata_frequency_filter",
            "eager_global_ordinals",
            "skip_list");

    /** Options that may be given only with a value that describes what happens anyway. */
    private static final Map<String, List<String>> AS_IT_IS = Map.ofEntries(
            Map.entry("analyzer", List.of("\"standard\"", "\"default\"")),
            Map.entry("search_analyzer", List.of("\"standard\"", "\"default\"")),
            Map.entry("search_quote_analyzer", List.of("\"standard\"", "\"default\"")),
            Map.entry("normalizer", List.of("null")),
            Map.entry("split_queries_on_whitespace", List.of("false")),
            Map.entry("copy_to", List.of("[]")),
            Map.entry("include_in_parent", List.of("false")),
            Map.entry("include_in_root", List.of("false")),
            Map.entry("date_detection", List.of("true")),
            Map.entry("numeric_detection", List.of("false")),
            Map.entry("_source", List.of("{}", "{\"enabled\":true}")),
            Map.entry("_routing", List.of("{}", "{\"required\":false}")));

    /** False in a field without {@link FieldOption#DECIMAL}, so that a copy of its mapping rounds as it does. */
    private static final String BY_DIGITS = "round_by_digits";

    /** Likewise, for {@link FieldOption#EMPTY_TAKES_NULL_VALUE}. */
    static final String EMPTY_TAKES_NULL_VALUE = "empty_takes_null_value";

    /** False in a sub-field that is an array while its parent is not, or the reverse. A reshape at wire level 9 could leave one. */
    private static final String ARRAY_AS_PARENT = "array_as_parent";

    /** False where documents may be older than {@code dynamic}. A request states it for documents that were copied in. */
    private static final String ALWAYS_DYNAMIC = "always_dynamic";

    static final String TEMPLATES = "dynamic_templates";
    private static final List<String> KINDS_OF_VALUES = List.of("*", "string", "long", "double", "boolean", "date");

    private static final String USUAL_FORMAT = "strict_date_optional_time||epoch_millis";

    private final Mapping existing;
    private final List<Mapping.Field> fields = new ArrayList<>();
    private final Map<String, Mapping.Dynamic> dynamic = new TreeMap<>();
    private final Map<String, Boolean> alwaysDynamic = new TreeMap<>();

    private MappingJson(Mapping existing) {
        this.existing = existing;
    }

    /** What a request adds to a mapping. */
    static Mapping parse(JsonNode mappings, Mapping existing) {
        ObjectNode root = Json.asObject(mappings, "mappings");
        String meta = root.has("_meta")
                ? RefusedFields.carriedInto(Json.asObject(root.remove("_meta"), "_meta"), existing)
                        .toString()
                : "";
        if (meta.length() > LONGEST_META) {
            throw ErrorCode.BAD_DOCUMENT.error("_meta may have at most ", LONGEST_META, " characters");
        }
        MappingJson parsed = new MappingJson(existing);
        Optional<List<DynamicTemplate>> templates =
                Optional.ofNullable(root.remove(TEMPLATES)).map(MappingJson::templates);
        if (templates.filter(some -> !some.isEmpty()).isPresent()
                && !existing.dynamic().containsKey(Mapping.ROOT)) {
            // They would have no effect otherwise.
            parsed.dynamic.put(Mapping.ROOT, Mapping.Dynamic.TRUE);
        }
        parsed.addObject(Mapping.ROOT, root);
        Mapping both = new Mapping(Stream.concat(existing.fields().stream(), parsed.fields.stream())
                .toList());
        List<Mapping.Field> fields = parsed.fields.stream()
                .map(field -> Table.checked(field.within(both.nestingAt(field.path()))))
                .toList();
        // No shard may ever be given a field that it cannot read.
        return new DocumentParser(new Mapping(fields, parsed.dynamic, meta, 0, 0, parsed.alwaysDynamic, templates))
                .mapping();
    }

    private static List<DynamicTemplate> templates(JsonNode given) {
        if (!given.isArray()
                || given.valueStream().anyMatch(each -> each.size() != 1)
                || given.toString().length() > LONGEST_TEMPLATES) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    TEMPLATES,
                    " must be an array of objects with one name each, of at most ",
                    LONGEST_TEMPLATES,
                    " characters");
        }
        return given.valueStream().map(MappingJson::template).toList();
    }

    private static DynamicTemplate template(JsonNode named) {
        ObjectNode body =
                Json.asObject(Json.asObject(named, TEMPLATES).elements().next(), TEMPLATES);
        Json.allowOnly(
                body, TEMPLATES, "match_mapping_type", "match", "unmatch", "path_match", "path_unmatch", "mapping");
        Function<String, List<String>> patterns = key -> Json.texts(body.path(key), key);
        List<String> kinds = patterns.apply("match_mapping_type");
        if (!KINDS_OF_VALUES.containsAll(kinds)) {
            throw refusal("match_mapping_type", kinds, TEMPLATES);
        } else if (Stream.of("{name}", "{dynamic_type}").anyMatch(body.toString()::contains)) {
            throw refusal("mapping", "{name} or {dynamic_type}", TEMPLATES);
        }
        MappingJson parsed = new MappingJson(Mapping.EMPTY);
        parsed.addField(DynamicTemplate.STAND_IN, Json.asObject(body.path("mapping"), TEMPLATES), Map.of());
        IndexRules.checkFields(new DocumentParser(new Mapping(parsed.fields)).mapping());
        return DynamicTemplate.of(named.toString(), patterns, parsed.fields);
    }

    private void addObject(String path, ObjectNode object) {
        String owner = path.isEmpty() ? "mappings" : path;
        for (var option : object.properties()) {
            switch (option.getKey()) {
                case "properties", "enabled" -> {}
                case "dynamic" -> dynamic.put(path, dynamic(option.getValue(), owner));
                case ALWAYS_DYNAMIC -> {
                    if (!object.has("dynamic")) {
                        throw ErrorCode.BAD_DOCUMENT.error(
                                "[", ALWAYS_DYNAMIC, "] needs [dynamic] beside it in [", owner, "]");
                    }
                    alwaysDynamic.put(path, flag(object, ALWAYS_DYNAMIC, owner));
                }
                default -> requireNoEffect(option.getKey(), option.getValue(), owner);
            }
        }
        if (object.has("enabled") && !flag(object, "enabled", owner)) {
            requireNoFieldWithin(path);
            dynamic.put(path, Mapping.Dynamic.FALSE);
            return;
        }
        for (var property :
                Json.asObject(object.path("properties"), "properties").properties()) {
            String name = Mapping.checkedName(path.isEmpty() ? property.getKey() : path + "." + property.getKey());
            ObjectNode definition = Json.asObject(property.getValue(), "field [" + name + "]");
            if (definition.path("type").asText().equals("binary")) {
                // Nothing can search one in OpenSearch either.
                definition = Json.object().put("enabled", false);
            }
            boolean looksLikeObject =
                    definition.has("properties") || definition.has("dynamic") || definition.has("enabled");
            String type = definition.path("type").asText(looksLikeObject ? "object" : "");
            if (type.equals("nested") && (!definition.has("enabled") || flag(definition, "enabled", name))) {
                fields.add(new Mapping.Field(name, FieldType.NESTED));
            }
            if (type.equals("object") || type.equals("nested")) {
                requireSameKind(name, type, definition.has("type"));
                addObject(name, definition.without("type"));
            } else {
                addField(name, definition, Map.of());
            }
            if (Math.max(fields.size(), dynamic.size()) > Mapping.MAX_FIELDS) {
                throw ErrorCode.BAD_DOCUMENT.error("a mapping may have at most ", Mapping.MAX_FIELDS, " fields");
            }
        }
    }

    /** A field is never taken away, so an object that has one cannot be kept in the source alone. */
    private void requireNoFieldWithin(String path) {
        existing.fields().stream()
                .filter(field -> path.isEmpty() || (field.name() + '.').startsWith(path + '.'))
                .findFirst()
                .ifPresent(field -> {
                    throw ErrorCode.BAD_REQUEST.error("field [", field.name(), "] is mapped, and cannot be disabled");
                });
    }

    /** A nested field may be given more properties without its type. */
    private void requireSameKind(String name, String type, boolean isStated) {
        existing.field(name)
                .filter(known -> known.type() != FieldType.NESTED || (isStated && type.equals("object")))
                .ifPresent(known -> {
                    throw ErrorCode.BAD_REQUEST.error(
                            "field [",
                            name,
                            "] cannot be changed from ",
                            known.type(),
                            " to ",
                            type.toUpperCase(Locale.ROOT));
                });
    }

    /** @param inherited what a sub-field has from its parent */
    private void addField(String name, ObjectNode definition, Map<FieldOption, String> inherited) {
        FieldType type = type(name, definition.path("type").asText());
        if (type == FieldType.NESTED) {
            throw refusal("type", "nested", name);
        }
        Map<FieldOption, String> options = new EnumMap<>(FieldOption.class);
        options.putAll(inherited);
        if (definition.has(ARRAY_AS_PARENT) && !flag(definition, ARRAY_AS_PARENT, name)) {
            options.remove(FieldOption.ARRAY);
        }
        for (FieldOption option : List.of(FieldOption.COERCE, FieldOption.COERCE_WITH_LOSS)) {
            boolean unsaid =
                    existing.field(name).map(known -> known.has(option)).orElse(option == FieldOption.COERCE);
            set(options, option, definition.has("coerce") ? flag(definition, "coerce", name) : unsaid);
        }
        definition.fieldNames().forEachRemaining(key -> addOption(name, type, definition, key, options));
        if (type == FieldType.SCALED_FLOAT && !options.containsKey(FieldOption.SCALING_FACTOR)) {
            throw ErrorCode.BAD_DOCUMENT.error("field [", name, "] needs a scaling_factor");
        }
        Mapping.Field given = new Mapping.Field(name, type, options);
        boolean byDigits = isWanted(FieldOption.DECIMAL, BY_DIGITS, name, definition);
        set(options, FieldOption.DECIMAL, byDigits && given.scale().isPresent());
        boolean emptyIsNull = isWanted(FieldOption.EMPTY_TAKES_NULL_VALUE, EMPTY_TAKES_NULL_VALUE, name, definition);
        set(options, FieldOption.EMPTY_TAKES_NULL_VALUE, emptyIsNull && isNumberWithNullValue(given));
        fields.add(new Mapping.Field(name, type, options));
        Map<FieldOption, String> passedOn = new EnumMap<>(Map.of(FieldOption.SUB_FIELD, ""));
        set(passedOn, FieldOption.ARRAY, options.containsKey(FieldOption.ARRAY));
        for (var sub : Json.asObject(definition.path("fields"), "fields").properties()) {
            if (!inherited.isEmpty() || sub.getKey().contains(".") || fields.size() > Mapping.MAX_FIELDS) {
                throw refusal("fields", sub.getKey(), name);
            }
            String subName = Mapping.checkedName(name + "." + sub.getKey());
            addField(subName, Json.asObject(sub.getValue(), "field [" + subName + "]"), passedOn);
        }
    }

    /** For an option that new fields have unasked. A field that was mapped without it stays so. */
    private boolean isWanted(FieldOption option, String key, String name, ObjectNode definition) {
        return definition.has(key)
                ? flag(definition, key, name)
                : existing.field(name).map(known -> known.has(option)).orElse(true);
    }

    private static boolean isNumberWithNullValue(Mapping.Field field) {
        return field.has(FieldOption.NULL_VALUE) && field.storedType().isNumber();
    }

    private static void addOption(
            String name, FieldType type, ObjectNode definition, String key, Map<FieldOption, String> options) {
        JsonNode value = definition.get(key);
        String text = value.asText();
        boolean fits = true;
        switch (key) {
            case "type", "fields", "coerce", EMPTY_TAKES_NULL_VALUE -> {}
            case ARRAY_AS_PARENT -> fits = options.containsKey(FieldOption.SUB_FIELD);
            case BY_DIGITS -> fits = type == FieldType.SCALED_FLOAT;
            case "meta" -> {
                ObjectNode meta = Json.asObject(value, "meta");
                boolean array = meta.has("array") && flag(meta, "array", name);
                fits = !array
                        || !options.containsKey(FieldOption.SUB_FIELD)
                        || options.containsKey(FieldOption.ARRAY)
                        || (definition.has(ARRAY_AS_PARENT) && !flag(definition, ARRAY_AS_PARENT, name));
                set(options, FieldOption.ARRAY, array);
            }
            case "ignore_malformed" -> set(options, FieldOption.IGNORE_MALFORMED, flag(definition, key, name));
            case "ignore_above" -> {
                fits = (type == FieldType.KEYWORD || type == FieldType.WILDCARD)
                        && text.matches("\\d{1,10}")
                        && Long.parseLong(text) <= Integer.MAX_VALUE;
                options.put(
                        FieldOption.IGNORE_ABOVE, fits ? Integer.valueOf(text).toString() : "");
            }
            case "scaling_factor" -> {
                fits = type == FieldType.SCALED_FLOAT && value.asDouble() > 0 && Double.isFinite(value.asDouble());
                options.put(FieldOption.SCALING_FACTOR, Double.toString(value.asDouble()));
            }
            case "format" -> {
                fits = (type == FieldType.DATE || type == FieldType.DATE_NANOS) && text.length() <= LONGEST_OPTION;
                if (!USUAL_FORMAT.equals(text)) {
                    options.put(FieldOption.FORMAT, text);
                }
            }
            case "null_value" -> {
                fits = value.isValueNode() && text.length() <= LONGEST_OPTION;
                if (!value.isNull()) {
                    options.put(FieldOption.NULL_VALUE, value.toString());
                }
            }
            default -> requireNoEffect(key, value, name);
        }
        if (!fits) {
            throw refusal(key, value, name);
        }
    }

    private static void set(Map<FieldOption, String> options, FieldOption option, boolean on) {
        if (on) {
            options.put(option, "");
        }
    }

    private static boolean flag(ObjectNode definition, String key, String owner) {
        return switch (definition.get(key).asText()) {
            case "true" -> true;
            case "false" -> false;
            default -> throw refusal(key, definition.get(key), owner);
        };
    }

    private static Mapping.Dynamic dynamic(JsonNode value, String owner) {
        return switch (value.asText()) {
            case "true" -> Mapping.Dynamic.TRUE;
            case "false" -> Mapping.Dynamic.FALSE;
            case "strict" -> Mapping.Dynamic.STRICT;
            default -> throw refusal("dynamic", value, owner);
        };
    }

    private static void requireNoEffect(String key, JsonNode value, String owner) {
        if (!WITHOUT_EFFECT.contains(key)
                && !AS_IT_IS.getOrDefault(key, List.of()).contains(value.toString())) {
            throw refusal(key, value, owner);
        }
    }

    private static CutlineException refusal(String key, Object value, String owner) {
        return ErrorCode.BAD_DOCUMENT.error("[", key, ": ", value, "] is not supported in [", owner, "]");
    }

    private static FieldType type(String field, String name) {
        List<FieldType> types = List.of(FieldType.values());
        List<String> names = types.stream().map(MappingJson::name).toList();
        if (!names.contains(name)) {
            throw ErrorCode.BAD_DOCUMENT.error(
                    "field [",
                    field,
                    "] has type [",
                    name,
                    "], which is not one of ",
                    names,
                    ". {\"enabled\": false} keeps it in _source, with no column");
        }
        return types.get(names.indexOf(name));
    }

    static ObjectNode render(Mapping mapping) {
        ObjectNode root = Json.object();
        if (!mapping.meta().isEmpty() && !mapping.meta().equals("{}")) {
            root.putRawValue("_meta", new RawValue(mapping.meta()));
        }
        mapping.templates()
                .orElse(List.of())
                .forEach(template -> root.withArrayProperty(TEMPLATES).addRawValue(new RawValue(template.json())));
        mapping.dynamic().forEach((path, dynamic) -> {
            ObjectNode object = nodeAt(root, path).put("dynamic", name(dynamic));
            if (dynamic != Mapping.Dynamic.FALSE && !mapping.wasAlwaysDynamicAt(path)) {
                object.put(ALWAYS_DYNAMIC, false);
            }
        });
        for (Mapping.Field field : mapping.fields()) {
            ObjectNode node = nodeAt(root, field.path());
            boolean isUnlikeParent = false;
            if (field.has(FieldOption.SUB_FIELD)) {
                isUnlikeParent = node.has("meta") != field.has(FieldOption.ARRAY);
                node = node.withObjectProperty("fields")
                        .putObject(field.name().substring(field.path().length() + 1));
            }
            render(field, node.put("type", name(field.type())));
            if (isUnlikeParent) {
                node.put(ARRAY_AS_PARENT, false);
            }
        }
        return root;
    }

    private static void render(Mapping.Field field, ObjectNode node) {
        if (!field.has(FieldOption.COERCE) && field.type() != FieldType.NESTED) {
            node.put("coerce", false);
        }
        if (field.scale().isPresent() && !field.has(FieldOption.DECIMAL)) {
            node.put(BY_DIGITS, false);
        }
        if (isNumberWithNullValue(field) && !field.has(FieldOption.EMPTY_TAKES_NULL_VALUE)) {
            node.put(EMPTY_TAKES_NULL_VALUE, false);
        }
        field.options().forEach((option, value) -> {
            switch (option) {
                case COERCE, SUB_FIELD, NESTING, DECIMAL, EMPTY_TAKES_NULL_VALUE -> {}
                case COERCE_WITH_LOSS -> node.put("coerce", true);
                case ARRAY -> node.putObject("meta").put("array", "true");
                case IGNORE_MALFORMED -> node.put(name(option), true);
                case FORMAT -> node.put(name(option), value);
                case IGNORE_ABOVE, NULL_VALUE, SCALING_FACTOR -> node.putRawValue(name(option), new RawValue(value));
            }
        });
    }

    private static ObjectNode nodeAt(ObjectNode root, String path) {
        ObjectNode node = root;
        for (String step : path.isEmpty() ? new String[0] : path.split("\\.", -1)) {
            node = node.withObjectProperty("properties").withObjectProperty(step);
        }
        return node;
    }

    private static String name(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
