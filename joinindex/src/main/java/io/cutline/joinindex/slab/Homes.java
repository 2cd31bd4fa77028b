package io.cutline.joinindex.slab;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.ArrayUtil;

/**
 * Each key's home: a slab and a slot of it, in one int. The slabs of the origin's shards come first.
 *
 * <p>Thread-safe, and scans read it without a lock. A key that gets a home had no rows, so a scan may see that or not. A home moves
 * only while {@link Slabs} has scans try again.
 */
public final class Homes {
    public static final int NONE = -1;

    /** Every join that has a new number waits for the lock, so it is held for only so many keys at a time. */
    private static final int LISTED_AT_ONCE = 2048;

    private final int shards;
    private final int slotBits;
    private final AtomicReferenceArray<Slots> slots;

    /** By id, plus one. The sign is that which the home's slab had when it was written. */
    private volatile int[] homes = {};

    /** By slab, 0 or the sign bit. It changes with each epoch. */
    private final int[] signs;

    /** Null unless some homes are still written as they were before the last change of epoch. */
    private volatile Adopted adopted;

    private record Adopted(int slab, int sign, Slots before, Relayout relayout) {}

    /** The ids that have, or have had, an alias. */
    private final BitSet aliased = new BitSet();

    /** The slabs in which a key with an unnumbered home may have an alias. */
    private final BitSet claimed = new BitSet();

    /** @param unnumberedSlabs at least one */
    public Homes(int shards, int unnumberedSlabs) {
        this.shards = shards;
        slots = new AtomicReferenceArray<>(shards + unnumberedSlabs);
        signs = new int[slots.length()];
        slotBits = Integer.numberOfLeadingZeros(slots.length()) - 1;
        for (int slab = 0; slab < slots.length(); slab++) {
            slots.set(slab, new Slots(null, new int[0]));
        }
    }

    public int shards() {
        return shards;
    }

    public int slabs() {
        return slots.length();
    }

    int slabOf(int home) {
        return home >>> slotBits;
    }

    int slotOf(int home) {
        return home & ((1 << slotBits) - 1);
    }

    int home(int slab, int slot) {
        return slab << slotBits | slot;
    }

    Slots slots(int slab) {
        return slots.get(slab);
    }

    /** The numbering that a shard's slab follows, or null. */
    private LearntNumbers numbering(int shard) {
        return slots.get(shard).numbers;
    }

    /** By shard, the numbering that its slab follows, or null. */
    public List<LearntNumbers> layout() {
        return IntStream.range(0, shards).mapToObj(this::numbering).toList();
    }

    /** Gives a slab the slots that it was saved with. Those that have rows are homes. No slab's numbers may have been placed yet. */
    synchronized void restore(int slab, Slots saved, IntPredicate hasRows) {
        slots.set(slab, saved);
        for (int slot = saved.base() + (saved.numbers == null ? 0 : saved.numbers.count()) - 1; slot >= 0; slot--) {
            if (hasRows.test(slot)) {
                set(saved.id(slot), home(slab, slot));
            }
        }
    }

    /** Those of some numberings that their shards' slabs are not in the order of. */
    public List<LearntNumbers> notFollowed(List<LearntNumbers> all) {
        return all.stream()
                .filter(numbers -> !numbers.equals(numbering(numbers.name().shard())))
                .toList();
    }

    /** {@link #NONE} if the key has none, or is NULL. */
    int of(int id) {
        // First, since it is cleared only once no home needs it.
        Adopted last = adopted;
        int[] known = homes;
        int written = id >= 0 && id < known.length ? known[id] : 0;
        int home = (written & Integer.MAX_VALUE) - 1;
        if (last == null || home == NONE || slabOf(home) != last.slab || (written ^ last.sign) >= 0) {
            return home;
        }
        int moved = last.relayout.slotFor(slotOf(home));
        return moved == NONE ? NONE : home(last.slab, moved);
    }

