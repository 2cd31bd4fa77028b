package io.cutline.joinindex.slab;

import io.cutline.shard.join.KeyIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.ArrayUtil;

/**
 * Gives each member of an origin one slot, in a cell of its class: its key's home, the copy of that, or a pointer. A key that the log
 * does not name after {@link #folded} is listed under just the classes that it has. Any other is listed under some that it has had
 * since. Its {@link Homes} says when it may be changed and read.
 */
final class Listing {
    private static final int[] NO_ADDRESSES = {};
    private static final int BYTES_PER_POINTING_KEY = 40;

    /** Classes are scattered once they have this many cells each in sorted slabs, and those are this small. */
    private static final int CELLS_PER_CLASS = 3;

    private static final int SLOTS_PER_SMALL_CELL = 256;

    /** A cell of so few slots, far from most of its class, has <i>strays</i>: keys whose class was another when rows were laid out. */
    private static final int SLOTS_OF_STRAYS = 4;

    /** Strays get pointers, as after a change of class, if they are at most one slot in this many. */
    private static final int SLOTS_PER_STRAY = 5;

    final KeyClasses classes;
    private final Homes homes;
    private final Cells[] cells;

    /** By id, for the keys that have any. */
    private final IntObjectHashMap<int[]> pointers = new IntObjectHashMap<>();

    /** By class, plus one, the slab that has most of it. */
    private int[] mainSlabs = {};

    private volatile long folded;

    private Listing(Homes homes, KeyClasses classes) {
        this.homes = homes;
        this.classes = classes;
        cells = new Cells[homes.orderedSlabs()];
        Arrays.setAll(cells, _ -> new Cells());
        folded = classes.position();
    }

    /**
     * Lists the slots where they lie, whatever their order, and adds those that members lack.
     *
     * @return empty if classes are spread over many slabs, which sorting each cannot mend, unless {@code evenIfScattered}
     */
    static Optional<Listing> of(Homes homes, KeyClasses classes, boolean evenIfScattered, Runnable checkpoint) {
        BitSet done = new BitSet();
        Listing found = inPlace(homes, classes, _ -> new BitSet(), done, checkpoint);
        if (found.surveyFindsScattered() && !evenIfScattered) {
            List<BitSet> strays = found.strays();
            if (strays.isEmpty()) {
                return Optional.empty();
            }
            done.clear();
            found = inPlace(homes, classes, strays::get, done, checkpoint);
            if (found.surveyFindsScattered()) {
                return Optional.empty();
            }
        }
        Listing listing = found;
        KeyOrder.paced(classes.keys(), checkpoint, id -> {
            if (!done.get(id)) {
                listing.relist(id);
            }
        });
        for (int slab = 0; slab < homes.orderedSlabs(); slab++) {
            checkpoint.run();
            listing.cells[slab].seal();
            listing.cells[slab].partners = listing.partnersOf(slab, slot -> slot);
        }
        return Optional.of(listing);
    }

    /**
     * @param skipped by slab, slots that are not to be listed
     * @param done gets the keys all of whose members are
     */
    private static Listing inPlace(
            Homes homes, KeyClasses classes, IntFunction<BitSet> skipped, BitSet done, Runnable checkpoint) {
        Listing listing = new Listing(homes, classes);
        IntObjectHashMap<IntArrayList> unlisted = new IntObjectHashMap<>();
        for (int slab = 0; slab < homes.orderedSlabs(); slab++) {
            checkpoint.run();
            listing.listSlots(slab, skipped.apply(slab), done, unlisted);
        }
        return listing;
    }

    /** By slab, once it has been surveyed. Empty if they are too many. */
    private List<BitSet> strays() {
        List<BitSet> strays = new ArrayList<>();
        long spare = 0;
        for (int slab = 0; slab < cells.length; slab++) {
            Cells own = cells[slab];
            BitSet slots = new BitSet();
            for (int cell = 0; cell < own.count(); cell++) {
                if (own.start(cell + 1) - own.start(cell) <= SLOTS_OF_STRAYS
                        && mainSlabs[own.classOfCell(cell)] != slab + 1) {
                    slots.set(own.start(cell), own.start(cell + 1));
                }
            }
            strays.add(slots);
            spare += own.start(own.count()) - (long) SLOTS_PER_STRAY * slots.cardinality();
        }
        return spare < 0 ? List.of() : strays;
    }

