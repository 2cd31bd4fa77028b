package io.cutline.shard.scan;

import io.cutline.core.expr.value.Words;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.SharedField;
import java.util.Arrays;
import java.util.Set;

/** A text column has any of some words. */
record HasWords(SharedField field, Set<String> words) implements Condition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        RowTest byReading =
                RowTest.onText(slice, field, memory, text -> text != null && Words.anyMatch(text, words::contains));
        if (!slice.part().hasTerms(field.column().name())) {
            return byReading;
        }
        RowTest byTerms = ByTerms.bind(slice, field, words);
        int firstIndexed = slice.part().rowsBefore(field.column());
        return firstIndexed <= slice.from() ? byTerms : divided(byReading, firstIndexed, byTerms);
    }

    /** One test for the rows below a boundary, and another for the rest. If that is null, none of them passes. */
    private static RowTest divided(RowTest below, int boundary, RowTest above) {
        return (rows, count) -> {
            int found = Arrays.binarySearch(rows, 0, count, boundary);
            int split = found >= 0 ? found : ~found;
            int[] rest = Arrays.copyOfRange(rows, split, count);
            int keptBelow = below.keep(rows, split);
            int keptAbove = above == null ? 0 : above.keep(rest, rest.length);
            System.arraycopy(rest, 0, rows, keptBelow, keptAbove);
            return keptBelow + keptAbove;
        };
    }
}
