package io.cutline.shard.document;

import io.cutline.core.CutlineException;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The fields that one mapping reads as dates, and another does not, or by another format. A copy of a document guesses at an ambiguous date,
 * as its origin did. But no origin has guessed at these, so they must fit as in a client's write.
 */
public final class NewDates {
    private final List<MappedPaths> fields;

    public NewDates(Mapping from, Mapping to) {
        fields = to.fields().stream()
                .filter(RereadDates::holdsDates)
                .filter(field -> from.field(field.name())
                        .filter(RereadDates::holdsDates)
                        .filter(was -> Objects.equals(formatOf(was), formatOf(field)))
                        .isEmpty())
                .map(field -> new MappedPaths(field.withThoseAround()))
                .toList();
    }

    private static String formatOf(Mapping.Field field) {
        return field.options().get(FieldOption.FORMAT);
    }

    /** Why a client could not write this source to those fields, if so. */
    public Optional<String> refusalOf(byte[] source) {
        try {
            fields.forEach(paths -> DocumentParser.read(source, paths, Reading.Purpose.ACCEPT));
            return Optional.empty();
        } catch (CutlineException refusal) {
            return Optional.of(refusal.getMessage());
        }
    }
}
