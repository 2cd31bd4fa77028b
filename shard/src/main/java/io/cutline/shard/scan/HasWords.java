package io.cutline.shard.scan;

import io.cutline.core.expr.value.Words;
import io.cutline.shard.column.SharedField;
import java.util.Set;

/** A text column has any of some words. */
record HasWords(SharedField field, Set<String> words) implements Condition {
    @Override
    public RowTest bind(Slice slice) {
        if (slice.part().hasTerms(field.column().name())) {
            return ByTerms.bind(slice, field, words);
        }
        return RowTest.onText(
                slice, field, text -> text != null && Words.split(text).stream().anyMatch(words::contains));
    }
}
