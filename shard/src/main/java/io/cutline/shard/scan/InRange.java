package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;

/** A column that is not text has a code from {@code low} to {@code high}, inclusive. */
record InRange(SharedField field, long low, long high) implements CodeCondition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory) {
        Codes codes = slice.codes(field);
        if (rulesOut(codes)) {
            return null;
        }
        return new RowTest() {
            @Override
            public int keep(int[] rows, int count) {
                int kept = 0;
                for (int i = 0; i < count; i++) {
                    long code = codes.get(rows[i]);
                    rows[kept] = rows[i];
                    kept += contains(code) ? 1 : 0;
                }
                return RowTest.keepByNull(codes, false, rows, kept);
            }

            @Override
            public boolean skipsBlocks() {
                return low > codes.min() || high < codes.max();
            }

            @Override
            public boolean mayPass(int block) {
                return codes.max(block) >= low && codes.min(block) <= high;
            }
        };
    }

    @Override
    public RowTest on(CodeReader codes) {
        if (rulesOut(codes)) {
            return null;
        }
        long[] read = new long[Scan.RUN_ROWS];
        return (rows, count) -> {
            codes.read(rows, count, read, 0);
            int kept = 0;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += contains(read[i]) ? 1 : 0;
            }
            return RowTest.keepByNull(codes, false, rows, kept);
        };
    }

    private boolean rulesOut(CodeReader codes) {
        return low > high || codes.max() < low || codes.min() > high;
    }

    private boolean contains(long code) {
        return Long.compareUnsigned(code - low, high - low) <= 0;
    }
}
