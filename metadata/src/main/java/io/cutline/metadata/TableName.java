package io.cutline.metadata;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What the name of a table stands for.
 *
 * @param index or an alias. It may not exist
 * @param nesting as in {@link Table}
 */
public record TableName(String index, List<String> nesting) {
    /** An index or an alias, or else one of those, a dot and a nested field. */
    public static TableName resolve(String name, ClusterState state) {
        if (name.indexOf('.') >= 0 && state.named(name).isEmpty()) {
            int first = Math.max(0, name.length() - Mapping.MAX_NAME_LENGTH - 1);
            for (int dot = name.indexOf('.', first); dot >= 0; dot = name.indexOf('.', dot + 1)) {
                String index = name.substring(0, dot);
                for (IndexInfo named : state.named(index)) {
                    Optional<Mapping.Field> nested = named.mapping()
                            .field(name.substring(dot + 1))
                            .filter(field -> field.type() == FieldType.NESTED);
                    if (nested.isPresent()) {
                        return new TableName(index, nested.get().nestingInside());
                    }
                }
            }
        }
        return new TableName(name, List.of());
    }

    /**
     * Gives back a state in which no nested table and no view has the name of another table.
     *
     * @param changed the indices that may have gained names since that last held
     */
    public static ClusterState requireDistinct(ClusterState state, Set<String> changed) {
        for (String view : state.views().keySet()) {
            if (!SavedViews.indicesNamed(state, view).isEmpty()) {
                throw ErrorCode.BAD_INDEX_NAME.error("Invalid name [", view, "], already exists as view");
            }
        }
        new NestedNames(state, changed).requireDistinct();
        return state;
    }
}