    /** @param moves gives the slot that each of the slab's is to be known by */
    Partners partnersOf(int slab, IntUnaryOperator moves) {
        LongArrayList all = new LongArrayList();
        homes.slots(slab).copies.forEach(slot -> {
            int own = homes.address(slab, slot);
            int[] members = addressesOf(homes.slots(slab).id(slot));
            if (members.length == 2 && (members[0] == own || members[1] == own)) {
                int other = members[0] == own ? members[1] : members[0];
                all.add((long) moves.applyAsInt(slot) << Integer.SIZE
                        | cells[homes.slabOf(other)].classOf(homes.slotOf(other)));
            }
        });
        long[] sorted = all.sort().toArray();
        return new Partners(Halves.high(sorted), Halves.low(sorted));
    }

    /** @param unlisted for each key with several members, the classes of those that have no slot yet */
    private void listSlots(int slab, BitSet skipped, BitSet done, IntObjectHashMap<IntArrayList> unlisted) {
        Slots slots = homes.slots(slab);
        int[] ids = slots.ids(0, slots.size());
        int[] found = new int[ids.length];
        homes.read(ids, ids.length, found);
        int[] first = new int[ids.length];
        // In a loop of its own, where the cache misses overlap.
        Arrays.setAll(first, slot -> ids[slot] == KeyIds.NONE ? KeyClasses.NONE : classes.classOf(ids[slot]));
        int last = KeyClasses.NONE;
        for (int slot = 0; slot < ids.length; slot++) {
            int id = ids[slot];
            int address = homes.address(slab, slot);
            if (first[slot] == KeyClasses.NONE || slots.vacated.has(slot) || skipped.get(slot) || done.get(id)) {
                continue;
            }
            if (first[slot] != KeyClasses.SEVERAL) {
                if (found[slot] == address && !unlisted.containsKey(id)) {
                    last = first[slot];
                    cells[slab].list(slot, last, false);
                    done.set(id);
                }
                continue;
            }
            IntArrayList left = unlisted.containsKey(id) ? unlisted.remove(id) : IntArrayList.from(classesOf(id));
            if (!left.isEmpty()) {
                last = left.removeAt(likeliest(left, last));
                list(id, address, last);
            }
            if (left.isEmpty()) {
                done.set(id);
            } else {
                unlisted.put(id, left);
            }
        }
        cells[slab].wear = cells[slab].count() - cells[slab].distinctClasses();
    }

    /** Slots mostly lie in order, so one is of the class of the slot before, or else of the first that is left. */
    private int likeliest(IntArrayList left, int classBefore) {
        int best = left.indexOf(classBefore);
        if (best < 0) {
            best = 0;
            for (int i = 1; i < left.size(); i++) {
                best = left.get(i) != left.get(best) && classes.compare(left.get(i), left.get(best)) < 0 ? i : best;
            }
        }
        return best;
    }

    /** Finds each class's main slab, and whether they are scattered. */
    private boolean surveyFindsScattered() {
        int[] largest = new int[classes.classCount()];
        mainSlabs = new int[largest.length];
        long sortedCells = 0;
        long slots = 0;
        for (int slab = 0; slab < cells.length; slab++) {
            Cells own = cells[slab];
            sortedCells += own.distinctClasses();
            slots += own.start(own.count());
            for (int cell = 0; cell < own.count(); cell++) {
                int size = own.start(cell + 1) - own.start(cell);
                if (size > largest[own.classOfCell(cell)]) {
                    largest[own.classOfCell(cell)] = size;
                    mainSlabs[own.classOfCell(cell)] = slab + 1;
                }
            }
        }
        long present = Arrays.stream(largest).filter(size -> size > 0).count();
        return sortedCells > CELLS_PER_CLASS * present + cells.length + slots / SLOTS_PER_SMALL_CELL;
    }

