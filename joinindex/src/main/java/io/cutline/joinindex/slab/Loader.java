package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Packing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * Gathers many rows for the slabs, packed outside the heap, until each slab is written afresh with its own. So a build needs room
 * for its rows once, and for a few slabs more. Several threads may add at once, while no home moves.
 */
public final class Loader implements AutoCloseable {
    private static final int ROWS_PER_CHUNK = 4096;
    private static final int MOST_BYTES_AT_ONCE = 32 << 20;
    private static final int HEAP_SHARE = 16;

    private record Chunk(Table table, BitFields slots) {}

    private record Pile(NativeMemory memory, Queue<Chunk> chunks) {}

    private final Homes homes;
    private final long bytesAtOnce;
    private final AtomicReferenceArray<Pile> piles;

    Loader(Homes homes, ChildPool pool, long heapBytes) {
        bytesAtOnce = Math.min(MOST_BYTES_AT_ONCE, heapBytes / HEAP_SHARE);
        this.homes = homes;
        piles = new AtomicReferenceArray<>(homes.slabs());
        for (int slab = 0; slab < piles.length(); slab++) {
            piles.set(slab, new Pile(new NativeMemory(pool, 0), new ConcurrentLinkedQueue<>()));
        }
    }

    /** Whether these are as many rows as it is best given at once. */
    public boolean isEnough(LooseRows rows) {
        return rows.size() >= ROWS_PER_CHUNK * homes.slabs() || rows.usedBytes() >= bytesAtOnce;
    }

    /** @param rows with their keys' ids */
    public void add(LooseRows rows, Runnable checkpoint) {
        int[] ids = rows.keys();
        int[] homeOfRow = new int[rows.size()];
        homes.read(ids, homeOfRow.length, homeOfRow);
        int[] copyOfRow = new int[rows.size()];
        int[] counts = new int[homes.slabs()];
        for (int row = 0; row < homeOfRow.length; row++) {
            homeOfRow[row] = homeOfRow[row] == Homes.NONE ? homes.assign(ids[row]) : homeOfRow[row];
            counts[homes.slabOf(homeOfRow[row])]++;
            copyOfRow[row] = homes.copyOf(ids[row]);
            if (copyOfRow[row] != Homes.NONE) {
                counts[homes.slabOf(copyOfRow[row])]++;
            }
        }
        int[][] bySlab = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        int[][] slots = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int[] addresses : List.of(copyOfRow, homeOfRow)) {
            for (int row = addresses.length - 1; row >= 0; row--) {
                if (addresses[row] != Homes.NONE) {
                    int slab = homes.slabOf(addresses[row]);
                    bySlab[slab][--counts[slab]] = row;
                    slots[slab][counts[slab]] = homes.slotOf(addresses[row]);
                }
            }
        }
        for (int slab = 0; slab < bySlab.length; slab++) {
            if (bySlab[slab].length > 0) {
                pack(rows, bySlab[slab], slots[slab], piles.get(slab), checkpoint);
            }
        }
    }

    private static void pack(LooseRows source, int[] rows, int[] theirSlots, Pile pile, Runnable checkpoint) {
        source.fetch(rows);
        long[] names = new long[rows.length];
        int allSlots = 0;
        for (int i = 0; i < rows.length; i++) {
            names[i] = source.name(rows[i]);
            allSlots |= theirSlots[i];
        }
        var slots = new BitFields.Writer(rows.length, Packing.bitsFor(allSlots), pile.memory());
        for (int slot : theirSlots) {
            slots.add(slot);
        }
        List<Picked> picked = List.of(new Picked(source, rows, null, rows.length));
        Table table = new TableWriter(picked, TableWriter.upTo(rows.length), names, pile.memory(), checkpoint)
                .write(source.columns());
        pile.chunks().add(new Chunk(table, slots.finish()));
    }

    long rows(int slab) {
        return piles.get(slab).chunks().stream()
                .mapToLong(chunk -> chunk.table().size())
                .sum();
    }

    List<Picked> picked(int slab) {
        List<Picked> all = new ArrayList<>();
        for (Chunk chunk : piles.get(slab).chunks()) {
            int[] slots = new int[chunk.table().size()];
            for (int row = 0; row < slots.length; row++) {
                slots[row] = (int) chunk.slots().get(row);
            }
            all.add(new Picked(chunk.table(), TableWriter.upTo(slots.length), slots, slots.length));
        }
        return all;
    }

    void free(int slab) {
        Pile pile = piles.getAndSet(slab, null);
        if (pile != null) {
            pile.memory().close();
        }
    }

    @Override
    public void close() {
        IntStream.range(0, piles.length()).forEach(this::free);
    }
}
