package io.cutline.shard.column;

/** The values of some rows, which are known by their position. */
public interface RowValues {
    /** Null for text that has no codes here. */
    Codes codes(SharedField field);

    /** Reads a text column without codes, for rows in the order that a scan found them, into {@code into} from {@code offset}. */
    void readText(SharedField field, int[] rows, int count, Object[] into, int offset);
}
