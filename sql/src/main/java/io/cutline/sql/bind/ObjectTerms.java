package io.cutline.sql.bind;

import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells from its spelling that a term is an object such as a {@code regclass}, since to expressions that is just a number. */
final class ObjectTerms {
    private static final Set<String> TYPES = Set.of("regclass", "regtype", "regnamespace");
    private static final Set<String> CHOOSE_AN_ARGUMENT = Set.of("coalesce", "greatest", "least");

    /** How a query's column holds an object. */
    enum Form {
        NAME,
        OID
    }

    private ObjectTerms() {}

    /** Whether values of this type are oids that are read and written as names. */
    static boolean namesObjects(String type) {
        return TYPES.contains(type);
    }

    static boolean isOid(Term term) {
        return term instanceof Term.Cast cast && (cast.type().equals("oid") || namesObjects(cast.type()));
    }

    /** A cast that says what kind of object the term is, if it is one. */
    static Optional<Term.Cast> castOf(Term term) {
        return switch (term) {
            case Term.Cast cast when namesObjects(cast.type()) -> Optional.of(cast);
            case Term.Case choice ->
                common(Stream.concat(choice.thens().stream(), Stream.ofNullable(choice.otherwise())), term);
            case Term.Call call when CHOOSE_AN_ARGUMENT.contains(call.name()) -> common(call.args().stream(), term);
            case null, default -> Optional.empty();
        };
    }

    /** Beside names, a literal would stay as it was spelt, and not be read as an object. The rows must be equally long. */
    static void refuseMixedColumns(List<Term.Row> rows) {
        Term.Row first = rows.getFirst();
        IntStream.range(0, first.items().size())
                .forEach(column -> common(rows.stream().map(row -> row.items().get(column)), first));
    }

    /** Which type wins among an object and others depends on their order and on types that are not told apart here. */
    private static Optional<Term.Cast> common(Stream<Term> choices, Term whole) {
        List<Optional<Term.Cast>> casts = choices.filter(choice -> !(choice instanceof Term.Null))
                .map(ObjectTerms::castOf)
                .toList();
        if (casts.stream().map(cast -> cast.map(Term.Cast::type)).distinct().count() > 1) {
            throw SqlException.unsupported(
                    "a choice between an object, such as a regclass, and another type", whole.at());
        }
        return casts.isEmpty() ? Optional.empty() : casts.getFirst();
    }
}
