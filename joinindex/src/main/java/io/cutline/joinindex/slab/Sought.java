package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.numbering.NumberSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/** What a scan wants of each slab: its members, at the slots that have their keys' rows. One thread adds them. */
public final class Sought {
    private static final int MEMBERS_AT_ONCE = 256;
    private static final int WORDS_AT_ONCE = 128;

    /** What a scan needs of its members beside their codes. */
    public enum Care {
        NONE,
        /** That those of one key are at one slot, the first one first. */
        KEYS,
        /** That, and their places. */
        PLACES
    }

    private final Homes homes;
    private final Care care;
    private final boolean givesHomes;
    private final LongConsumer charge;
    private final Wanted[] bySlab;
    private long unchargedBytes;
    private MemberHomes memberHomes;

    // The members whose homes are yet to be looked up.
    private final int[] ids = new int[MEMBERS_AT_ONCE];
    private final int[] codes = new int[MEMBERS_AT_ONCE];
    private final int[] places = new int[MEMBERS_AT_ONCE];
    private final int[] found = new int[MEMBERS_AT_ONCE];
    private int pending;

    /** The id and the place of each member whose key has no home, if places matter. */
    private final IntArrayList homeless = new IntArrayList();

    /**
     * @param givesHomes whether a key that has no home gets one
     * @param charge is given the bytes that it takes of the heap
     */
    public Sought(Homes homes, Care care, boolean givesHomes, LongConsumer charge) {
        this.homes = homes;
        this.care = care;
        this.givesHomes = givesHomes;
        this.charge = charge;
        bySlab = new Wanted[homes.slabs()];
    }

    /** For a list of distinct ids, and any {@link KeyIds#NONE}. A member's place is its position. */
    public static Sought ofIds(Homes homes, int[] ids) {
        Sought sought = new Sought(homes, Care.PLACES, false, _ -> {});
        for (int place = 0; place < ids.length; place++) {
            sought.addMember(ids[place], 0, place);
        }
        return sought.finish();
    }

    /**
     * Adds the places of a join from one up to another. A member's code is its tag by code.
     *
     * @param learnt for each set, and knows all its extent
     */
    public Sought addNumbers(IndexJoin join, List<LearntNumbers> learnt, int from, int to) {
        Opener opener = new Opener();
        forEachWord(join, learnt, from, to, opener);
        opener.lookUpWords();
        return finish();
    }

    /** As {@link #addNumbers}, for a scan that asks only which members have rows. */
    public Sought addHomesOf(
            IndexJoin join,
            List<LearntNumbers> learnt,
            int from,
            int to,
            Optional<HighestValues.Verdicts> verdicts,
            NumberDirectory directory) {
        memberHomes = new MemberHomes(homes, verdicts.orElse(null), directory, charge);
        forEachWord(join, learnt, from, to, (numbers, block, keys, _, _) -> memberHomes.add(numbers, block, keys));
        memberHomes.seek(this);
        return finish();
    }

    /** Only after {@link #addHomesOf}. */
    public MemberHomes memberHomes() {
        return memberHomes;
    }

    /** Takes some members of one word of a set, with one tag by code and consecutive places. */
    private interface Words {
        void add(LearntNumbers numbers, int block, long keys, int code, int firstPlace);
    }

    private static void forEachWord(IndexJoin join, List<LearntNumbers> learnt, int from, int to, Words out) {
        int[] place = {0};
        for (int i = 0; i < join.sets().size(); i++) {
            NumberSet set = join.sets().get(i);
            int end = place[0] + set.size();
            LearntNumbers numbers = learnt.get(i);
            int codeBase = join.codeBases()[i];
            if (Math.max(place[0], from) < Math.min(end, to)) {
                set.forEach((block, keys, code) -> {
                    int first = place[0];
                    place[0] += Long.bitCount(keys);
                    long some = first >= from && place[0] <= to
                            ? keys
                            : lowest(keys, to - first) & ~lowest(keys, from - first);
                    if (some != 0) {
                        out.add(numbers, block, some, codeBase + code, Math.max(first, from));
                    }
                });
            }
            place[0] = end;
        }
    }

    /** Adds the members of some classes, which have no places. False if the keys are not listed by those. */
    public boolean addClasses(ClassChoice choice) {
        assert care != Care.PLACES;
        Listing listing = homes.listing().orElse(null);
        boolean listed = listing != null && listing.find(choice, care == Care.KEYS, this);
        finish();
        return listed;
    }

