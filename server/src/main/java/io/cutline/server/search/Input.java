package io.cutline.server.search;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an aggregation reads.
 *
 * @param field as {@link Targets#comparable} gives it
 * @param missing what stands for it in a document that lacks it
 * @param isAddress whether it is an {@code ip} in every index that has it
 */
record Input(Field field, Optional<Sql> missing, boolean isAddress) {
    /** @param otherwise the type that it is taken to have if no index maps it */
    static Input of(Options options, FieldType otherwise, Targets targets, Instant now) {
        String name = options.required("field");
        Field field = targets.comparable(name).orElse(new Field(new Mapping.Field(name, otherwise), Sql.NOTHING));
        return new Input(
                field,
                options.text("missing")
                        .map(text -> field.kind() == Field.Kind.DATE
                                ? Sql.value(
                                        field.type(),
                                        field.dates(options.text("format"), options.text("time_zone"), now)
                                                .micros(text, false))
                                : field.value(text, now)),
                Stream.concat(Stream.of(field), targets.scopes().flatMap(scope -> scope.field(name).stream()))
                        .allMatch(each -> each.mapped().type() == FieldType.IP));
    }

    /** One value, in a form that is equal for all that count as the same. Aggregations see dates to the millisecond. */
    Sql keyOf(Sql value) {
        if (isAddress) {
            return Addresses.keyOf(value);
        }
        return field.kind() == Field.Kind.DATE
                ? Sql.of("date_bin(interval '1 millisecond', ?, ?)", value, Sql.value(field.type(), 0L))
                : value;
    }

    boolean isArrayIn(Scope scope) {
        return scope.field(field.name()).filter(Field::isArray).isPresent();
    }

    /** The value, or the array of them. */
    Sql in(Scope scope) {
        Optional<Field> own = scope.field(field.name());
        if (own.isEmpty() || missing.isEmpty()) {
            return own.map(Field::sql).or(() -> missing).orElseGet(() -> Sql.value(field.type(), null));
        }
        return own.get().isArray()
                ? Sql.of(
                        "CASE WHEN ? THEN ? ELSE ARRAY[?] END",
                        Comparisons.exists(own.get()),
                        own.get().sql(),
                        missing.get())
                : Sql.of("coalesce(?, ?)", own.get().sql(), missing.get());
    }
}