    /** Makes room for so many ids at once. */
    public synchronized void expect(int ids) {
        homes = ArrayUtil.grow(homes, ids);
    }

    private void set(int id, int home) {
        int[] known = homes;
        if (id >= known.length) {
            known = ArrayUtil.grow(known, id + 1);
            homes = known;
        }
        known[id] = home == NONE ? 0 : (home + 1) | signs[slabOf(home)];
    }

    private void requireSlots(long count) {
        if (count > 1L << slotBits) {
            throw new NoRoomException();
        }
    }

    /** The key's home, which it is given if it has none. */
    int assign(int id) {
        int home = of(id);
        return home != NONE ? home : assignNew(id);
    }

    private synchronized int assignNew(int id) {
        if (of(id) != NONE) {
            return of(id);
        }
        int alias = firstAlias(id);
        if (alias != NONE) {
            promote(id, alias);
        } else {
            int slab = shards + id % (slabs() - shards);
            requireSlots(slots(slab).size() + 1L);
            set(id, home(slab, slots(slab).addUnnumbered(id)));
        }
        return of(id);
    }

    /** Makes an alias the key's home. */
    synchronized void promote(int id, int alias) {
        Slots own = slots(slabOf(alias));
        set(id, alias);
        own.promote(slotOf(alias) - own.base());
    }

    private int firstAlias(int id) {
        int[] found = {NONE};
        for (int shard = 0; shard < shards && found[0] == NONE && aliased.get(id); shard++) {
            int first = home(shard, slots(shard).base());
            slots(shard).visitAliases(id, number -> {
                found[0] = first + number;
                return false;
            });
        }
        return found[0];
    }

    /** Gives slots to the numbers that have been learnt, if their shard's slab follows that numbering, or follows none yet. */
    public void place(LearntNumbers numbers) {
        Slots own = slots(numbers.name().shard());
        if (own.numbers == null || (own.numbers.equals(numbers) && own.placed() < numbers.count())) {
            placeNew(numbers);
        }
    }

    private synchronized void placeNew(LearntNumbers numbers) {
        int shard = numbers.name().shard();
        if (slots(shard).numbers == null) {
            slots.set(shard, new Slots(numbers, new int[0]));
        }
        placeAll(shard);
    }

    private void placeAll(int shard) {
        Slots own = slots(shard);
        int count = own.numbers.count();
        requireSlots((long) own.base() + count);
        own.place(count, number -> isAlias(own.numbers.id(number), home(shard, own.base() + number)));
    }

    /** Makes the slot the key's home, if that has none. */
    private boolean isAlias(int id, int slot) {
        int home = of(id);
        if (id == KeyIds.NONE || home == slot) {
            return false;
        }
        if (home == NONE) {
            set(id, slot);
            return false;
        }
        aliased.set(id);
        if (isUnnumbered(home)) {
            claimed.set(slabOf(home));
        }
        return true;
    }

    private boolean isUnnumbered(int home) {
        return slotOf(home) < slots(slabOf(home)).base();
    }

    /**
     * The slots that a slab is to have in another epoch.
     *
     * @param moves by old slot, the new one, or {@link #NONE} if its key is to lose its home
     * @param undecided the numbers that are placed as aliases, and whose keys may have no home by then, or an unnumbered one
     */
    record Relayout(Slots slots, int[] moves, int[] undecided) {
        int slotFor(int old) {
            return old < moves.length ? moves[old] : NONE;
        }
    }

