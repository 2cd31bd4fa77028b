package io.cutline.server.search;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.core.data.Type;
import io.cutline.metadata.IndexInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One index in a statement, or the elements of one of its nested fields.
 *
 * @param place among the targets
 * @param nesting as in a {@link Table}
 */
record Scope(Targets targets, int place, List<String> nesting) {
    IndexInfo index() {
        return targets.indices().get(place);
    }

    /** For a FROM clause. */
    Sql from() {
        return Sql.of("? ?", Sql.name(Table.nameOf(index().name(), nesting)), alias());
    }

    /** The documents are {@code d}. */
    private Sql alias() {
        return nesting.isEmpty() ? Sql.of("d") : Sql.name("n" + nesting.size());
    }

    private Sql sqlOf(Column column) {
        return Sql.of("?.?", alias(), Sql.name(Table.nameOf(column.in(nesting))));
    }

    /** The elements of a nested field that lies in this scope, if the index has one of that name. */
    Optional<Scope> inside(String path) {
        targets.note(path);
        return index().mapping()
                .field(path)
                .filter(field ->
                        field.type() == FieldType.NESTED && field.nesting().containsAll(nesting))
                .map(field -> new Scope(targets, place, field.nestingInside()));
    }

    /** For a row of the outer scope: whether any of its elements in this one meets the condition. */
    Sql anyIn(Scope outer, Sql condition) {
        Stream<Column> positions = IntStream.rangeClosed(1, outer.nesting.size())
                .mapToObj(depth -> Table.position(nesting.subList(0, depth)));
        Stream<Sql> isOwn = Stream.concat(Stream.of(Column.ID), positions)
                .map(key -> Sql.of("? = ?", sqlOf(key), outer.sqlOf(key)));
        return Sql.of("EXISTS (SELECT 1 FROM ? WHERE ? AND ?)", from(), Sql.join(" AND ", isOwn), condition);
    }

    /** Empty if no document of this index has it. */
    Optional<Field> field(String name) {
        return switch (name) {
            case "_id" -> builtIn(name, FieldType.KEYWORD, sqlOf(Column.ID));
            case "_seq_no" -> builtIn(name, FieldType.LONG, sqlOf(Column.SEQ_NO));
            case "_shard" -> builtIn(name, FieldType.INTEGER, sqlOf(Column.SHARD));
            case "_index" -> builtIn(name, FieldType.KEYWORD, Sql.text(index().name()));
            default -> {
                targets.use(name);
                RefusedFields.requireNotAmong(index(), name);
                yield index().mapping().field(name).map(this::of);
            }
        };
    }

    /** As {@link #field}, for a query, to which an index's aliases are values of {@code _index} too. */
    Optional<Field> queried(String name) {
        if (!name.equals("_index")) {
            return field(name);
        }
        targets.noteAliases();
        return Optional.of(new Field(
                new Mapping.Field(name, FieldType.KEYWORD, Map.of(FieldOption.ARRAY, "")),
                Sql.array(Type.TEXT, targets.namesOf(index()))));
    }

    /** The field of that name, or else those of the object. */
    List<Field> fieldsAt(String name) {
        if (nesting.contains(name)) {
            targets.use(name);
        }
        return (nesting.contains(name) ? Optional.<Field>empty() : field(name))
                .map(List::of)
                .orElseGet(() -> new Table(index().mapping(), nesting)
                        .fields().stream()
                                .filter(field -> Targets.isAtOrBelow(field, name))
                                .map(mapped -> {
                                    RefusedFields.requireNotAmong(index(), mapped.name());
                                    return of(mapped);
                                })
                                .toList());
    }

    private static Optional<Field> builtIn(String name, FieldType type, Sql sql) {
        return Optional.of(new Field(new Mapping.Field(name, type), sql));
    }

    /** In the wrong scope OpenSearch finds nothing, and says nothing. */
    private Field of(Mapping.Field mapped) {
        List<String> own = mapped.type() == FieldType.NESTED ? mapped.nestingInside() : mapped.nesting();
        if (!own.equals(nesting) || mapped.type() == FieldType.NESTED) {
            throw Options.unsupported(
                    "the field [" + mapped.name() + "] in this place",
                    own.isEmpty()
                            ? "it belongs outside the [nested] query"
                            : "the fields of [" + own.getLast() + "] need a [nested] query of that path, or SQL");
        }
        return new Field(mapped, sqlOf(mapped.column()));
    }
}
