package io.cutline.shard.scan;

import io.cutline.core.data.Column;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.SharedField;
import java.util.Set;

/** A column has one of some values or, if negated, has a value that is none of them. */
record InList(SharedField field, WantedCodes values, boolean negated) implements CodeCondition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory) {
        if (!negated && field.column().equals(Column.ID)) {
            return ByTerms.bind(slice, field, values.strings());
        }
        Codes codes = slice.codes(field);
        if (codes == null) {
            Set<String> strings = values.strings();
            return RowTest.onText(slice, field, memory, value -> value != null && strings.contains(value) != negated);
        }
        CodeSet set = values.in(codes.dictionary());
        if (negated) {
            return (rows, count) -> keep(codes, set, rows, count);
        }
        return set.mayOverlap(codes.min(), codes.max()) ? new Member(this, slice, codes, set) : null;
    }

    @Override
    public RowTest on(CodeReader codes) {
        CodeSet set = values.in(codes.dictionary());
        long[] read = new long[Scan.RUN_ROWS];
        return (rows, count) -> {
            codes.read(rows, count, read, 0);
            int kept = 0;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += set.contains(read[i]) != negated ? 1 : 0;
            }
            return RowTest.keepByNull(codes, false, rows, kept);
        };
    }

    private int keep(Codes codes, CodeSet set, int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += set.contains(codes.get(rows[i])) != negated ? 1 : 0;
        }
        return RowTest.keepByNull(codes, false, rows, kept);
    }

    private record Member(InList list, Slice slice, Codes codes, CodeSet set) implements RowTest {
        @Override
        public int keep(int[] rows, int count) {
            return list.keep(codes, set, rows, count);
        }

        @Override
        public int select(int from, int to, int[] rows) {
            return RowTest.keepByNull(codes, false, rows, set.select(codes, from, to, rows));
        }

        @Override
        public double shareOfValues() {
            return set.size() / codes.possibleValues();
        }

        @Override
        public long shortcutCost() {
            return Postings.lookUpCost(set.size());
        }

        @Override
        public Shortcut shortcut() {
            Postings postings = slice.part().columns().get(list.field()).postings(slice.to());
            if (postings == null) {
                return null;
            }
            // Postings that were evicted and rebuilt meanwhile may have another dictionary.
            Postings.Chains chains = postings.find(list.values().in(postings.dictionary()));
            return new Shortcut(chains.length(), into -> postings.collect(chains, slice.from(), slice.to(), into));
        }
    }
}
