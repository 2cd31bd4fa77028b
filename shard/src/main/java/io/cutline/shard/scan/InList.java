package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.SharedField;
import java.util.Set;

/** A column has one of some values or, if negated, has a value that is none of them. */
public record InList(SharedField field, WantedCodes values, boolean negated) implements CodeCondition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        if (!negated && field.column().isId()) {
            return ByTerms.bind(slice, field, values.strings());
        }
        Codes codes = slice.codes(field);
        if (codes == null) {
            Set<String> strings = values.strings();
            var test =
                    new UncodedText(slice, field, memory, value -> value != null && strings.contains(value) != negated);
            return negated ? test : test.afterHashes(() -> values.hashCodes()::contains);
        }
        CodeSet set = values.in(codes.dictionary());
        if (negated) {
            return (rows, count) -> keep(codes, set, scratch, rows, count);
        }
        return set.mayOverlap(codes.min(), codes.max()) ? new Member(this, slice, codes, set, scratch) : null;
    }

    @Override
    public RowTest on(CodeReader codes, long[] scratch) {
        CodeSet set = values.in(codes.dictionary());
        return (rows, count) -> keep(codes, set, scratch, rows, count);
    }

    private int keep(CodeReader codes, CodeSet set, long[] read, int[] rows, int count) {
        codes.read(rows, count, read, 0);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += set.contains(read[i]) != negated ? 1 : 0;
        }
        return codes.keepByNull(false, rows, kept);
    }

    private record Member(InList list, Slice slice, Codes codes, CodeSet set, long[] scratch) implements RowTest {
        @Override
        public int keep(int[] rows, int count) {
            return list.keep(codes, set, scratch, rows, count);
        }

        @Override
        public int select(int from, int to, int[] rows) {
            return codes.keepByNull(false, rows, set.select(codes, from, to, rows));
        }

        @Override
        public boolean skipsBlocks() {
            return codes.dictionary() == null && set.size() == 1;
        }

        @Override
        public boolean mayPass(int block) {
            return !skipsBlocks() || set.mayOverlap(codes.min(block), codes.max(block));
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
        public boolean hasShortcut() {
            return slice.part().columns().get(list.field()).hasPostings();
        }

        @Override
        public Shortcut shortcut() {
            Postings postings = slice.part().columns().get(list.field()).postings(slice.to());
            if (postings == null) {
                return null;
            }
            // Postings that were evicted and rebuilt meanwhile may have another dictionary.
            Postings.Lists lists = postings.find(list.values().in(postings.dictionary()));
            return new Shortcut(lists.length(), into -> postings.collect(lists, slice.from(), slice.to(), into));
        }
    }
}
