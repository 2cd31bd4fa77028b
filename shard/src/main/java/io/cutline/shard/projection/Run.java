package io.cutline.shard.projection;

import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import java.util.BitSet;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Some of a projection's rows. A field is in {@code codes} or in {@code texts}, unless it is text too wide to copy.
 *
 * @param origins each row's shard and sequence number, as {@link Origins} packs them
 */
record Run(
        Map<SharedField, Codes> codes,
        Map<SharedField, Texts> texts,
        Codes origins,
        EndVersions endVersions,
        Keys keys) {

    interface Keys {
        /** As {@link RunReader#find}. Only the run of additions may give rows of other partitions. */
        boolean find(CodeSet wanted, BitSet partitions, int[] rows, IntPredicate take);
    }
}
