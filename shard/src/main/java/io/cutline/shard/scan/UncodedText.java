package io.cutline.shard.scan;

import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.KeywordHashes;
import io.cutline.shard.column.SharedField;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.lucene.util.Bits;

/**
 * A test on text that has no codes, such as a keyword whose dictionary is full. It reads each row's value, which is slow. Once
 * that has been done for many of a segment's rows, it tests the segment's distinct keywords instead, in one pass.
 */
final class UncodedText implements RowTest {
    /** What reading one row's keyword costs, in keywords read in order. */
    private static final int ROW_COST = 32;

    private final Slice slice;
    private final SharedField field;
    private final Predicate<String> passes;
    private final MemoryAccount memory;
    private long rowsRead;
    private Optional<Bits> passing = Optional.empty();

    UncodedText(Slice slice, SharedField field, MemoryAccount memory, Predicate<String> passes) {
        this.memory = memory;
        this.slice = slice;
        this.field = field;
        this.passes = passes;
    }

    @Override
    public int keep(int[] rows, int count) {
        rowsRead += count;
        if (passing.isEmpty() && ROW_COST * rowsRead > slice.part().rows()) {
            passing = slice.testKeywords(field, passes);
        }
        return keep(
                passing.<IntPredicate>map(bits -> i -> bits.get(rows[i])).orElseGet(() -> read(rows, count)),
                rows,
                count);
    }

    /** The same test, which reads only the rows whose {@link String#hashCode} passes, if the slice has those. NULL must not pass it. */
    RowTest afterHashes(Supplier<IntPredicate> mayPass) {
        KeywordHashes hashes = slice.part().columns().get(field).side().hashes().orElse(null);
        if (hashes == null) {
            return this;
        }
        IntPredicate byHash = mayPass.get();
        return (rows, count) -> {
            int left = hashes.keep(byHash, rows, count);
            return left == 0 ? 0 : keep(read(rows, left), rows, left);
        };
    }

    /** @param test is given places in the list */
    private static int keep(IntPredicate test, int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (test.test(i)) {
                rows[kept++] = rows[i];
            }
        }
        return kept;
    }

    private IntPredicate read(int[] rows, int count) {
        boolean[] passed = new boolean[count];
        BatchBuilder values = new BatchBuilder(List.of(field), memory);
        for (int from = 0; from < count; ) {
            int taken = values.add(slice, rows, from, count);
            Vector texts = values.build().column(0);
            for (int i = 0; i < taken; i++) {
                passed[from++] = passes.test((String) texts.get(i));
            }
        }
        values.release();
        return i -> passed[i];
    }
}
