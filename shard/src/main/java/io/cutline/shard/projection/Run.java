package io.cutline.shard.projection;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Some of a projection's rows: those that were sorted, or those added by some moment. One thread ends rows while others read.
 *
 * <p>A row that is ended is stamped with the epoch, a count of the seconds in which the projection followed writes. An ordinary row
 * has no stamp, and a stamp from before the reader's cut says that the row is gone. So only rows that ended lately cost a look-up.
 *
 * @param owners each row's member
 * @param seqNos each row's own number. Null for sorted rows, since no reader is older than they are
 */
record Run(
        Index index,
        Stamps stamps,
        IntUnaryOperator owners,
        IntToLongFunction seqNos,
        EndVersions endVersions,
        Map<SharedField, ? extends CodeReader> codes,
        Map<SharedField, ? extends Text> texts) {

    interface Index {
        /** As {@link RunReader#find}. Among sorted rows it finds only those of the members that are read. */
        boolean find(long[] keys, Selection selection, int[] rows, IntPredicate take);
    }

    interface Stamps {
        /** Writes each row's stamp, or 0. */
        void read(int[] rows, int count, char[] into);
    }

    interface Text {
        /** As {@link RunReader#readText}. */
        int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits);
    }
}
