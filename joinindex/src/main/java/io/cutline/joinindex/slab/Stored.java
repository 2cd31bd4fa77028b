package io.cutline.joinindex.slab;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import java.util.Comparator;
import java.util.List;

/**
 * A column, and the way in which a projection holds it.
 *
 * @param dictionary what its codes stand for. Null for text that is held as it is, and for other types
 */
public record Stored(SharedField field, Dictionary dictionary) {
    public static final Comparator<Stored> BY_NAME =
            Comparator.comparing(stored -> stored.field.column().name());

    /** By codes, if its parts have them. */
    public static Stored of(SharedField field) {
        return new Stored(field, hasCodes(field.column()) ? field.dictionary() : null);
    }

    public static boolean hasCodes(Column column) {
        return !column.fullText() && !column.isId() && !column.in(List.of()).equals(Column.SOURCE);
    }

    public boolean isText() {
        return dictionary == null && field.column().type() == Type.TEXT;
    }
}
