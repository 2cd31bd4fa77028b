package io.cutline.joinindex.slab;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.numbering.NumberSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/** What a scan wants of each slab: its members, at the homes of their keys. */
public final class Sought {
    /** Sets of fewer bytes are opened on one thread. */
    private static final int BYTES_FOR_HELPERS = 32 << 10;

    private static final int BYTES_PER_DETOUR = 20;

    private final Homes homes;
    private final Wanted[] bySlab;

    /** In the order of their places. */
    private final List<Detours> detours;

    /** Members whose rows are found by way of their ids: aliases, numbers of an epoch that the slab is not in, and plain keys. */
    private static final class Detours {
        private int[] ids = {};
        private int[] codes = {};
        private int[] places = {};
        private int[] homes;
        private int count;

        void add(int id, int code, int place) {
            if (count == ids.length) {
                ids = Arrays.copyOf(ids, 2 * count + 8);
                codes = Arrays.copyOf(codes, ids.length);
                places = Arrays.copyOf(places, ids.length);
            }
            ids[count] = id;
            codes[count] = code;
            places[count++] = place;
        }

        void findHomes(Homes all) {
            homes = new int[count];
            for (int i = 0; i < count; i++) {
                homes[i] = all.of(ids[i]);
            }
        }
    }

    private Sought(Homes homes, int lists) {
        this.homes = homes;
        bySlab = new Wanted[homes.slabs()];
        detours = Stream.generate(Detours::new).limit(lists).toList();
    }

    /** For a list of distinct ids, and any {@link KeyIds#NONE}. A member's place is its position. */
    public static Sought ofIds(Homes homes, int[] ids) {
        Sought sought = new Sought(homes, 1);
        Detours all = sought.detours.getFirst();
        all.ids = ids;
        all.codes = ids;
        all.places = new int[ids.length];
        Arrays.setAll(all.places, place -> place);
        all.count = ids.length;
        all.findHomes(homes);
        sought.addDetours();
        return sought;
    }

    /**
     * For the places of a join from one up to another. A member's code is its tag by code.
     *
     * @param learnt for each set, and knows all its extent
     */
    public static Sought of(Homes homes, IndexJoin join, List<LearntNumbers> learnt, int from, int to) {
        return open(homes, join, learnt, from, to).addDetours();
    }

    /** About what {@link #of} would take of the heap. */
    public static long bytesOf(Homes homes, IndexJoin join, List<LearntNumbers> learnt, int from, int to) {
        long bytes = 0;
        for (int i = 0, place = 0;
                i < learnt.size();
                place += join.sets().get(i++).size()) {
            NumberSet set = join.sets().get(i);
            long members = Math.max(0, Math.min(place + set.size(), to) - Math.max(place, from));
            Slots slots = homes.slots(set.extent().name().shard());
            boolean direct = slots.numbers == null || learnt.get(i).equals(slots.numbers);
            bytes += direct ? (long) Wanted.BYTES_PER_ENTRY * entriesOf(set, members) : 0;
            bytes += (long) ((BYTES_PER_DETOUR + Wanted.BYTES_PER_ENTRY) * members * (direct ? slots.aliasShare() : 1));
        }
        return bytes;
    }

    /** About one for each run or lone number, one for each block within a run, and one for each alias. */
    private static int entriesOf(NumberSet set, long mostMembers) {
        long members = Math.min(set.size(), mostMembers);
        return (int) (Math.min(members, set.sizeInBytes() * 5 / 8) + members / 40);
    }

    /** For all the places of a join, whose keys are given homes if they have none. */
    public static Sought withHomes(Homes homes, IndexJoin join, List<LearntNumbers> learnt) {
        Sought sought = open(homes, join, learnt, 0, join.size());
        for (Detours some : sought.detours) {
            for (int i = 0; i < some.count; i++) {
                some.homes[i] = some.ids[i] == KeyIds.NONE ? Homes.NONE : homes.assign(some.ids[i]);
            }
        }
        return sought.addDetours();
    }

    private static Sought open(Homes homes, IndexJoin join, List<LearntNumbers> learnt, int from, int to) {
        List<NumberSet> sets = join.sets();
        Sought sought = new Sought(homes, sets.size());
        List<Runnable> openers = new ArrayList<>();
        long bytes = 0;
        for (int i = 0, place = 0; i < sets.size(); place += sets.get(i++).size()) {
            NumberSet set = sets.get(i);
            if (Math.max(place, from) < Math.min(place + set.size(), to)) {
                openers.add(sought
                .new Opener(set, learnt.get(i), sought.detours.get(i), join.codeBases()[i], place, from, to));
                bytes += set.sizeInBytes();
            }
        }
        if (bytes < BYTES_FOR_HELPERS) {
            openers.forEach(Runnable::run);
        } else {
            CpuScheduler.forEach(openers.size(), i -> openers.get(i).run());
        }
        return sought;
    }