    /** Reads sets a word at a time. Numbers that are neighbours mostly have homes that are, so their bits are only shifted. */
    private final class Opener implements Words, AddressTable.Stretches {
        private LearntNumbers numbers;
        private int[] idOfNumber;
        private Shortcuts shortcuts;

        // The words that are yet to be looked up. Their codes and first places are where those of single members would
        // be.
        private final int[] blocks = new int[WORDS_AT_ONCE];
        private final long[] words = new long[WORDS_AT_ONCE];
        private int count;
        private int current;

        @Override
        public void add(LearntNumbers ofSet, int block, long keys, int code, int firstPlace) {
            if (count == WORDS_AT_ONCE || !ofSet.equals(numbers)) {
                lookUpWords();
                numbers = ofSet;
                idOfNumber = ofSet.ids();
                shortcuts = homes.shortcutsOf(ofSet);
            }
            blocks[count] = block;
            words[count] = keys;
            codes[count] = code;
            places[count++] = firstPlace;
        }

        void lookUpWords() {
            // Each word's first that has no shortcut, in loops of their own where the cache misses overlap.
            int strays = 0;
            for (int i = 0; i < count; i++) {
                long others = words[i] & ~shortcuts.fitting(blocks[i]);
                found[strays] = blocks[i] << 6 | (Long.numberOfTrailingZeros(others) & 63);
                strays += (int) ((others | -others) >>> 63);
            }
            for (int i = 0; i < strays; i++) {
                ids[i] = idOfNumber[found[i]];
            }
            homes.read(ids, strays, found);
            long members = 0;
            for (current = 0; current < count; current++) {
                members += Long.bitCount(words[current]);
                lookUp(blocks[current], words[current]);
            }
            count = 0;
            spend(members);
        }

        private void lookUp(int block, long keys) {
            long fitting = keys & shortcuts.fitting(block);
            for (long left = keys; left != 0; ) {
                // Where the order of members matters, those that fit and those that do not take turns.
                long others = left & ~fitting;
                long first = left & fitting & (care == Care.NONE ? -1 : Long.lowestOneBit(others) - 1);
                long second = others & (Long.lowestOneBit(left & fitting & ~first) - 1);
                if (first != 0) {
                    accept(first, shortcuts.zeros()[block]);
                }
                if (second != 0) {
                    homes.read(idOfNumber, block << 6, second, this);
                }
                left ^= first | second;
            }
        }

        @Override
        public void accept(long bits, int zero) {
            int first = places[current];
            places[current] += Long.bitCount(bits);
            if (zero < -Long.SIZE) {
                addAt(
                        withoutHome(idOfNumber[blocks[current] << 6 | Long.numberOfTrailingZeros(bits)], first),
                        codes[current],
                        first);
                return;
            }
            long low = bits << zero;
            long high = bits >>> 1 >>> ~zero;
            if (low != 0) {
                addAt(zero & -Long.SIZE, low, codes[current], first);
            }
            if (high != 0) {
                addAt((zero & -Long.SIZE) + Long.SIZE, high, codes[current], first + Long.bitCount(low));
            }
        }
    }

    /** So many of the lowest bits that are set. */
    private static long lowest(long bits, int count) {
        return count <= 0 ? 0 : count >= Long.SIZE ? bits : Long.expand(~(-1L << count), bits);
    }

    /** Adds one, at its key's home. */
    void addMember(int id, int code, int place) {
        if (pending == MEMBERS_AT_ONCE) {
            lookUp();
        }
        ids[pending] = id;
        codes[pending] = code;
        places[pending++] = place;
    }

    /** Adds a member for each of some slots of a block. */
    void addSlots(int slab, int block, long some, int code) {
        unchargedBytes += wanted(slab).add(block, some, code, 0);
    }

    /** What is wanted of a slab, with room to {@linkplain Wanted#append append} so many entries. */
    Wanted reserve(int slab, int entries) {
        unchargedBytes += wanted(slab).reserve(entries);
        spend(entries);
        return bySlab[slab];
    }

