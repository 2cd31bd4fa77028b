package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A slab at some moment, on its way to or from its files. It holds the run's memory until it is closed. For one thread at a time. */
public final class SlabImage implements AutoCloseable {
    final Slab slab;
    final Slots slots;
    private final LooseRows tail;

    private final Object runIdentity;
    private boolean held = true;

    /** The caller has retained the run's memory for it. */
    SlabImage(Slab slab, Slots slots) {
        this.slab = slab;
        this.slots = slots;
        tail = slab.view().tail;
        runIdentity = slab.run().identity;
    }

    /** The same for as long as the slab has the same run, and holds none of its memory. */
    public Object runIdentity() {
        return runIdentity;
    }

    public long runBytes() {
        return slab.run().memory().bytes();
    }

    public List<Stored> columns() {
        return tail.columns();
    }

    public String writeRun(Blobs blobs) throws IOException {
        return new RunFile(blobs, columns()).write(slab.run());
    }

    /** @param saved the tail's later rows are left out */
    public SavedSlab writeRest(String runFile, Sight saved, Blobs blobs, ChildPool pool) throws IOException {
        int[] rows = IntStream.range(0, tail.size())
                .filter(row -> saved.reaches(tail.name(row)))
                .toArray();
        int[] theirs = Arrays.stream(rows).map(row -> tail.keys()[row]).toArray();
        Run added =
                new RunWriter(List.of(new Picked(tail, rows, theirs, rows.length)), () -> {}).write(columns(), pool);
        try {
            return new SavedSlab(runFile, new RunFile(blobs, columns()).write(added), blobs.write(out -> {
                blobs.put(MemorySegment.ofArray(slots.vacated.toWords()), out);
                blobs.put(MemorySegment.ofArray(slots.ids(0, slots.size())), out);
            }));
        } finally {
            added.release();
        }
    }

    public static SlabImage read(SavedSlab files, List<Stored> columns, Blobs blobs, ChildPool pool)
            throws IOException {
        RunFile runs = new RunFile(blobs, columns);
        Slab slab = new Slab(runs.read(files.run(), pool), columns);
        try {
            Run added = runs.read(files.tail(), pool);
            try {
                LooseRows.Copier copier = slab.copierFrom(added.table());
                int[] slots = added.slots();
                IntStream.range(0, slots.length).forEach(row -> slab.add(copier, row, slots[row]));
                slab.publish();
            } finally {
                added.release();
            }
            return blobs.read(files.rest(), in -> {
                var vacated = new GrowingBits(blobs.getLongs(in));
                return new SlabImage(slab, new Slots(blobs.getInts(in), vacated));
            });
        } catch (IOException | RuntimeException | Error e) {
            slab.run().release();
            throw e;
        }
    }

    /** Whoever takes the slab frees it. */
    Slab take() {
        held = false;
        return slab;
    }

    @Override
    public void close() {
        if (held) {
            take().run().memory().close();
        }
    }
}
