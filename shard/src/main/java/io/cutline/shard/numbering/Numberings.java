package io.cutline.shard.numbering;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.WarmHints;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The numberings of a node's shards. Each answer is empty where this replica lacks what was asked for. Thread-safe. */
public interface Numberings {
    /** Whether a column can be a key, or be part of an order. */
    static boolean canNumber(Column column) {
        if (column.isNested()) {
            return false;
        }
        return column.type().storage() != Type.Storage.OBJECT
                || (column.type() == Type.TEXT && !column.fullText() && !column.equals(Column.SOURCE));
    }

    /**
     * @param spec its output need not have the key, which the numbers stand for
     * @throws io.cutline.core.CutlineException TOO_MANY_TERMS if a list is longer than the index allows
     */
    NumberScanner scanner(UUID index, Column key, ScanSpec spec);

    /**
     * What {@link NumberScanner#selectClasses} would need of these shards for any scan of these shapes. Empty unless each has numbers.
     *
     * @param readers at least one
     * @param shards of the index
     */
    default Optional<ClassSummary> summarize(
            List<ShardReader> readers, int shards, Column key, List<ClassShape> shapes) {
        return Optional.empty();
    }

    /** All the numbers that a reader sees, in the epoch that a scan would answer in. It asks for a numbering as a scan does. */
    Optional<Extent> extent(ShardReader reader, Column key);

    /** The same, in the epoch of what another node has learnt. Empty unless this replica has given all those numbers to the same keys. */
    Optional<Extent> extent(ShardReader reader, Extent learnt);

    /**
     * Whether a scan that was just declined will have the shard's first numbers sooner than its join would end by keys. While it asks
     * again each second, they begin no later than its cut.
     *
     * @param shards of the index
     */
    boolean isWorthAwaiting(ShardReader reader, Column key, int shards);

    /** Whether scans of an index have asked for numbers, and the first of those are still on their way here. */
    boolean isNumbering(UUID index);

    /** The keys from one number up to another. It stops at the newest number, and at about two megabytes. */
    Optional<KeysByNumber> spell(Shard shard, NumberingName name, int from, int to);

    /** As {@link #spell}, by the epoch before, and only for the sorted numbers. */
    Optional<Renumbering> renumbering(Shard shard, NumberingName name, int from, int to);

    /** Answers {@link ClassSource#pages}. */
    Optional<ClassPage> classPage(Shard shard, ClassSource.Subject subject, ClassSource.PageWanted wanted);

    /** Answers {@link ClassSource#changes}, for no more than so many writes. */
    Optional<ClassChanges> classChanges(
            Shard shard, ClassSource.Subject subject, ClassSource.ChangesWanted wanted, int mostWrites);

    /**
     * Whether a replica of a large origin lacks some of these columns, and would have to read all its rows to answer about its classes.
     * It then lays them out in the background.
     */
    default boolean warmIfCold(Shard shard, ClassSource.Subject subject) {
        return false;
    }

    /** Whether a scan of these columns would wait for the shard's numbers to be opened, or for a layout that has been begun or asked for. */
    default boolean isWarming(ShardReader reader, List<Column> columns) {
        return false;
    }

    /** For each large origin, the columns that have been asked for in the last seconds. */
    default List<WarmHints> wishes() {
        return List.of();
    }

    /** Sets about laying out what another node has been asked for, if there is room to spare. */
    default void prepareFor(WarmHints wishes) {}

    /** Puts an entry in a shard's log. It must not block, and may fail. */
    interface Proposer {
        CompletableFuture<?> propose(UUID index, int shard, Write.Renumber entry);
    }

    /** Until this is called, no scan leads to a numbering. */
    void proposeThrough(Proposer proposer);
}
