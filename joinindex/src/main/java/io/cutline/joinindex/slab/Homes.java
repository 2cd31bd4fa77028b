package io.cutline.joinindex.slab;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.knob.Knob;
import io.cutline.shard.join.KeyIds;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/**
 * Where each key's rows lie: at its home, and perhaps at one copy of that. Each is an <i>address</i>, which is a slab and a slot of it
 * in one int. The <i>ordered</i> slabs come first. The rest take keys as they come.
 *
 * <p>Any thread may give a key its first home. That key had no rows, so a scan may see this or not. All other changes are for one
 * thread at a time, and those that a scan could notice are made {@linkplain #change while scans try again}.
 */
public final class Homes {
    public static final int NONE = AddressTable.NONE;

    /** At most one key in this many has a copy. Where more are shared, their members point to their homes. */
    private static final Knob KEYS_PER_COPY = new Knob("homes.keys_per_copy", 8, 1);

    /** A scan that is disturbed looks again, so only so many changes are folded in at a time. */
    private static final int FOLDED_AT_ONCE = 1024;

    /**
     * Or else one in this many of those that wait. Each turn first waits for the scans under way, and each of those reads all that wait.
     * So it then holds scans up for about as long as they do it, and they cannot starve it.
     */
    private static final int FOLDED_SHARE = 32;

    private static final int SAMPLED_NUMBERS = 1024;
    private static final Knob FEW_KEYS = new Knob("homes.few_keys", 1 << 14, 8);
    private static final double MOST_SHARE_APART = 1 / 3.0;
    private static final int SLOTS_PER_WORN = 16;

    /** Of the neighbours that share a class, one pair in this many must share another origin's, which may have a further column. */
    private static final int NEIGHBOURS_PER_ALIKE = 4;

    private final int ordered;
    private final AddressTable homes;
    private final AtomicReferenceArray<Slots> slots;
    private final IntIntHashMap copies = new IntIntHashMap();

    /** The ids in {@link #copies}, which every row that is added asks for. */
    private final GrowingBits copied = new GrowingBits();

    private long mostCopies;

    /** Classes that it does not follow, since they lie scattered here. Their keys are sooner found by numbers. */
    private volatile WeakReference<KeyClasses> scattered = new WeakReference<>(null);

    /** Empty while it follows classes. */
    private volatile Map<LearntNumbers, Shortcuts> shortcuts = Map.of();

    private final StampedLock changing = new StampedLock();

    /** Null unless it follows some classes. */
    private volatile Listing listing;

    /** The {@link #shareApart} that it began with, or a lower one since. A key's further numbers are apart in any layout. */
    private volatile double leastApart = 1;

    /** @param plainSlabs at least one */
    public Homes(int orderedSlabs, int plainSlabs) {
        ordered = orderedSlabs;
        slots = new AtomicReferenceArray<>(orderedSlabs + plainSlabs);
        homes = new AddressTable(slots.length());
        for (int slab = 0; slab < slots.length(); slab++) {
            slots.set(slab, new Slots(new int[0]));
        }
    }

    /** @param withCopies whether the second member of a key may have its rows too. They must then all be added afterwards */
    public static Homes inOrder(
            KeyOrder order, int orderedSlabs, int plainSlabs, boolean withCopies, Runnable checkpoint) {
        Homes all = new Homes(orderedSlabs, plainSlabs);
        int[][] dealt = order.deal(orderedSlabs, checkpoint);
        all.homes.expect(order.classes().map(KeyClasses::keys).orElse(0));
        for (int slab = 0; slab < orderedSlabs; slab++) {
            all.homes.requireRoom(dealt[slab].length);
            all.slots.set(slab, new Slots(dealt[slab]));
        }
        all.mostCopies = withCopies ? all.orderedSlots() / KEYS_PER_COPY.value() : 0;
        for (int slab = 0; slab < orderedSlabs; slab++) {
            checkpoint.run();
            all.occupy(slab, _ -> true, order.classes().isPresent() ? all.mostCopies : 0);
        }
        all.follow(order, checkpoint);
        all.leastApart = all.shareApart(order);
        return all;
    }

