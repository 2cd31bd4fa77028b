package io.cutline.joinindex.slab;

import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;

/** Turns the cells of some classes into what a scan seeks, without the slots of excepted keys. For one use. */
final class ClassFinder {
    private final Homes homes;
    private final ClassChoice.Resolved members;
    private final long[] passing;
    private final int[] passingWords;
    private final int[] excepted;
    private final boolean together;
    private final Sought into;
    private int nextExcepted;

    /** How far it is among the slab's {@link Partners}. */
    private int partner;

    private final IntArrayList chosenCells = new IntArrayList();

    /** The slab's, each as its first slot, the one after its last, and its tag. */
    private final IntArrayList stretches = new IntArrayList();

    // The members that are sought at their keys' homes. Each has its slot in place of its id until its slab is done.
    private final IntArrayList ids = new IntArrayList();
    private final IntArrayList tags = new IntArrayList();

    /**
     * @param excepted the addresses of the excepted keys, sorted, and then one that is above all
     * @param together whether all the members of a key must be sought at one slot
     */
    ClassFinder(Homes homes, ClassChoice.Resolved members, int[] excepted, boolean together, Sought into) {
        this.homes = homes;
        this.members = members;
        this.excepted = excepted;
        this.together = together;
        this.into = into;
        passing = members.passing().toLongArray();
        passingWords = IntStream.range(0, passing.length)
                .filter(word -> passing[word] != 0)
                .toArray();
    }

    /** Takes the slabs in rising order. */
    void find(int slab, Cells cells) {
        chosenCells.clear();
        cells.choose(passing, passingWords, chosenCells);
        if (chosenCells.isEmpty()) {
            return;
        }
        listStretches(cells);
        int[] all = stretches.buffer;
        int entries = 0;
        for (int i = 0; i < stretches.size(); i += 3) {
            entries += ((all[i + 1] - 1) >>> 6) - (all[i] >>> 6) + 1;
        }
        Wanted wanted = into.reserve(slab, entries);
        int firstDetour = ids.size();
        partner = 0;
        for (int i = 0; i < stretches.size(); i += 3) {
            add(slab, cells, all[i], all[i + 1], all[i + 2], wanted);
        }
        // In a loop of its own, where the cache misses overlap.
        Slots slots = homes.slots(slab);
        for (int i = firstDetour; i < ids.size(); i++) {
            ids.buffer[i] = slots.id(ids.buffer[i]);
        }
    }

    /** Neighbouring cells with one tag are one. */
    private void listStretches(Cells cells) {
        stretches.clear();
        for (int i = 0; i < chosenCells.size(); i++) {
            int cell = chosenCells.get(i);
            int tag = members.tagOfClass().applyAsInt(cells.classOfCell(cell));
            if (i > 0 && chosenCells.get(i - 1) == cell - 1 && stretches.get(stretches.size() - 1) == tag) {
                stretches.set(stretches.size() - 2, cells.start(cell + 1));
            } else {
                stretches.add(cells.start(cell), cells.start(cell + 1));
                stretches.add(tag);
            }
        }
    }

    private void add(int slab, Cells cells, int from, int to, int tag, Wanted wanted) {
        GrowingBits copies = homes.slots(slab).copies;
        int zero = homes.address(slab, 0);

        for (int start = from, end; start < to; start = end) {
            int block = start >>> 6;
            end = Math.min(to, (block + 1) << 6);
            long chosen = cells.listed.word(block) & -1L << start & -1L >>> -end;
            for (; excepted[nextExcepted] <= zero + (end - 1); nextExcepted++) {
                chosen &= excepted[nextExcepted] < zero + start ? -1 : ~(1L << excepted[nextExcepted]);
            }
            long elsewhere = chosen & cells.pointers.word(block);
            long accompanied = together ? chosen & copies.word(block) : 0;
            if (accompanied != 0) {
                partner = cells.partners.firstFrom(start, partner);
                for (int slot; (slot = cells.partners.slot(partner)) < end; partner++) {
                    accompanied &= cells.partners.mayPass(partner, passing) ? -1 : ~(1L << slot);
                }
                elsewhere |= accompanied;
            }
            if (chosen != elsewhere) {
                wanted.append(block, chosen & ~elsewhere, tag);
            }
            for (; elsewhere != 0; elsewhere &= elsewhere - 1) {
                ids.add(block << 6 | Long.numberOfTrailingZeros(elsewhere));
                tags.add(tag);
            }
        }
    }

    /** Adds the members that are sought at their keys' homes, among them those of the excepted keys. */
    void finish() {
        ids.add(members.memberKeys(), 0, members.memberKeys().length);
        tags.add(members.memberTags(), 0, members.memberTags().length);
        into.mergeMembers(ids.buffer, tags.buffer, ids.size());
    }
}