    /**
     * No row leaves its slab: a key that has rows and no number there any more gets an unnumbered slot. Only for the thread that moves
     * homes.
     */
    Relayout plan(LearntNumbers next, IntPredicate hasRows) {
        rewriteAdopted(() -> {});
        int shard = next.name().shard();
        Slots old = slots(shard);
        int[] moves = new int[old.size()];
        Arrays.fill(moves, NONE);
        int[] before = new int[next.count()];
        // In a loop of its own, where the cache misses overlap.
        Arrays.setAll(before, number -> of(next.id(number)));
        for (int number = before.length - 1; number >= 0; number--) {
            int home = before[number];
            if (home != NONE && slabOf(home) == shard && slotOf(home) < moves.length) {
                moves[slotOf(home)] = number;
            }
        }
        int[] orphans = IntStream.range(0, moves.length)
                .filter(slot -> moves[slot] == NONE && hasRows.test(slot))
                .toArray();
        int[] unnumbered = new int[Long.SIZE * Math.ceilDiv(orphans.length, Long.SIZE)];
        requireSlots((long) unnumbered.length + before.length);
        Arrays.fill(unnumbered, KeyIds.NONE);
        Arrays.setAll(moves, slot -> moves[slot] == NONE ? NONE : unnumbered.length + moves[slot]);
        for (int i = 0; i < orphans.length; i++) {
            unnumbered[i] = old.id(orphans[i]);
            moves[orphans[i]] = i;
        }
        Slots planned = new Slots(next, unnumbered);
        IntStream.Builder undecided = IntStream.builder();
        IntStream.Builder aliasedIds = IntStream.builder();
        planned.place(before.length, number -> {
            int home = before[number];
            boolean elsewhere = home != NONE && slabOf(home) != shard;
            int slot = elsewhere || home == NONE || slotOf(home) >= moves.length ? NONE : moves[slotOf(home)];
            if (slot == planned.base() + number || next.id(number) == KeyIds.NONE) {
                return false;
            }
            if (elsewhere ? isUnnumbered(home) : slot == NONE) {
                undecided.add(number);
            } else {
                aliasedIds.add(next.id(number));
            }
            return true;
        });
        noteAliased(aliasedIds.build().toArray());
        return new Relayout(planned, moves, undecided.build().toArray());
    }

    private void noteAliased(int[] ids) {
        for (int from = 0; from < ids.length; from += LISTED_AT_ONCE) {
            synchronized (this) {
                Arrays.stream(ids, from, Math.min(ids.length, from + LISTED_AT_ONCE))
                        .forEach(aliased::set);
            }
        }
    }

    /** Every scan waits for this, so it costs only by what has changed since the plan. {@link #rewriteAdopted} should follow. */
    synchronized void adopt(int shard, Relayout relayout) {
        assert adopted == null;
        Slots own = relayout.slots();
        signs[shard] ^= Integer.MIN_VALUE;
        adopted = new Adopted(shard, signs[shard], slots(shard), relayout);
        slots.set(shard, own);
        claimed.set(shard, own.base() > 0);
        for (int number : relayout.undecided()) {
            if (!isAlias(own.numbers.id(number), home(shard, own.base() + number))) {
                own.promote(number);
            }
        }
        placeAll(shard);
    }

    /** Writes the homes that the last change of epoch moved, which changes none. Only for the thread that moves homes. */
    void rewriteAdopted(Runnable checkpoint) {
        Slots before = Optional.ofNullable(adopted).map(Adopted::before).orElse(null);
        for (int from = 0; before != null && from < before.size(); from += LISTED_AT_ONCE) {
            checkpoint.run();
            rewrite(before, from, Math.min(before.size(), from + LISTED_AT_ONCE));
        }
        adopted = null;
    }

    private void rewrite(Slots before, int from, int to) {
        // A monitor is unfair. The cache misses are taken outside it, so that whoever waits for it gets a turn.
        int[] ids = IntStream.range(from, to)
                .map(before::id)
                .filter(id -> id != KeyIds.NONE && id < homes.length && homes[id] != 0)
                .toArray();
        synchronized (this) {
            for (int id : ids) {
                set(id, of(id));
            }
        }
    }

    synchronized boolean hasClaims() {
        return !claimed.isEmpty();
    }

    /** Gives what it was. */
    synchronized boolean setClaimed(int slab, boolean value) {
        boolean before = claimed.get(slab);
        claimed.set(slab, value);
        return before;
    }