    long folded() {
        return folded;
    }

    Cells cells(int slab) {
        return cells[slab];
    }

    /** Takes in the log's changes up to a position. False if it no longer has them. */
    boolean fold(long through) {
        for (long position = folded; position < through; position++) {
            int id = classes.changedKey(position);
            if (id < 0) {
                return false;
            }
            relist(id);
        }
        folded = through;
        return true;
    }

    /** Sorted. */
    private int[] classesOf(int id) {
        int only = classes.classOf(id);
        if (only != KeyClasses.SEVERAL) {
            return only == KeyClasses.NONE ? NO_ADDRESSES : new int[] {only};
        }
        int[] all = classes.classesOf(id).clone();
        Arrays.sort(all);
        return all;
    }

    /** Lists a key under the classes that it has now. Slots that have the right class stay, and those with rows first. */
    private void relist(int id) {
        int copy = homes.copyOf(id);
        if (isListed(copy)) {
            cells[homes.slabOf(copy)].partners.forget(homes.slotOf(copy));
        }
        int[] wanted = classesOf(id);
        BitSet served = new BitSet();
        IntArrayList kept = new IntArrayList();
        for (int address : addressesOf(id)) {
            Cells own = cells[homes.slabOf(address)];
            int slot = homes.slotOf(address);
            int ofClass = own.classOf(slot);
            int member = served.nextClearBit(firstAtLeast(wanted, ofClass));
            if (member < wanted.length && wanted[member] == ofClass) {
                served.set(member);
                if (own.pointers.has(slot)) {
                    kept.add(address);
                }
            } else {
                own.unlist(slot);
            }
        }
        setPointers(id, kept.toArray());
        for (int member = served.nextClearBit(0); member < wanted.length; member = served.nextClearBit(member + 1)) {
            int slab = slabFor(wanted[member]);
            list(id, homes.addSlot(slab, id), wanted[member]);
            cells[slab].wear++;
        }
    }

    private static int firstAtLeast(int[] sorted, int value) {
        int low = 0;
        for (int high = sorted.length; low < high; ) {
            int middle = (low + high) >>> 1;
            low = sorted[middle] < value ? middle + 1 : low;
            high = sorted[middle] < value ? high : middle;
        }
        return low;
    }

    private void list(int id, int address, int ofClass) {
        int home = homes.of(id);
        boolean hasRows =
                home == address || homes.copyOf(id) == address || (home == Homes.NONE && homes.claim(id, address));
        cells[homes.slabOf(address)].list(homes.slotOf(address), ofClass, !hasRows);
        if (!hasRows) {
            int[] before = pointers.getOrDefault(id, NO_ADDRESSES);
            int[] all = Arrays.copyOf(before, before.length + 1);
            all[before.length] = address;
            pointers.put(id, all);
        }
    }

    private void setPointers(int id, int[] addresses) {
        if (addresses.length == 0) {
            pointers.remove(id);
        } else {
            pointers.put(id, addresses);
        }
    }

    boolean isListed(int address) {
        return address != Homes.NONE
                && homes.slabOf(address) < cells.length
                && cells[homes.slabOf(address)].listed.has(homes.slotOf(address));
    }

    /** Of the key's members, with the pointers last. */
    private int[] addressesOf(int id) {
        int[] pointing = pointers.getOrDefault(id, NO_ADDRESSES);
        int[] all = new int[pointing.length + 2];
        int count = 0;
        for (int address : new int[] {homes.of(id), homes.copyOf(id)}) {
            all[count] = address;
            count += isListed(address) ? 1 : 0;
        }
        System.arraycopy(pointing, 0, all, count, pointing.length);
        return Arrays.copyOf(all, count + pointing.length);
    }

