package io.cutline.net.state;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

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

    /** Gives back a state in which no nested table and no view has the name of another table. */
    public static ClusterState requireDistinct(ClusterState state) {
        for (String view : state.views().keySet()) {
            if (!SavedViews.indicesNamed(state, view).isEmpty()) {
                throw ErrorCode.BAD_INDEX_NAME.error("Invalid name [", view, "], already exists as view");
            }
        }
        for (IndexInfo index : state.indices().values()) {
            for (Table table : index.mapping().nestedTables()) {
                Stream.concat(Stream.of(index.name()), index.aliases().keySet().stream())
                        .forEach(owner -> {
                            String name = Table.nameOf(owner, table.nesting());
                            if (!resolve(name, state).index.equals(owner)) {
                                throw ErrorCode.BAD_REQUEST.error(
                                        "[",
                                        name,
                                        "] would name both the nested field [",
                                        table.nesting().getLast(),
                                        "] of [",
                                        owner,
                                        "] and another table");
                            }
                        });
            }
        }
        return state;
    }
}
