package io.cutline.shard;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.join.Totaller;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One {@link ScanSpec}, ready to run on any local shard of its index. Several threads may use it at once. */
public interface Scanner {
    /**
     * Gives the matching rows whose sequence numbers are above {@code afterSeqNo}, in rising order of those numbers. Every
     * replica has the same order, so a scan that stopped here can go on elsewhere. No page is empty.
     *
     * @return the rows visited: all that a column scan or a posting list touched
     */
    long scan(ShardReader reader, long afterSeqNo, Pages sink);

    /** Whoever takes a scan's rows pays for reading and filtering them. */
    interface Payer {
        /** Asked once for each use, on the scan's thread. The scan may end with charges left on it. */
        default MemoryAccount memory() {
            return MemoryAccount.small();
        }
    }

    interface Pages extends Payer {
        /** Takes the next rows, which end at {@code throughSeqNo}, and says whether to go on. */
        boolean accept(Batch rows, long throughSeqNo);
    }

    /**
     * Gives the matching rows of all the readers, in any order and in batches that span shards.
     *
     * @param first names a position in the spec's {@code columns}. If present, promising rows come early, and rows that sort after the sink's bound may be left out
     * @return the rows visited
     */
    long scanAll(List<ShardReader> readers, Optional<SortKey> first, Rows sink);

    /**
     * As {@link #scanAll} with no sort, for a sink that only counts and sums. It may give some of the rows as {@link Totaller#total} does
     * instead, in batches of few groups.
     */
    default long totalAll(List<ShardReader> readers, Totaller.Request request, Consumer<Batch> totals, Rows sink) {
        return scanAll(readers, Optional.empty(), sink);
    }

    interface Rows extends Payer {
        /** Takes more rows, and says whether to go on. */
        boolean accept(Batch rows);

        /** The worst value of the sort column that is still wanted, ties included. Null while every row is. */
        default Object bound() {
            return null;
        }

        /** For a scan in order, of which it wants only the rows. */
        default Pages asPages() {
            return new Pages() {
                @Override
                public boolean accept(Batch rows, long throughSeqNo) {
                    return Rows.this.accept(rows);
                }

                @Override
                public MemoryAccount memory() {
                    return Rows.this.memory();
                }
            };
        }
    }

    /** Among which shards {@link #scanAll} shares its work. To scan those apart would repeat it. */
    enum Sharing {
        /** Each shard is read by itself. */
        NONE,
        /** The same, at many times the cost that it will have once this node has built a projection. Another replica may have one. */
        NONE_YET,
        /** Each key is looked up once for a replication group, which has all the node's shards. */
        GROUP,
        /** Each key is looked up once among the rows of all the node's shards, whichever are read. */
        NODE
    }

    /** A hint, which may be out of date by the time of the scan. There is at least one reader. */
    default Sharing sharing(List<ShardReader> readers, Optional<SortKey> first) {
        return Sharing.NONE;
    }

    /** About how many rows match, from a sample that costs far less than the scan. */
    long estimate(List<ShardReader> readers);

    /** About how many rows the scanned table has for each document. */
    default double rowsPerDocument(List<ShardReader> readers) {
        return 1;
    }
}
