package io.cutline.shard.document;

import io.cutline.core.data.Mapping;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Says in which fields a stored date that is ambiguous may be guessed. A guess is right only for a value that the field once accepted, as
 * from an import. Elsewhere the date does not fit. See journal/bugs/712-guessed-dates.md.
 */
public final class DateGuesses {
    public static final Predicate<Mapping.Field> EVERYWHERE = _ -> true;

    private static final ScopedValue<Predicate<Mapping.Field>> ALLOWED = ScopedValue.newInstance();

    private DateGuesses() {}

    /** @param allowed is asked only about a field whose value would be a guess */
    public static <T> T call(Predicate<Mapping.Field> allowed, Supplier<T> parsing) {
        return ScopedValue.where(ALLOWED, allowed).call(parsing::get);
    }

    static boolean areAllowedIn(Mapping.Field field) {
        return ALLOWED.orElse(EVERYWHERE).test(field);
    }
}