    /** For those of some unnumbered slots whose key has one, an alias that would be a better home. */
    synchronized Map<Integer, Integer> claims(int slab, int from, int to, IntPredicate canMove) {
        Map<Integer, Integer> claims = new TreeMap<>();
        Slots own = slots(slab);
        for (int slot = from; slot < to; slot++) {
            int id = own.id(slot);
            if (id != KeyIds.NONE && aliased.get(id) && of(id) == home(slab, slot)) {
                int alias = firstAlias(id);
                if (alias != NONE && canMove.test(slot)) {
                    claims.put(slot, alias);
                }
            }
        }

        return claims;
    }

    /**
     * As {@link io.cutline.shard.join.JoinIndices#locate}.
     *
     * @param lookUp gives the keys' ids. It is called after the extents are taken, since a key may get its id with its first number
     */
    public Optional<List<NumberSet>> locate(Supplier<int[]> lookUp) {
        for (List<LearntNumbers> layout = layout(); !layout.contains(null); layout = layout()) {
            List<Extent> extents =
                    layout.stream().map(numbers -> numbers.known().extent()).toList();
            Optional<List<LongStream.Builder>> found = listAll(lookUp.get(), layout);
            if (found.isPresent()) {
                return Optional.of(IntStream.range(0, shards)
                        .mapToObj(shard ->
                                setOf(extents.get(shard), found.get().get(shard).build()))
                        .toList());
            }
        }
        return Optional.empty();
    }

    /** By shard, each number of these keys above the key's first row. Empty if the slabs have come to another layout. */
    private Optional<List<LongStream.Builder>> listAll(int[] ids, List<LearntNumbers> layout) {
        List<LongStream.Builder> found =
                Stream.generate(LongStream::builder).limit(shards).toList();
        IntHashSet seen = new IntHashSet(ids.length);
        int[] rows = IntStream.range(0, ids.length)
                .filter(row -> ids[row] != KeyIds.NONE && seen.add(ids[row]))
                .toArray();
        for (int from = 0; from <= rows.length; from += LISTED_AT_ONCE) {
            CpuScheduler.checkpoint();
            if (!list(
                    ids, Arrays.copyOfRange(rows, from, Math.min(rows.length, from + LISTED_AT_ONCE)), layout, found)) {
                return Optional.empty();
            }
        }
        return Optional.of(found);
    }

    /** Each step is taken for all the rows in a loop of its own, where the cache misses overlap. */
    private synchronized boolean list(
            int[] ids, int[] rows, List<LearntNumbers> layout, List<LongStream.Builder> byShard) {
        if (!layout.equals(layout())) {
            return false;
        }
        layout.forEach(this::place);
        int[] own = new int[rows.length];
        Arrays.setAll(own, i -> of(ids[rows[i]]));
        for (int i = 0; i < rows.length; i++) {
            int home = own[i];
            if (home != NONE && !isUnnumbered(home)) {
                long number = (long) slotOf(home) - slots(slabOf(home)).base();
                byShard.get(slabOf(home)).add(number << Integer.SIZE | rows[i]);
            }
        }
        int[] withAliases =
                Arrays.stream(rows).filter(row -> aliased.get(ids[row])).toArray();
        for (int shard = 0; shard < shards; shard++) {
            LongStream.Builder numbers = byShard.get(shard);
            for (int row : withAliases) {
                slots(shard).visitAliases(ids[row], number -> {
                    numbers.add((long) number << Integer.SIZE | row);
                    return true;
                });
            }
        }
        return true;
    }

    private static NumberSet setOf(Extent extent, LongStream numbersAndRows) {
        long[] sorted = numbersAndRows
                .filter(both -> both >>> Integer.SIZE < extent.count())
                .sorted()
                .toArray();
        return NumberSet.of(extent, Halves.high(sorted), Halves.low(sorted));
    }

    public synchronized long heapBytes() {
        return 4L * homes.length
                + aliased.size() / Byte.SIZE
                + IntStream.range(0, slabs())
                        .mapToLong(slab -> slots(slab).bytes())
                        .sum();
    }
}