    /** Reads one set. */
    private final class Opener implements Runnable, NumberSet.Sink {
        private final NumberSet set;
        private final LearntNumbers numbers;
        private final Detours own;
        private final int codeBase;
        private final int from;
        private final int to;
        private int place;

        // Null, and unused, unless the slab's slots are the set's numbers.
        private Wanted direct;
        private long[] aliases;
        private int firstBlock;

        Opener(NumberSet set, LearntNumbers numbers, Detours own, int codeBase, int place, int from, int to) {
            this.set = set;
            this.numbers = numbers;
            this.own = own;
            this.codeBase = codeBase;
            this.place = place;
            this.from = from;
            this.to = to;
        }

        @Override
        public void run() {
            int shard = numbers.name().shard();
            homes.place(numbers);
            Slots slots = homes.slots(shard);
            if (numbers.equals(slots.numbers) && slots.placed() >= set.extent().count()) {
                direct = new Wanted(slots, entriesOf(set, (long) to - from));
                aliases = slots.aliasBits();
                firstBlock = slots.base() / Long.SIZE;
            }
            set.forEach(this);
            if (direct != null) {
                listAliases();
                direct.sorted = direct.count;
                bySlab[shard] = direct;
            }
            for (int i = 0; i < own.count; i++) {
                own.ids[i] = numbers.id(own.ids[i]);
            }
            own.findHomes(homes);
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
            if (direct == null) {
                addEach(block, some, some, codeBase + code, first);
            } else if (some != 0) {
                direct.add(firstBlock + block, some, codeBase + code, first);
            }
        }

        private void listAliases() {
            for (int first = 0; first < direct.count; first += Long.SIZE) {
                // Without a branch, so that the cache misses overlap.
                long withAliases = 0;
                for (int entry = first; entry < Math.min(direct.count, first + Long.SIZE); entry++) {
                    long chosen = aliasesOf(entry);
                    withAliases |= (chosen | -chosen) >>> 63 << entry;
                }
                for (; withAliases != 0; withAliases &= withAliases - 1) {
                    int entry = first + Long.numberOfTrailingZeros(withAliases);
                    int block = direct.blocks[entry] - firstBlock;
                    addEach(
                            block,
                            direct.slots[entry],
                            aliasesOf(entry),
                            direct.codes[entry],
                            direct.firstPlaces[entry]);
                }
            }
        }

        private long aliasesOf(int entry) {
            return direct.slots[entry] & aliases[direct.blocks[entry] - firstBlock];
        }

        /** Until all are listed, they have their numbers in place of ids. */
        private void addEach(int block, long all, long chosen, int code, int firstPlace) {
            for (long left = chosen; left != 0; left &= left - 1) {
                int bit = Long.numberOfTrailingZeros(left);
                own.add(block << 6 | bit, code, firstPlace + Long.bitCount(all & ~(-1L << bit)));
            }
        }
    }

    /** So many of the lowest bits that are set. */
    private static long lowest(long bits, int count) {
        return count <= 0 ? 0 : count >= Long.SIZE ? bits : Long.expand(~(-1L << count), bits);
    }

    private Sought addDetours() {
        for (Detours some : detours) {
            for (int i = 0; i < some.count; i++) {
                // An alias in a set that was opened later may have become its home meanwhile.
                int home = some.homes[i] != Homes.NONE ? some.homes[i] : homes.of(some.ids[i]);
                some.homes[i] = home;
                if (home != Homes.NONE) {
                    int slab = homes.slabOf(home);
                    if (bySlab[slab] == null) {
                        bySlab[slab] = new Wanted(homes.slots(slab), 3 * some.count / (2 * bySlab.length) + 2);
                    }
                    bySlab[slab].add(homes.slotOf(home) >>> 6, 1L << home, some.codes[i], some.places[i]);
                }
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

    /** As {@link Morsels#repeats}, among the places from this one on. */
    public Morsels.Repeats repeats(int fromPlace) {
        LongStream.Builder pairs = LongStream.builder();
        for (Wanted wanted : bySlab) {
            if (wanted != null) {
                wanted.visitRepeats(
                        fromPlace,
                        (handle, first) ->
                                pairs.add((long) wanted.place(handle) << Integer.SIZE | wanted.place(first)));
            }
        }
        LongIntHashMap homeless = new LongIntHashMap();
        for (Detours some : detours) {
            for (int i = 0; i < some.count; i++) {
                if (some.homes[i] == Homes.NONE
                        && some.ids[i] != KeyIds.NONE
                        && some.places[i] >= fromPlace
                        && !homeless.putIfAbsent(some.ids[i], some.places[i])) {
                    pairs.add((long) some.places[i] << Integer.SIZE | homeless.get(some.ids[i]));
                }
            }
        }
        long[] sorted = pairs.build().sorted().toArray();
        return new Morsels.Repeats(Halves.high(sorted), Halves.low(sorted));
    }
}
