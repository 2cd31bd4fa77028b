package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.Reshape;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Json;
import io.cutline.server.reshape.ChangedValues;
import io.cutline.shard.document.DocumentParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** A mapping with the fields of a reshape in place of its own. Each replaces its sub-fields too, and keeps its place, so {@code *} keeps its order. */
record ReshapedMapping(Mapping mapping, Reshape.ChangedFields changed) {
    static ReshapedMapping of(ObjectNode given, Mapping old) {
        Json.allowOnly(given, "the mappings of a reshape", "properties");
        Map<String, Set<String>> stated = new HashMap<>();
        takeStatedOptions("", given, stated);
        Mapping asked = MappingJson.parse(
                given, new Mapping(Lists.filter(old.fields(), field -> field.type() == FieldType.NESTED)));
        if (!old.dynamic().entrySet().containsAll(asked.dynamic().entrySet())) {
            throw ErrorCode.BAD_REQUEST.error("a reshape changes only fields. Change an object with PUT of _mapping");
        }
        asked.fields().forEach(field -> requireChangeable(old.field(field.name()), field));
        List<Mapping.Field> kept = old.fields().stream()
                .flatMap(field ->
                        asked
                                .field(field.name())
                                .or(() -> Optional.of(field).filter(_ -> !liesInAValueOf(asked, field)))
                                .stream())
                .toList();
        Mapping next = new Mapping(
                        kept,
                        old.dynamic(),
                        old.meta(),
                        old.keepDeletesMillis(),
                        old.revision(),
                        old.alwaysDynamic(),
                        old.templates(),
                        old.firstImportRound())
                .with(asked.fields());
        return new ReshapedMapping(new DocumentParser(next).mapping(), changesBetween(old, next, stated));
    }

    private static boolean liesInAValueOf(Mapping asked, Mapping.Field field) {
        return asked.fields().stream()
                .anyMatch(above ->
                        above.type() != FieldType.NESTED && field.name().startsWith(above.name() + "."));
    }

    /** Notes the decisive options that each definition names, and takes out those that it names only to drop them. */
    private static void takeStatedOptions(String prefix, JsonNode around, Map<String, Set<String>> stated) {
        for (String part : List.of("properties", "fields")) {
            around.path(part).forEachEntry((name, value) -> {
                if (value instanceof ObjectNode definition) {
                    Set<String> keys = ChangedValues.DECISIVE.keySet().stream()
                            .filter(definition::has)
                            .collect(Collectors.toSet());
                    stated.put(prefix + name, keys);
                    keys.stream().filter(key -> definition.get(key).isNull()).forEach(definition::remove);
                    takeStatedOptions(prefix + name + ".", definition, stated);
                }
            });
        }
    }

    private static void requireChangeable(Optional<Mapping.Field> known, Mapping.Field field) {
        if (field.has(FieldOption.SUB_FIELD) && known.isEmpty()) {
            return;
        }
        Mapping.Field was = known.orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                "the index has no field [", field.name(), "]. Add it with PUT of _mapping"));
        if (was.has(FieldOption.SUB_FIELD) && !field.has(FieldOption.SUB_FIELD)) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[",
                    field.name(),
                    "] is a sub-field: give it under [fields] in the definition of [",
                    was.path(),
                    "]");
        } else if ((was.type() == FieldType.NESTED) != (field.type() == FieldType.NESTED)) {
            throw ErrorCode.UNSUPPORTED.error("field [", field.name(), "] cannot become nested, or cease to be");
        } else if (!was.equals(field) && was.asFirstMapped().equals(field)) {
            throw ErrorCode.UNSUPPORTED.error(
                    "field [", field.name(), "] was given ignore_malformed later, and cannot lose only that");
        }
    }

    private static Reshape.ChangedFields changesBetween(Mapping old, Mapping next, Map<String, Set<String>> stated) {
        Map<String, Mapping.Field> before = Maps.uniqueIndex(old.fields(), Mapping.Field::name);
        Map<String, Mapping.Field> after = Maps.uniqueIndex(next.fields(), Mapping.Field::name);
        List<String> names = Sets.union(before.keySet(), after.keySet()).stream()
                .filter(name -> !Objects.equals(before.get(name), after.get(name)))
                .toList();
        return new Reshape.ChangedFields(
                names,
                Lists.filter(
                        names,
                        name -> before.containsKey(name)
                                && after.containsKey(name)
                                && !asksForOtherValues(before.get(name), after.get(name), stated.get(name))));
    }

    /** It does if it allows a loss or changes a decisive option, and drops none in silence. */
    private static boolean asksForOtherValues(Mapping.Field was, Mapping.Field now, Set<String> stated) {
        return stated.containsAll(ChangedValues.dropped(was, now))
                && (now.has(FieldOption.COERCE_WITH_LOSS)
                        || ChangedValues.DECISIVE.values().stream()
                                .anyMatch(option -> !Objects.equals(
                                        was.options().get(option), now.options().get(option))));
    }
}