    /** As they were saved. A key's first slot with rows is its home, and its second is its copy. */
    static Homes restore(int orderedSlabs, List<Slots> saved, List<IntPredicate> haveRows, int keys) {
        Homes all = new Homes(orderedSlabs, saved.size() - orderedSlabs);
        all.homes.expect(keys);
        for (int slab = 0; slab < saved.size(); slab++) {
            all.slots.set(slab, saved.get(slab));
            all.occupy(slab, haveRows.get(slab), Long.MAX_VALUE);
        }
        for (int slab = 0; slab < saved.size(); slab++) {
            all.occupy(slab, haveRows.get(slab).negate(), 0);
        }
        all.mostCopies = all.orderedSlots() / KEYS_PER_COPY.value();
        return all;
    }

    /** Makes each of some slots its key's home or, if that has one, its copy. */
    private void occupy(int slab, IntPredicate chosen, long copiesAllowed) {
        Slots own = slots(slab);
        // Taken once, and not for each key.
        synchronized (homes) {
            for (int slot = 0; slot < own.size(); slot++) {
                int id = own.id(slot);
                if (id != KeyIds.NONE
                        && chosen.test(slot)
                        && !own.vacated.has(slot)
                        && !homes.claim(id, address(slab, slot))
                        && copies.size() < copiesAllowed
                        && !copied.has(id)) {
                    setCopy(id, address(slab, slot));
                }
            }
        }
    }

    public int slabs() {
        return slots.length();
    }

    public int orderedSlabs() {
        return ordered;
    }

    int slabOf(int address) {
        return homes.groupOf(address);
    }

    int slotOf(int address) {
        return homes.positionOf(address);
    }

    int address(int slab, int slot) {
        return homes.address(slab, slot);
    }

    Slots slots(int slab) {
        return slots.get(slab);
    }

    /** The key's home. {@link #NONE} if it has none, or is NULL. */
    int of(int id) {
        return homes.of(id);
    }

    /** As {@link #of} for each id. */
    void read(int[] ids, int count, int[] into) {
        homes.read(ids, count, into);
    }

    void read(int[] ids, int first, long bits, AddressTable.Stretches out) {
        homes.read(ids, first, bits, out);
    }

    /** {@link #NONE} if it has none. */
    int copyOf(int id) {
        return copied.has(id) ? copies.get(id) : NONE;
    }

    private long orderedSlots() {
        return IntStream.range(0, ordered).mapToLong(slab -> slots(slab).size()).sum();
    }

    /** How many more keys may get a copy. */
    long spareCopies() {
        return mostCopies - copies.size();
    }

    /** The key's home, which it is given if it has none. */
    int assign(int id) {
        int home = of(id);
        return home != NONE ? home : assignNew(id);
    }

    private int assignNew(int id) {
        synchronized (homes) {
            if (of(id) == NONE) {
                homes.set(id, addSlot(ordered + id % (slabs() - ordered), id));
            }
            return of(id);
        }
    }

    /** Gives its address. */
    int addSlot(int slab, int id) {
        homes.requireRoom(slots(slab).size() + 1L);
        return address(slab, slots(slab).add(id));
    }

    /** Makes a slot of the key its home unless it has one, and says whether it did. */
    boolean claim(int id, int address) {
        return homes.claim(id, address);
    }

    /** Says that another slot has the rows of the key's home or copy or, if that is {@link #NONE}, a first copy. No row may be added meanwhile. */
    void replace(int id, int old, int address) {
        if (old == of(id)) {
            homes.set(id, address);
        } else {
            setCopy(id, address);
        }
        if (old != NONE) {
            slots(slabOf(old)).vacated.add(slotOf(old));
            slots(slabOf(old)).copies.remove(slotOf(old));
        }
    }

    private void setCopy(int id, int address) {
        copies.put(id, address);
        copied.add(id);
        slots(slabOf(address)).copies.add(slotOf(address));
    }

    /** Makes a change that no scan may see half of. It must not wait for a core. */
    void change(Runnable change) {
        long stamp = changing.writeLock();
        try {
            change.run();
        } finally {
            changing.unlockWrite(stamp);
        }
    }

