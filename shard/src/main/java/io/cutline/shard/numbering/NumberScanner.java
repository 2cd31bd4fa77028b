package io.cutline.shard.numbering;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ShardReader;
import java.util.List;
import java.util.Optional;

/** One scan whose rows are known by the numbers of their keys. Several threads may use it at once. What it gives stays charged. */
public interface NumberScanner {
    /** The matching rows. This is also how shards come to have a numbering, and how its order is chosen. */
    Selection select(List<ShardReader> readers, MemoryAccount memory);

    /**
     * The same rows of all these shards, as classes whose tags stand for the output. Empty unless the filter and the output have only
     * columns of few values, and every shard has numbers.
     *
     * @param readers at least one
     * @param shards of the index
     */
    Optional<ClassSelection> selectClasses(List<ShardReader> readers, int shards, MemoryAccount memory);

    /** Empty if its filter or its output rules classes out. */
    default Optional<ClassShape> classShape() {
        return Optional.empty();
    }

    /** The same classes from a summary that was made for its {@link #classShape}. It reads no shard. */
    default Optional<ClassSelection> selectClasses(MergedSummary summary, MemoryAccount memory) {
        return Optional.empty();
    }

    /**
     * Which of these numbers have a matching row, and its output columns. Empty if the shard lacks that numbering at the reader's
     * sequence number.
     *
     * @param numbers in any order, and perhaps repeated. Those that the shard had yet to give have no row
     */
    default Optional<Found> fetch(ShardReader reader, NumberingName name, int[] numbers, MemoryAccount memory) {
        return fetch(reader, name, numbers, 0, memory);
    }

    /** The same, with NULL for the key of each number below {@code spelledFrom}. */
    Optional<Found> fetch(ShardReader reader, NumberingName name, int[] numbers, int spelledFrom, MemoryAccount memory);

    /**
     * The numbers that spell any of these keys, in the epoch that a scan would answer in. Empty if there is none. It needs no
     * dictionary of the column.
     */
    Optional<NumberSet> find(ShardReader reader, Vector keys);

    /**
     * @param extent all the numbers that the reader sees. Whoever knows fewer may have left out a number of one of its keys
     * @param places rising, among the numbers that were asked for
     * @param rows one for each place
     */
    record Found(Extent extent, int[] places, Batch rows) {}
}
