package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A condition on one slice. Lists of rows rise. */
public interface RowTest {
    /** Keeps, in place, the rows that pass, and counts them. */
    int keep(int[] rows, int count);

    /** As {@link #keep} on every row from {@code from} up to {@code to}. */
    default int select(int from, int to, int[] rows) {
        return keep(rows, fill(from, to, rows));
    }

    /** For a list, about what share of its column's values it names. 0 where it cannot tell. */
    default double shareOfValues() {
        return 0;
    }

    /** Whether {@link #mayPass} can ever be false. */
    default boolean skipsBlocks() {
        return false;
    }

    /** False only if no row of the block passes. */
    default boolean mayPass(int block) {
        return true;
    }

    /** What calling {@link #shortcut} costs at most, in rows of a scan. */
    default long shortcutCost() {
        return 0;
    }

    /** The rows that pass, from postings. Null if there are none to use. */
    default Shortcut shortcut() {
        return null;
    }

    /** Whether {@link #shortcut} would have nothing to build. */
    default boolean hasShortcut() {
        return false;
    }

    /** Says that a scan had to visit so many of the slice's rows, which are more than a few thousand. */
    default void noteVisited(long visited) {}

    /** Says that a scan goes through the slice's blocks, and not along postings. */
    default void noteScanned() {}

    /** One that can decide the rows of a block together, which for most blocks takes no look at them. */
    interface ByBlocks extends RowTest {
        /** A bit for each row of the block that passes. Those beyond the slice's last row mean nothing. */
        long passing(int block);
    }

    /** About how many rows pass, and how to list exactly those. */
    record Shortcut(long rows, Consumer<RowSet> collect) {}

    static int fill(int from, int to, int[] rows) {
        for (int row = from; row < to; row++) {
            rows[row - from] = row;
        }
        return to - from;
    }

    /** The slow way, for text without codes. A value may be null. */
    static RowTest onText(Slice slice, SharedField field, MemoryAccount memory, Predicate<String> passes) {
        return new UncodedText(slice, field, memory, passes);
    }
}
