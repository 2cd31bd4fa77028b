package io.cutline.shard.scan;

import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import java.util.Arrays;
import java.util.Set;

/** Passes the rows that an inverted index lists for any of some terms. */
final class ByTerms implements RowTest {
    private final int[] passing;

    private ByTerms(int[] passing) {
        this.passing = passing;
    }

    /** Null if no row has a term. */
    static RowTest bind(Slice slice, SharedField field, Set<String> terms) {
        RowSet found = new RowSet();
        slice.collectTerms(field, terms, found);
        int[] passing = found.takeAll();
        return passing.length == 0 ? null : new ByTerms(passing);
    }

    @Override
    public int keep(int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (Arrays.binarySearch(passing, rows[i]) >= 0) {
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }

    @Override
    public boolean hasShortcut() {
        return true;
    }

    @Override
    public Shortcut shortcut() {
        return new Shortcut(passing.length, into -> Arrays.stream(passing).forEach(into::add));
    }
}
