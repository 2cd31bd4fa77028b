package io.cutline.cluster.admin;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The mappings in the logs of an index's groups, which may have what the metadata has forgotten. */
record HeldMappings(Set<Mapping> mappings) {
    int revision() {
        return mappings.stream().mapToInt(Mapping::revision).max().orElse(0);
    }

    void refuseClashes(List<Mapping.Field> fields) {
        for (Mapping held : mappings) {
            try {
                held.ignoringMalformedAs(fields).with(fields);
            } catch (CutlineException clash) {
                throw clash.code()
                        .error(clash.getMessage(), ": the shards still have it from before the loss of metadata");
            }
        }
    }

    /** The fields that a writer has found, with the groups' own wherever they have that name already. */
    List<Mapping.Field> inPlaceOf(List<Mapping.Field> found) {
        Set<String> wanted = new HashSet<>(pathsOf(found));
        // Another writer may just have brought x where this one has x.y. Then only its documents fail, and not its
        // whole bulk.
        mappings.stream()
                .flatMap(mapping -> mapping.fields().stream())
                .distinct()
                .filter(field -> found.stream().anyMatch(field::clashesWith))
                .forEach(field -> wanted.add(field.path()));
        List<Mapping.Field> held = mappings.stream()
                .flatMap(mapping -> mapping.fields().stream())
                .filter(field -> wanted.contains(field.path()))
                .distinct()
                .toList();
        Set<String> taken = pathsOf(held);
        return Stream.concat(held.stream(), found.stream().filter(field -> !taken.contains(field.path())))
                .toList();
    }

    private static Set<String> pathsOf(List<Mapping.Field> fields) {
        return fields.stream().map(Mapping.Field::path).collect(Collectors.toSet());
    }
}
