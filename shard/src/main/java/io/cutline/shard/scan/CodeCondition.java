package io.cutline.shard.scan;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.SharedField;

/** A condition that needs only its column's codes, where there are some. */
public sealed interface CodeCondition extends Condition permits InBloomFilter, InRanges, InList, IsNull {
    SharedField field();

    /** Null if no row can pass. The test keeps rows in any order. */
    RowTest on(CodeReader codes, long[] scratch);
}
