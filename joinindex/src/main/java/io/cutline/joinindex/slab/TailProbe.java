package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.core.knob.Knob;
import java.lang.invoke.VarHandle;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;

/**
 * Finds the rows of some members in a tail. It follows many {@link TailChains} in step, so that their cache misses overlap,
 * or makes a {@link TailSweep} if they are very many. For one thread.
 */
final class TailProbe {
    /** To follow one chain costs about as much as to sweep so many rows. */
    private static final Knob ROWS_PER_CHAIN = new Knob("tail_probe.rows_per_chain", 48, 0);

    private static final int CHAINS_AT_ONCE = 256;

    private final Sight sight;
    private final int[] rows;
    private final int[] handles;
    private final long[] fetched = new long[2 * CHAINS_AT_ONCE];
    private int count;

    private final TailSweep sweep = new TailSweep();

    /** By entry, the slots that are wanted and have rows here. */
    private long[] hits = {};

    // For each chain that is being followed: its member, that one's slot, and the next row plus one.
    private final int[] members = new int[CHAINS_AT_ONCE];
    private final int[] slots = new int[CHAINS_AT_ONCE];
    private final int[] next = new int[CHAINS_AT_ONCE];

    private SlabView slab;
    private Probe.Matches out;
    private boolean more;

    /** It gives its rows in these arrays. */
    TailProbe(Sight sight, int[] rows, int[] handles) {
        assert rows.length >= fetched.length;
        this.sight = sight;
        this.rows = rows;
        this.handles = handles;
    }

    /**
     * Stops, and gives false, once the taker has.
     *
     * @param zones the rows of those of the {@link TailZones} that fail this may be left out
     */
    boolean find(SlabView view, Wanted wanted, IntPredicate zones, Probe.Matches taker) {
        slab = view;
        out = taker;
        more = true;
        count = 0;
        long chains = findHits(wanted);
        if (chains * ROWS_PER_CHAIN.value() >= view.tail.size()) {
            sweep.run(view.tail, wanted, hits, zones, this::take);
        } else if (chains > 0) {
            followAll(wanted);
        }
        give();
        return more;
    }

    /** Counts the members that have rows here. */
    private long findHits(Wanted wanted) {
        long[] withRows = slab.chains.withRows();
        hits = ArrayUtil.growNoCopy(hits, wanted.count);
        long members = 0;
        for (int entry = 0; entry < wanted.count; entry++) {
            hits[entry] = withRows[Math.min(wanted.blocks[entry], withRows.length - 1)] & wanted.open(entry);
            members += Long.bitCount(hits[entry]);
        }
        Effort.spend(Integer.BYTES * (long) wanted.count);
        return members;
    }

    private boolean take(int row, int handle) {
        rows[count] = row;
        handles[count++] = handle;
        if (count == CHAINS_AT_ONCE) {
            give();
        }
        return more;
    }

    private void followAll(Wanted wanted) {
        int chains = 0;
        for (int entry = 0; entry < wanted.count && more; entry++) {
            if (hits[entry] != 0) {
                chains = begin(entry, wanted.blocks[entry], hits[entry], chains);
            }
        }
        follow(chains);
    }

    /** Adds some slots of an entry to so many chains, and says how many there are then. */
    private int begin(int entry, int block, long some, int chainsBefore) {
        int chains = chainsBefore;
        for (long left = some; left != 0; left &= left - 1) {
            members[chains] = entry << 6 | Long.numberOfTrailingZeros(left);
            slots[chains++] = block << 6 | Long.numberOfTrailingZeros(left);
        }
        if (chains + Long.SIZE <= CHAINS_AT_ONCE) {
            return chains;
        }
        follow(chains);
        return 0;
    }

    private void follow(int chains) {
        int[] heads = slab.chains.heads();
        for (int i = 0; i < chains; i++) {
            next[i] = heads[slots[i] & (heads.length - 1)];
        }
        VarHandle.acquireFence();
        int left = 0;
        for (int i = 0; i < chains; i++) {
            left = keep(i, left, next[i]);
        }
        while (left > 0 && more) {
            left = step(left);
            if (count >= CHAINS_AT_ONCE) {
                give();
            }
        }
    }

    /** Takes a row of each chain, and counts those that go on. */
    private int step(int chains) {
        long[] links = slab.chains.links();
        for (int i = 0; i < chains; i++) {
            fetched[i] = links[next[i] - 1];
        }
        int size = slab.tail.size();
        int found = count;
        int left = 0;
        for (int i = 0; i < chains; i++) {
            int row = next[i] - 1;
            int otherSlot = (int) (fetched[i] >>> Integer.SIZE) ^ slots[i];
            rows[found] = row;
            handles[found] = members[i];
            found += ((otherSlot - 1) & (row - size)) >>> 31;
            left = keep(i, left, (int) fetched[i]);
        }
        count = found;
        return left;
    }

    private int keep(int chain, int kept, int link) {
        members[kept] = members[chain];
        slots[kept] = slots[chain];
        next[kept] = link;
        return kept + (-link >>> 31);
    }

    private void give() {
        Effort.spend((long) Integer.SIZE * count);
        for (int i = 0; i < count; i++) {
            fetched[i] = slab.tail.name(rows[i]);
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            handles[kept] = handles[i];
            kept += sight.reaches(fetched[i]) && slab.tailEnds.isVisible(rows[i], sight) ? 1 : 0;
        }
        count = 0;
        more = more && (kept == 0 || out.accept(rows, handles, kept));
    }
}
