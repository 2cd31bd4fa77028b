package io.cutline.joinindex.slab;

import io.cutline.core.cpu.Effort;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntIntHashMap;

/** What a scan wants of each slab: its members, at the slots that have their keys' rows. One thread adds them. */
public final class Sought {
    private static final int MEMBERS_AT_ONCE = 512;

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
        List<NumberSet> sets = join.sets();
        for (int i = 0, place = 0; i < sets.size(); place += sets.get(i++).size()) {
            if (Math.max(place, from) < Math.min(place + sets.get(i).size(), to)) {
                sets.get(i).forEach(new Opener(learnt.get(i), join.codeBases()[i], place, from, to));
            }
        }
        return finish();
    }

    /** Adds the members of some classes, which have no places. False if the keys are not listed by those. */
    public boolean addClasses(ClassChoice choice) {
        assert care != Care.PLACES;
        Listing listing = homes.listing().orElse(null);
        boolean listed = listing != null && listing.find(choice, care == Care.KEYS, this);
        finish();
        return listed;
    }

    /** Reads one set. */
    private final class Opener implements NumberSet.Sink {
        private final LearntNumbers numbers;
        private final int codeBase;
        private final int from;
        private final int to;
        private int place;

        Opener(LearntNumbers numbers, int codeBase, int place, int from, int to) {
            this.numbers = numbers;
            this.codeBase = codeBase;
            this.place = place;
            this.from = from;
            this.to = to;
        }

        @Override
        public void add(int block, long keys, int code) {
            int first = place;
            long some = keys;
            place += Long.bitCount(keys);
            if (first < from || place > to) {
                some = lowest(keys, to - first) & ~lowest(keys, from - first);
                first = Math.max(first, from);
            }
            if (pending + Long.SIZE > MEMBERS_AT_ONCE) {
                lookUp();
            }
            int at = pending;
            for (; some != 0; some &= some - 1, at++) {
                ids[at] = numbers.id(block << 6 | Long.numberOfTrailingZeros(some));
                codes[at] = codeBase + code;
                places[at] = first++;
            }
            pending = at;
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

    private Wanted wanted(int slab) {
        if (bySlab[slab] == null) {
            bySlab[slab] = new Wanted(homes.slots(slab), care == Care.PLACES);
        }
        return bySlab[slab];
    }

    /** Members that follow one another in a block, with one code, share an entry. */
    private void lookUp() {
        int count = pending;
        pending = 0;
        homes.read(ids, count, found);
        for (int first = 0, next; first < count; first = next) {
            int home = found[first] == Homes.NONE ? withoutHome(ids[first], places[first]) : found[first];
            long some = 1L << home;
            for (next = first + 1; next < count && home != Homes.NONE; next++) {
                int other = found[next];
                if (other >>> 6 != home >>> 6 || other <= home || codes[next] != codes[first]) {
                    break;
                }
                some |= 1L << other;
                home = other;
            }
            if (home != Homes.NONE) {
                unchargedBytes +=
                        wanted(homes.slabOf(home)).add(homes.slotOf(home) >>> 6, some, codes[first], places[first]);
            }
        }
        Effort.spend((long) Integer.BYTES * count);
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
        for (Wanted wanted : bySlab) {
            if (wanted != null) {
                wanted.finish();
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
        for (Wanted wanted : bySlab) {
            if (wanted != null && care == Care.PLACES) {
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
