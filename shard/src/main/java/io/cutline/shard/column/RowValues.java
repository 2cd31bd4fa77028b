package io.cutline.shard.column;

import io.cutline.core.data.Utf8Text;
import java.util.function.IntPredicate;

/** The values of some rows, which are known by their position. */
public interface RowValues {
    /** Null for text that has no codes here. */
    CodeReader codes(SharedField field);

    /** The same, but also null for text that is sooner read without codes for these rows. */
    default CodeReader codesFor(SharedField field, int[] rows, int count) {
        return codes(field);
    }

    /**
     * Reads a text column without codes, for rows in the order that a scan found them, into {@code into} from {@code offset}.
     *
     * @param admits is told each value's size in UTF-8 before the value is made. Reading ends at the first that it refuses
     * @return how many rows were read
     */
    int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits);

    /**
     * As {@link #readText} for a column of the type text, but without making strings. It adds the values of the first rows, and stops at
     * one that is too long, or that it has only as a string.
     */
    default void readUtf8(SharedField field, int[] rows, int count, Utf8Text.Builder into) {}
}
