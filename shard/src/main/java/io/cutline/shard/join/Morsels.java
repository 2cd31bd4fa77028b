package io.cutline.shard.join;

import io.cutline.core.data.Vector;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.Scanner;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;

/** The work of a join for some places, in pieces that threads may take at once. Unless they are scanned for a sort, all the rows of one key are in one morsel. */
public interface Morsels extends AutoCloseable {
    /** It may be 0. Little work makes one. */
    int count();

    /** As {@link Scanner#scanAll}. Rows of one tag tend to come together. */
    long scan(int morsel, Optional<SortKey> first, Scanner.Rows sink);

    /** Empty unless it can total these columns so. Each thread needs its own. */
    default Optional<Totaller> totaller(Totaller.Request request, MemoryAccount memory) {
        return Optional.empty();
    }

    /** As {@link #scan}, for a join that gives each member's place {@linkplain IndexJoin.Match#MEMBER_ONCE once}. It sets those bits. */
    long mark(int morsel, AtomicLongArray places, MemoryAccount memory);

    /** The keys of some places, which need not be among those opened, in the type of the scan's column. */
    Vector spell(int[] places);

    /** The opened places whose key an earlier opened one has too. They are the same on every node. */
    Repeats repeats();

    /**
     * @param places rising
     * @param firstPlaces for each, the first with its key
     */
    record Repeats(int[] places, int[] firstPlaces) {}

    /** Once no thread is scanning. */
    @Override
    void close();
}