    /**
     * Gives what a search finds between two changes. It first runs without a lock, and is then lucky as a rule. Otherwise it may have
     * read anything, and runs again while changes wait.
     *
     * @param discard is given what cannot be used
     */
    public <T> T consistently(Supplier<T> search, Consumer<T> discard) {
        long stamp = changing.tryOptimisticRead();
        if (stamp != 0) {
            try {
                T found = search.get();
                if (changing.validate(stamp)) {
                    return found;
                }
                discard.accept(found);
            } catch (RuntimeException | AssertionError e) {
                if (changing.validate(stamp)) {
                    throw e;
                }
            }
        }
        stamp = changing.readLock();
        try {
            return CpuScheduler.keepingCore(search);
        } finally {
            changing.unlockRead(stamp);
        }
    }

    Optional<Listing> listing() {
        return Optional.ofNullable(listing);
    }

    /** How many changes of these classes it has yet to take in. All, if it does not follow them. */
    private long lagBehind(KeyClasses classes) {
        return listing()
                .filter(own -> own.classes.equals(classes) && own.folded() >= classes.oldestPosition())
                .map(own -> classes.position() - own.folded())
                .orElse(Long.MAX_VALUE);
    }

    /** Lists each member under its class as of now, if the order has classes. No row moves. */
    public void follow(KeyOrder order, Runnable checkpoint) {
        KeyClasses classes = usableClassesOf(order).orElse(null);
        boolean folds = classes != null && lagBehind(classes) != Long.MAX_VALUE;
        for (long end = folds ? classes.position() : 0; folds && listing.folded() < end; folds = listing != null) {
            checkpoint.run();
            long turn = Math.max(FOLDED_AT_ONCE, (classes.position() - listing.folded()) / FOLDED_SHARE);
            change(() -> fold(Math.min(end, listing.folded() + turn)));
        }
        // A listing by other classes serves on until the new one is whole, which takes seconds for each ten million
        // keys.
        if (!folds && listing != null && (classes == null || listing.classes.equals(classes))) {
            change(() -> listing = null);
        }
        if (classes == null && lacksShortcuts(order)) {
            shortcuts = order.numberings().stream()
                    .collect(Collectors.toMap(
                            numbers -> numbers,
                            numbers -> shortcuts.containsKey(numbers)
                                    ? shortcuts.get(numbers)
                                    : Shortcuts.of(numbers, this, checkpoint)));
        }
        if (!folds && classes != null) {
            shortcuts = Map.of();
            Listing.of(this, classes, order.keys() < FEW_KEYS.value(), checkpoint)
                    .ifPresentOrElse(fresh -> change(() -> listing = fresh), () -> {
                        scattered = new WeakReference<>(classes);
                        follow(order, checkpoint);
                    });
        }
    }

    private Optional<KeyClasses> usableClassesOf(KeyOrder order) {
        return order.classes().filter(classes -> !classes.equals(scattered.get()));
    }

    /** Whether it is more than so many changes behind classes that it could follow. */
    public boolean lagsBy(KeyOrder order, long changes) {
        return usableClassesOf(order)
                .filter(classes -> lagBehind(classes) > changes)
                .isPresent();
    }

    /** A listing that fails half way is given up. */
    private void fold(long through) {
        boolean whole = false;
        try {
            whole = listing.fold(through);
        } finally {
            listing = whole ? listing : null;
        }
    }

    /** Whether {@link #follow} has anything to do. */
    public boolean lagsBehind(KeyOrder order) {
        return usableClassesOf(order)
                .map(classes -> lagBehind(classes) > 0)
                .orElseGet(() -> listing != null || lacksShortcuts(order));
    }

    private boolean lacksShortcuts(KeyOrder order) {
        return !shortcuts.keySet().containsAll(order.numberings());
    }

    Shortcuts shortcutsOf(LearntNumbers numbers) {
        return shortcuts.getOrDefault(numbers, Shortcuts.NONE);
    }

    /** How many of a slab's slots are out of order. */
    int wear(int slab) {
        return cells(slab).map(cells -> cells.wear).orElse(0);
    }

    /** Empty unless the slab's slots have classes. */
    Optional<Cells> cells(int slab) {
        return listing().filter(_ -> slab < ordered).map(own -> own.cells(slab));
    }

