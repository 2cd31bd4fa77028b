package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;

/** A column is NULL, or is not. */
public record IsNull(SharedField field, boolean wanted) implements CodeCondition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        Codes codes = slice.part().columns().get(field).side().nulls(slice.to());
        if (codes == null) {
            return RowTest.onText(slice, field, memory, value -> (value == null) == wanted);
        }
        return wanted && !codes.hasNulls() ? null : new Bound(codes, wanted);
    }

    private record Bound(Codes codes, boolean wanted) implements RowTest.ByBlocks {
        @Override
        public int keep(int[] rows, int count) {
            return codes.keepByNull(wanted, rows, count);
        }

        @Override
        public long passing(int block) {
            return wanted ? codes.nulls(block) : ~codes.nulls(block);
        }
    }

    @Override
    public RowTest on(CodeReader codes, long[] scratch) {
        if (wanted && !codes.hasNulls()) {
            return null;
        }
        return (rows, count) -> codes.keepByNull(wanted, rows, count);
    }
}