    /** Adds some members without places at their keys' homes, and leaves the entries in the order of their blocks. */
    void mergeMembers(int[] theirIds, int[] theirCodes, int count) {
        int[] addresses = new int[count];
        homes.read(theirIds, count, addresses);
        long[] sorted = new long[count];
        int size = 0;
        for (int i = 0; i < count; i++) {
            int home = addresses[i] == Homes.NONE ? withoutHome(theirIds[i], 0) : addresses[i];
            sorted[size] = (long) home << Integer.SIZE | theirCodes[i];
            size += home == Homes.NONE ? 0 : 1;
        }
        Arrays.sort(sorted, 0, size);
        for (int from = 0, to = 0; from < size; from = to) {
            int slab = homes.slabOf((int) (sorted[from] >>> Integer.SIZE));
            long zero = (long) homes.address(slab, 0) << Integer.SIZE;
            for (; to < size && homes.slabOf((int) (sorted[to] >>> Integer.SIZE)) == slab; to++) {
                sorted[to] -= zero;
            }
            unchargedBytes += wanted(slab).merge(sorted, from, to);
        }
        spend(count);
    }

    private Wanted wanted(int slab) {
        if (bySlab[slab] == null) {
            bySlab[slab] = new Wanted(homes.slots(slab), care == Care.PLACES);
        }
        return bySlab[slab];
    }

    private void lookUp() {
        homes.read(ids, pending, found);
        for (int i = 0; i < pending; i++) {
            addAt(found[i] == Homes.NONE ? withoutHome(ids[i], places[i]) : found[i], codes[i], places[i]);
        }
        spend(pending);
        pending = 0;
    }

    private void addAt(int home, int code, int place) {
        if (home != Homes.NONE) {
            addAt(home, 1L << home, code, place);
        }
    }

    /** Adds some slots of the block that has this address. */
    private void addAt(int address, long some, int code, int firstPlace) {
        unchargedBytes += wanted(homes.slabOf(address)).add(homes.slotOf(address) >>> 6, some, code, firstPlace);
    }

    private void spend(long members) {
        Effort.spend(Integer.BYTES * members);
        if (unchargedBytes > 0) {
            charge.accept(unchargedBytes);
            unchargedBytes = 0;
        }
    }

    /** Gives the home that the key gets, if any. */
    private int withoutHome(int id, int place) {
        if (id != KeyIds.NONE && givesHomes) {
            return homes.assign(id);
        }
        if (id != KeyIds.NONE && care == Care.PLACES) {
            homeless.add(id, place);
            unchargedBytes += 2 * Long.BYTES;
        }
        return Homes.NONE;
    }

    Sought finish() {
        lookUp();
        return this;
    }

    /** Has each slab's entries in the order of their blocks, where they are dense or the members of one key must be found as such. */
    public Sought sorted() {
        for (Wanted wanted : bySlab) {
            if (wanted != null) {
                wanted.sort(care == Care.KEYS);
            }
        }
        return this;
    }

    /** Null if it wants nothing of the slab. */
    public Wanted of(int slab) {
        return bySlab[slab];
    }

    Homes homes() {
        return homes;
    }

    /** Leaves out each member whose key an earlier one has, and then those below a place. */
    public Sought firstsFrom(int place) {
        assert place == 0 ? care != Care.NONE : care == Care.PLACES;
        for (Wanted wanted : bySlab) {
            if (wanted != null) {
                wanted.sort(true);
                wanted.visitRepeats(0, (handle, _) -> wanted.leaveOut(handle >>> 6, 1L << handle));
            }
        }
        for (Wanted wanted : bySlab) {
            for (int entry = 0; place > 0 && wanted != null && entry < wanted.count; entry++) {
                wanted.leaveOut(entry, lowest(wanted.slots[entry], place - wanted.firstPlaces[entry]));
            }
        }
        return this;
    }

    /** As {@link Morsels#repeats}, among the places from this one on. There are none unless places matter. */
    public Morsels.Repeats repeats(int fromPlace) {
        LongStream.Builder pairs = LongStream.builder();
        IntIntHashMap firsts = new IntIntHashMap();
        for (int i = 0; i < homeless.size(); i += 2) {
            int place = homeless.get(i + 1);
            if (place >= fromPlace && !firsts.putIfAbsent(homeless.get(i), place)) {
                pairs.add((long) place << Integer.SIZE | firsts.get(homeless.get(i)));
            }
        }
        for (Wanted own : bySlab) {
            if (own != null && care == Care.PLACES) {
                Wanted wanted = own.fresh();
                wanted.sort(true);
                wanted.visitRepeats(
                        fromPlace,
                        (handle, first) ->
                                pairs.add((long) wanted.place(handle) << Integer.SIZE | wanted.place(first)));
            }
        }
        long[] sorted = pairs.build().sorted().toArray();
        return new Morsels.Repeats(Halves.high(sorted), Halves.low(sorted));
    }
}