    /** Whether so many keys lie far from where this order has them that they are better laid out afresh. */
    public boolean isScatteredFor(KeyOrder order) {
        if (order.keys() < FEW_KEYS.value()) {
            return false;
        }
        if (order.classes().isPresent()) {
            return usableClassesOf(order).isEmpty();
        }
        double apart = shareApart(order);
        leastApart = Math.min(leastApart, apart);
        return apart > leastApart + MOST_SHARE_APART;
    }

    /** A guess, from a sample, at whether the keys lie about as another origin's order would have them. Any thread may ask. */
    public boolean suit(KeyOrder other) {
        if (other.keys() < FEW_KEYS.value()) {
            return true;
        }
        return other.classes()
                .map(classes -> NEIGHBOURS_PER_ALIKE * neighboursAlike(classes)
                        >= listing().map(own -> neighboursAlike(own.classes)).orElse(SAMPLED_NUMBERS))
                .orElseGet(() -> shareApart(other) <= leastApart + MOST_SHARE_APART);
    }

    /** Of some pairs of neighbouring slots, how many have keys of one class. */
    private int neighboursAlike(KeyClasses classes) {
        int alike = 0;
        for (int pair = 0; pair < SAMPLED_NUMBERS; pair++) {
            long place = (long) pair * ordered;
            Slots own = slots((int) (place / SAMPLED_NUMBERS));
            int slot = (int) (place % SAMPLED_NUMBERS * own.size() / SAMPLED_NUMBERS);
            if (slot + 1 < own.size() && own.id(slot) != KeyIds.NONE && own.id(slot + 1) != KeyIds.NONE) {
                int ofClass = classes.classOf(own.id(slot));
                alike += ofClass >= 0 && ofClass == classes.classOf(own.id(slot + 1)) ? 1 : 0;
            }
        }
        return alike;
    }

    /** Of the numbers, about how many have their key far from that of the number before. */
    private double shareApart(KeyOrder order) {
        int step = (int) Math.max(1, order.keys() / SAMPLED_NUMBERS);
        int sampled = 0;
        int apart = 0;
        for (LearntNumbers numbers : order.numberings()) {
            for (int number = step / 2 + 1; number < numbers.count(); number += step) {
                int home = of(numbers.id(number));
                sampled++;
                apart += home == NONE
                                || slabOf(home) >= ordered
                                || Math.abs((long) home - of(numbers.id(number - 1))) > Long.SIZE
                        ? 1
                        : 0;
            }
        }
        return apart / (sampled + 1.0);
    }

    /** Whether many slots are out of order. */
    public boolean isWorn() {
        return IntStream.range(0, ordered).mapToLong(this::wear).sum()
                > FEW_KEYS.value() / SLOTS_PER_WORN + orderedSlots() / SLOTS_PER_WORN;
    }

    /** Plans to sort a slab's slots by class. Empty if they are in order. */
    Optional<Relayout> plan(int slab, IntPredicate hasRows, Runnable checkpoint) {
        homes.settle(checkpoint);
        return wear(slab) == 0 ? Optional.empty() : Optional.of(Relayout.of(this, listing, slab, hasRows));
    }

    /** Every scan waits for this, so it costs only by the slab's copies and pointers. {@link #settle} should follow. */
    void adopt(int slab, Relayout relayout) {
        Slots old = slots(slab);
        homes.move(slab, relayout.moves(), old.size(), old::id);
        slots.set(slab, relayout.slots());
        old.copies.forEach(slot -> {
            if (relayout.moves()[slot] >= 0) {
                setCopy(old.id(slot), address(slab, relayout.moves()[slot]));
            } else {
                copies.remove(old.id(slot));
                copied.remove(old.id(slot));
            }
        });
        listing.adopt(slab, old, relayout);
    }

    void settle(Runnable checkpoint) {
        homes.settle(checkpoint);
    }

    public long heapBytes() {
        return homes.bytes()
                + copies.ramBytesUsed()
                + copied.bytes()
                + shortcuts.values().stream().mapToLong(Shortcuts::bytes).sum()
                + listing().map(Listing::bytes).orElse(0L)
                + IntStream.range(0, slabs())
                        .mapToLong(slab -> slots(slab).bytes())
                        .sum();
    }
}
