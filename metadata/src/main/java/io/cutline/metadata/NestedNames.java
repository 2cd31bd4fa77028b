package io.cutline.metadata;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.DottedNames;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds nested tables that have the name of another table. That takes two indices or aliases of which one's name goes on from the
 * other's with a dot. Only such pairs are looked at, since an index can have a million names of tables.
 */
final class NestedNames {
    /** An index's name or an alias, and what it stands for. */
    private record Owner(String name, List<IndexInfo> indices) {}

    /** A name of the second index is one of the first, a dot and this path. */
    private record Overlap(String first, String path, String second) {}

    private final ClusterState state;
    private final Set<String> changed;
    private final DottedNames<Owner> owners = new DottedNames<>();
    private final Map<String, DottedNames<String>> nestedByIndex = new HashMap<>();
    private final Set<Overlap> compared = new HashSet<>();

    NestedNames(ClusterState state, Set<String> changed) {
        this.state = state;
        this.changed = changed;
        for (IndexInfo index : state.indices().values()) {
            namesOf(index).forEach(name -> {
                if (owners.get(name) == null) {
                    owners.put(name, new Owner(name, new ArrayList<>()));
                }
                owners.get(name).indices().add(index);
            });
        }
    }

    private static Stream<String> namesOf(IndexInfo index) {
        return Stream.concat(Stream.of(index.name()), index.aliases().keySet().stream());
    }

    void requireDistinct() {
        changed.stream()
                .sorted()
                .map(state::requireIndex)
                .flatMap(NestedNames::namesOf)
                .distinct()
                .forEach(name -> {
                    Owner own = owners.get(name);
                    List<Owner> along = owners.along(name);
                    along.subList(0, along.size() - 1).forEach(shorter -> compare(shorter, own));
                    owners.below(name).forEach(longer -> compare(own, longer));
                });
    }

    private void compare(Owner shorter, Owner longer) {
        String path = longer.name().substring(shorter.name().length() + 1);
        for (IndexInfo first : shorter.indices()) {
            DottedNames<String> nested = nestedOf(first);
            if (nested.get(path) != null) {
                throw clash(shorter, path);
            }
            if (nested.firstFrom(path).isEmpty()) {
                continue;
            }
            for (IndexInfo second : longer.indices()) {
                boolean isNew = changed.contains(first.name()) || changed.contains(second.name());
                if (isNew && compared.add(new Overlap(first.name(), path, second.name()))) {
                    for (String field : nested.below(path)) {
                        String rest = field.substring(path.length() + 1);
                        if (nestedOf(second).get(rest) != null) {
                            throw clash(longer, rest);
                        }
                    }
                }
            }
        }
    }

    private DottedNames<String> nestedOf(IndexInfo index) {
        return nestedByIndex.computeIfAbsent(
                index.name(),
                _ -> DottedNames.of(
                        index.mapping().fields().stream()
                                .filter(field -> field.type() == FieldType.NESTED)
                                .map(Mapping.Field::name)
                                .toList(),
                        name -> name));
    }

    private static CutlineException clash(Owner owner, String field) {
        return ErrorCode.BAD_REQUEST.error(
                "[",
                owner.name() + '.' + field,
                "] would name both the nested field [",
                field,
                "] of [",
                owner.name(),
                "] and another table");
    }
}