    /** The smallest of the neighbouring slabs that have the class. One that has none goes among those that are next in order. */
    private int slabFor(int ofClass) {
        mainSlabs = ArrayUtil.grow(mainSlabs, ofClass + 1);
        if (mainSlabs[ofClass] == 0) {
            mainSlabs[ofClass] = nearestSlab(ofClass) + 1;
        }
        int best = mainSlabs[ofClass] - 1;
        for (int step = -1; step <= 1; step += 2) {
            for (int slab = mainSlabs[ofClass] - 1 + step;
                    slab >= 0 && slab < cells.length && cells[slab].has(ofClass);
                    slab += step) {
                best = homes.slots(slab).size() < homes.slots(best).size() ? slab : best;
            }
        }
        return best;
    }

    private int nearestSlab(int ofClass) {
        int low = 0;
        for (int high = cells.length - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            boolean before = cells[middle].count() > 0 && classes.compare(cells[middle].classOfCell(0), ofClass) <= 0;
            low = before ? middle : low;
            high = before ? high : middle - 1;
        }
        return low;
    }

    /** Says that a pointer has been given its key's rows. */
    void noteFilled(int id, int address) {
        cells[homes.slabOf(address)].pointers.remove(homes.slotOf(address));
        setPointers(
                id,
                Arrays.stream(pointers.get(id))
                        .filter(other -> other != address)
                        .toArray());
    }

    /** The key's home or copy that stands for no member, or {@link Homes#NONE}. */
    int unlistedRowsOf(int id) {
        int copy = homes.copyOf(id);
        return !isListed(homes.of(id)) ? homes.of(id) : isListed(copy) ? Homes.NONE : copy;
    }

    /** @param old the slab's slots before */
    void adopt(int slab, Slots old, Relayout relayout) {
        IntHashSet seen = new IntHashSet();
        cells[slab].pointers.forEach(slot -> {
            int id = old.id(slot);
            if (seen.add(id)) {
                setPointers(
                        id,
                        Arrays.stream(pointers.get(id))
                                .map(address -> moved(address, slab, relayout))
                                .filter(address -> address != Homes.NONE)
                                .toArray());
            }
        });
        cells[slab] = relayout.cells();
    }

    private int moved(int address, int slab, Relayout relayout) {
        if (homes.slabOf(address) != slab) {
            return address;
        }
        int slot = relayout.moves()[homes.slotOf(address)];
        return slot < 0 ? Homes.NONE : homes.address(slab, slot);
    }

    /**
     * Adds a choice's members to what is sought. False if it is of other classes, or cannot say who they are.
     *
     * @param together whether all the members of a key must be sought at one slot
     */
    boolean find(ClassChoice choice, boolean together, Sought into) {
        Optional<ClassChoice.Resolved> resolved = choice.by(classes).flatMap(own -> own.resolve(folded));
        resolved.ifPresent(members -> {
            var finder = new ClassFinder(homes, members, exceptedAddresses(members.exceptedKeys()), together, into);
            for (int slab = 0; slab < cells.length; slab++) {
                finder.find(slab, cells[slab]);
            }
            finder.finish();
        });
        return resolved.isPresent();
    }

    /** Sorted, and then one that is above all. Some may be listed nowhere. */
    private int[] exceptedAddresses(int[] ids) {
        int[] own = new int[ids.length];
        homes.read(ids, ids.length, own);
        IntArrayList all = IntArrayList.from(own);
        for (int id : ids) {
            int[] pointing = pointers.getOrDefault(id, NO_ADDRESSES);
            all.add(pointing, 0, pointing.length);
            if (homes.copyOf(id) != Homes.NONE) {
                all.add(homes.copyOf(id));
            }
        }
        all.add(Integer.MAX_VALUE);
        return all.sort().toArray();
    }

    long bytes() {
        return (long) BYTES_PER_POINTING_KEY * pointers.size()
                + 4L * mainSlabs.length
                + IntStream.range(0, cells.length)
                        .mapToLong(slab -> cells[slab].bytes())
                        .sum();
    }
}
