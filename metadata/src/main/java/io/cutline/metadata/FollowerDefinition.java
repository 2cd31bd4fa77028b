package io.cutline.metadata;

import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a follower must be, given its holder. It has its own definition, or none, of each field that the reshape changes, and all else from
 * the holder. Its mapping only grows, since rows hold their values by position.
 */
final class FollowerDefinition {
    private FollowerDefinition() {}

    static IndexInfo of(IndexInfo holder, IndexInfo follower, Reshape.Terms terms) {
        Mapping own = follower.mapping();
        return terms.changedFields()
                .map(changed -> follower.withMapping(own.including(shared(holder.mapping(), own, changed)))
                        .withSettings(follower.settings()
                                .withReplicas(holder.settings().replicas())))
                // Replayed entries of wire level 9 must give the state that they gave.
                .orElseGet(() -> follower.withMapping(own.including(holder.mapping())));
    }

    /** A sub-field that the holder has gained is an array in the follower if its parent is one there. */
    private static Mapping shared(Mapping holder, Mapping follower, Reshape.ChangedFields changed) {
        Set<String> names = Set.copyOf(changed.names());
        Map<String, Boolean> isArray = follower.fields().stream()
                .filter(field -> names.contains(field.name()))
                .collect(Collectors.toMap(Mapping.Field::name, field -> field.has(FieldOption.ARRAY)));
        List<Mapping.Field> fields = holder.fields().stream()
                .filter(field -> !names.contains(field.name()))
                .map(field -> isArray.containsKey(field.path()) ? asArrayIf(isArray.get(field.path()), field) : field)
                .toList();
        return new Mapping(
                fields,
                holder.dynamic(),
                holder.meta(),
                holder.keepDeletesMillis(),
                holder.revision(),
                holder.alwaysDynamic(),
                holder.templates(),
                holder.firstImportRound());
    }

    private static Mapping.Field asArrayIf(boolean isArray, Mapping.Field field) {
        Map<FieldOption, String> options = new TreeMap<>(field.options());
        options.compute(FieldOption.ARRAY, (_, _) -> isArray ? "" : null);
        return new Mapping.Field(field.name(), field.type(), options);
    }
}
