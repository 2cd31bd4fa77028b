package io.cutline.joinindex.slab;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Type;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.shard.column.CodeDictionary;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.KnownNumbers;
import io.cutline.shard.numbering.NumberingName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Slabs by classes, beside a plain list of their rows. One thread may write rows, one change the origin, one do the upkeep, and any
 * check joins.
 */
final class ModelledSlabs implements AutoCloseable {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int MOST_TAGS = 3;

    /** Its sequence number is its position among the writes, of which a delete is a row without a key. */
    private static final class Row {
        final int key;

        /** Its time and its amount. Either may be null. */
        final Long[] values;

        long endedAt = NEVER;

        Row(int key, Long... values) {
            this.key = key;
            this.values = values;
        }

        void addTo(LooseRows rows, long seqNo) {
            int row = rows.add(key, RowName.of(0, seqNo));
            for (int column = 0; column < values.length; column++) {
                if (values[column] != null) {
                    rows.set(row, column, values[column]);
                }
            }
        }
    }

    private final MemoryPool memory = MemoryPool.withLimits(
            Map.of(MemoryUse.COLUMNS, 1L << 28, MemoryUse.OFF_HEAP_COLUMNS, 0L, MemoryUse.PROJECTIONS, 1L << 28));
    final ChildPool pool = memory.child(MemoryUse.PROJECTIONS);
    final ColumnCache cache = new ColumnCache(memory);
    private final Stored time = column("time");
    private final Stored amount = column("value");
    private final List<Stored> columns = List.of(time, amount);
    final Aids aids = new Aids(
            Set.of(time),
            Set.of(Optional.of(amount), Optional.empty()),
            Set.of(
                    new Aids.Summed(Optional.of(time), Set.of(amount)),
                    new Aids.Summed(Optional.empty(), Set.of(amount))),
            Optional.of(time),
            Set.of());
    private final int timeBits;
    private final int nullsPerThousand;
    private final List<Row> rows = new ArrayList<>();
    private final int keys;
    private final int classCount;

    /** The amounts of the rows that are written from now on are multiples of this. */
    volatile long amountUnit = 1;

    /** How often running sums have spared some of a slab from being read. */
    final AtomicInteger sectionsUsed = new AtomicInteger();

    /** How many keys were known to have a row by their bounds alone. */
    final AtomicInteger keysDecided = new AtomicInteger();

    private final NumberDirectory directory = new NumberDirectory(2);

    /** By shard of the origin. */
    private final AtomicReferenceArray<LearntNumbers> numberings = new AtomicReferenceArray<>(2);

    volatile PlainClasses origin;
    Slabs slabs;
    private volatile long followed;
    private volatile long floor;

    /** The end of the last round. */
    private volatile List<Sight> rounds = List.of();

    ModelledSlabs(RandomGenerator random, int keys, int classCount, int orderedSlabs, int loadedRows) {
        this.keys = keys;
        this.classCount = classCount;
        timeBits = List.of(2, 12, 62).get(random.nextInt(3));
        nullsPerThousand = List.of(0, 5, 200).get(random.nextInt(3));
        origin = new PlainClasses(
                IntStream.range(0, keys).mapToObj(_ -> anyMembers(random)).toArray(int[][]::new), classCount);
        // The origin changes while its keys are being laid out.
        Homes homes = Homes.inOrder(order(), orderedSlabs, 2, true, () -> changeOrigin(random));
        slabs = new Slabs(homes, pool, cache);
        LooseRows loaded = new LooseRows(columns);
        for (int row = 0; row < loadedRows; row++) {
            rows.add(anyRow(random));
            rows.getLast().addTo(loaded, row);
        }
        IntStream.range(0, numberings.length()).forEach(shard -> renumber(shard, random));
        followed = loadedRows - 1L;
        floor = followed;
        try (Loader loader = slabs.loader()) {
            loader.add(loaded, () -> {});
            IntStream.range(0, slabs.count()).forEach(slab -> slabs.load(slab, rewrite(() -> {}), loader));
        }
    }

    KeyOrder order() {
        return new KeyOrder(List.of(), Optional.of(origin));
    }

    private Rewrite rewrite(Runnable checkpoint) {
        return new Rewrite(columns, new Sight(new long[] {floor}, 0), true, aids, checkpoint);
    }

    /** A few are far busier than the rest. */
    private int anyKey(RandomGenerator random) {
        return random.nextInt(1 + random.nextInt(1 + random.nextInt(keys)));
    }

    private Stored column(String name) {
        return Stored.of(cache.field(new UUID(1, 1), new Column(name, Type.BIGINT)));
    }

    /** Half are so close that only their lowest bits differ. */
    private long anyTime(RandomGenerator random) {
        return random.nextBoolean() ? random.nextLong(4) : random.nextLong(-1L << timeBits, 1L << timeBits);
    }

    private Row anyRow(RandomGenerator random) {
        return new Row(
                anyKey(random),
                random.nextInt(1000) < nullsPerThousand ? null : anyTime(random),
                random.nextInt(1000) < nullsPerThousand ? null : amountUnit * random.nextLong(-300, 1000));
    }

    private int[] anyMembers(RandomGenerator random) {
        int lot = random.nextInt(20);
        return random.ints(lot < 3 ? 0 : lot < 16 ? 1 : lot < 19 ? 2 : random.nextInt(3, 7), 0, classCount)
                .toArray();
    }

    void changeOrigin(RandomGenerator random) {
        int id = random.nextBoolean() ? anyKey(random) : random.nextInt(keys);
        int[] members = origin.classesOf(id).clone();
        if (members.length > 0 && random.nextInt(3) > 0) {
            members[random.nextInt(members.length)] = random.nextInt(classCount);
        } else {
            members = anyMembers(random);
        }
        origin.set(id, members);
    }

    /** Gives the origin classes by other columns, or the same ones as a new follower would. */
    void replaceOrigin(RandomGenerator random) {
        int[][] members = origin.asOf(origin.position());
        if (random.nextBoolean()) {
            Arrays.setAll(members, _ -> anyMembers(random));
        }
        origin = new PlainClasses(members, classCount);
    }

    /** Adds a row, ends one, or does both. */
    void write(RandomGenerator random) {
        long seqNo = followed + 1;
        int old = random.nextBoolean() ? random.nextInt((int) seqNo) : (int) Math.max(0, followed - random.nextInt(50));
        Row added = random.nextInt(3) == 0 ? new Row(KeyIds.NONE) : anyRow(random);
        Row ended;
        synchronized (rows) {
            rows.add(added);
            ended = rows.get(old).key != KeyIds.NONE && rows.get(old).endedAt == NEVER ? rows.get(old) : null;
            if (ended != null) {
                ended.endedAt = seqNo;
            }
        }
        if (added.key != KeyIds.NONE) {
            LooseRows one = new LooseRows(columns);
            added.addTo(one, seqNo);
            slabs.add(one);
        }
        if (ended != null) {
            slabs.end(ended.key, RowName.of(0, old), seqNo);
        }
        followed = seqNo;
        if (random.nextInt(30) == 0) {
            rounds = List.of(new Sight(new long[] {seqNo}, slabs.endRound()));
        }
    }

    void follow(Runnable checkpoint) {
        slabs.homes().follow(order(), checkpoint);
    }

    /** @param keptWrites how many of the last writes readers may still be below */
    void merge(int slab, int keptWrites, Runnable checkpoint) {
        floor = Math.max(floor, followed - keptWrites);
        slabs.merge(slab, rewrite(checkpoint));
    }

    void aid(Runnable checkpoint) {
        IntStream.range(0, slabs.count()).forEach(slab -> slabs.tryAdd(aids, slab, checkpoint));
    }

    /** Merges the slabs that are due, and counts them. */
    int tidy() {
        follow(() -> {});
        floor = followed;
        int[] due = IntStream.range(0, slabs.count())
                .filter(slab -> slabs.isDue(slab, rewrite(() -> {})))
                .toArray();
        Arrays.stream(due).forEach(slab -> merge(slab, 0, () -> {}));
        return due.length;
    }

    /** Saves the slabs and reads them back, as a node does that then learns the classes again. Nothing else may run. */
    void restart(Path folder) throws IOException {
        floor = followed;
        rounds = List.of();
        Sight now = new Sight(new long[] {followed}, 0);
        List<SlabImage> read = new ArrayList<>();
        try (Blobs blobs = new Blobs(folder, () -> {})) {
            for (SlabImage image : slabs.images()) {
                try (image) {
                    SavedSlab files = image.writeRest(image.writeRun(blobs), now, blobs, pool);
                    read.add(SlabImage.read(files, columns, blobs, pool));
                }
            }
        }
        slabs.close();
        var ids = new KeyIds(Type.BIGINT, null, new CodeDictionary(List.of(), _ -> true));
        slabs = Slabs.of(read, slabs.homes().orderedSlabs(), ids, pool, cache);
        IntStream.range(0, slabs.count()).forEach(slab -> slabs.endAllBut(slab, this::endedAmong, now));
    }

    private long endedAmong(long[] names, int count) {
        long ended = 0;
        for (int i = 0; i < count; i++) {
            ended |= rows.get((int) RowName.seqNo(names[i])).endedAt == NEVER ? 0 : 1L << i;
        }
        return ended;
    }

    /**
     * Joins some classes at some cut of each side, and compares the pairs with those of plain loops. False if it is declined.
     *
     * @param meanwhile is run once the slabs are held, and before they are read
     */
    boolean check(RandomGenerator random, Runnable meanwhile) {
        // A follower keeps the classes that it has replaced for as long as keys are listed by them.
        PlainClasses classes =
                slabs.homes().listing().map(own -> (PlainClasses) own.classes).orElse(origin);
        long cut = Math.max(0, classes.position() - random.nextInt(1 + random.nextInt(100)));
        long seqNo = Math.max(floor, followed - random.nextInt(60));
        Sight sight = Sight.after(new long[] {seqNo}, rounds);
        int[] tagOfClass = random.ints(classCount, PlainClasses.NO_TAG, random.nextInt(1, MOST_TAGS + 1))
                .toArray();
        int[][] members = classes.asOf(cut);
        checkVerdicts(sight, seqNo, random);
        if (random.nextInt(4) == 0) {
            checkMembers(sight, seqNo, random);
        }
        int way = random.nextInt(4);
        Optional<Slabs.Held> held = slabs.hold(homes -> way == 0
                ? Optional.of(byKeys(homes, members, tagOfClass))
                : Optional.of(new Sought(homes, way == 1 ? Sought.Care.KEYS : Sought.Care.NONE, false, _ -> {}))
                        .filter(sought -> sought.addClasses(classes.choose(tagOfClass, cut))));
        try (Slabs.Held found = held.orElse(null)) {
            if (found == null || floor > seqNo) {
                return false;
            }
            meanwhile.run();
            assertThat(pairs(found, sight)).isEqualTo(plainPairs(members, tagOfClass, seqNo));
            checkTotals(found, sight, plainPairs(members, tagOfClass, seqNo), random);
            if (random.nextInt(4) == 0) {
                checkZones(found, sight, random);
            }
            if (way == 1) {
                checkCeilings(found, sight, plainPairs(members, tagOfClass, seqNo), random);
                found.sought().firstsFrom(0);
                assertThat(pairs(found, sight).stream().map(List::getFirst))
                        .as("each row once")
                        .containsExactlyElementsOf(plainPairs(members, tagOfClass, seqNo).stream()
                                .map(List::getFirst)
                                .distinct()
                                .toList());
            }
            return true;
        }
    }

    /** A key is decided only if plain loops agree. */
    private void checkVerdicts(Sight sight, long seqNo, RandomGenerator random) {
        var range = anyRange(random);
        int[] ids = IntStream.range(0, keys).toArray();
        long[] matched = new long[Math.ceilDiv(keys, Long.SIZE)];
        int undecided = slabs.verdicts(range, sight)
                .map(verdicts -> verdicts.decide(ids, keys, matched, new int[keys]))
                .orElse(keys);
        BitSet expected = keysWithin(range, seqNo);
        Arrays.stream(ids, 0, undecided).forEach(expected::clear);
        if (floor <= seqNo) {
            assertThat(BitSet.valueOf(matched))
                    .as("the keys with a row within %s", range)
                    .isEqualTo(expected);
            keysDecided.addAndGet(expected.cardinality());
        }
    }

    private SectionTotals.Range anyRange(RandomGenerator random) {
        return new SectionTotals.Range(time, anyTime(random), random.nextInt(4) > 0 ? Long.MAX_VALUE : anyTime(random));
    }

    private static boolean isWithin(Long at, SectionTotals.Range range) {
        return at != null && at >= range.low() && at <= range.high();
    }

    private BitSet keysWithin(SectionTotals.Range range, long seqNo) {
        BitSet found = new BitSet();
        synchronized (rows) {
            for (Row row : rows.subList(0, (int) seqNo + 1)) {
                if (row.key != KeyIds.NONE && row.endedAt > seqNo && isWithin(row.values[0], range)) {
                    found.set(row.key);
                }
            }
        }
        return found;
    }

    /** Begins a new epoch of one of the origin's shards. It is part of the upkeep. */
    void renumber(RandomGenerator random) {
        renumber(random.nextInt(numberings.length()), random);
    }

    private void renumber(int shard, RandomGenerator random) {
        var name = new NumberingName(new UUID(1, 1), shard, "key", random.nextLong(), 0, 0);
        numberings.set(
                shard,
                new LearntNumbers(
                        new KnownNumbers(name),
                        random.ints(random.nextInt(64, 200), KeyIds.NONE, keys).toArray()));
        directory.follow(List.of(numberings.get(shard)), keys, () -> {});
    }

    /** Some numbers are found to have a row within a range just if plain loops find one for their keys. */
    private void checkMembers(Sight sight, long seqNo, RandomGenerator random) {
        var range = anyRange(random);
        LearntNumbers numbers = numberings.get(random.nextInt(numberings.length()));
        BitSet chosen = BitSet.valueOf(random.longs(4).toArray()).get(0, numbers.count());
        long[] words = chosen.toLongArray();
        MemberHomes[] members = {null};
        Optional<Slabs.Held> held = slabs.hold(homes -> {
            members[0] = new MemberHomes(homes, slabs.verdicts(range, sight).orElse(null), directory, _ -> {});
            IntStream.range(0, words.length).forEach(block -> members[0].add(numbers, block, words[block]));
            Sought sought = new Sought(homes, Sought.Care.NONE, false, _ -> {});
            members[0].seek(sought);
            return Optional.of(sought.finish());
        });
        try (Slabs.Held found = held.orElse(null)) {
            if (found == null || floor > seqNo) {
                return;
            }
            Probe probe = new Probe(sight, 512);
            for (int slab = 0; slab < found.views().length; slab++) {
                SlabView view = found.views()[slab];
                if (view != null) {
                    Wanted wanted = found.sought().of(slab).fresh();
                    probe.tail(view, wanted, keepingFirsts(view.tailRows(), wanted, range));
                    probe.run(
                            view,
                            wanted,
                            List.of(),
                            Probe.Detail.MEMBERS,
                            keepingFirsts(view.runRows(), wanted, range));
                    members[0].noteMatched(slab, wanted);
                }
            }
        }
        BitSet matched = new BitSet();
        members[0].forEachMatched(
                (first, bits) -> BitSet.valueOf(new long[] {bits}).stream().forEach(bit -> matched.set(first + bit)));
        BitSet withRows = keysWithin(range, seqNo);
        int[] ids = chosen.stream().map(numbers::id).toArray();
        assertThat(matched.stream().toArray())
                .as("the members with a row within %s", range)
                .isEqualTo(IntStream.range(0, ids.length)
                        .filter(place -> ids[place] != KeyIds.NONE && withRows.get(ids[place]))
                        .toArray());
    }

    private Probe.Matches keepingFirsts(Rows source, Wanted wanted, SectionTotals.Range range) {
        return (found, handles, count) -> {
            for (int i = 0; i < count; i++) {
                if (isWithin(valueOf(List.of((int) RowName.seqNo(source.name(found[i]))), 0), range)) {
                    wanted.keepFirsts(new int[] {found[i]}, new int[] {handles[i]}, 1);
                }
            }
            return true;
        };
    }

    /** To pass over the zones of a tail that lie outside a range loses no row within it, and no NULL. */
    private void checkZones(Slabs.Held held, Sight sight, RandomGenerator random) {
        var range = anyRange(random);
        Predicate<List<Integer>> matters = pair -> valueOf(pair, 0) == null || isWithin(valueOf(pair, 0), range);
        Probe probe = new Probe(sight, 512);
        for (int slab = 0; slab < held.views().length; slab++) {
            SlabView view = held.views()[slab];
            if (view != null) {
                Wanted wanted = held.sought().of(slab);
                List<List<Integer>> all = new ArrayList<>();
                List<List<Integer>> some = new ArrayList<>();
                probe.tail(view, wanted, into(all, view.tailRows(), wanted));
                probe.tail(
                        view,
                        wanted,
                        view.zonesWithin(time, range::low, range::high),
                        into(some, view.tailRows(), wanted));
                assertThat(new HashSet<>(some))
                        .containsAll(all.stream().filter(matters).toList());
            }
        }
    }

    private Long valueOf(List<Integer> pair, int column) {
        synchronized (rows) {
            return rows.get(pair.getFirst()).values[column];
        }
    }

    /** By tag: the rows within some range of times, their amounts that are not NULL, and the sum of those. */
    private void checkTotals(Slabs.Held held, Sight sight, List<List<Integer>> pairs, RandomGenerator random) {
        long low = random.nextInt(3) == 0 ? Long.MIN_VALUE : anyTime(random);
        long high = random.nextBoolean() ? Long.MAX_VALUE : anyTime(random);
        var range = Optional.of(new SectionTotals.Range(time, low, high)).filter(_ -> random.nextInt(5) > 0);
        Predicate<Long> passes = at -> range.isEmpty() || (at != null && at >= low && at <= high);
        Map<Integer, List<Long>> expected = new TreeMap<>();
        for (List<Integer> pair : pairs) {
            if (passes.test(valueOf(pair, 0))) {
                Long value = valueOf(pair, 1);
                expected.merge(
                        pair.getLast(),
                        List.of(1L, value == null ? 0L : 1L, value == null ? 0 : value),
                        (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1), a.get(2) + b.get(2)));
            }
        }

        Tally added = new Tally(List.of(amount), _ -> {});
        Tally taken = new Tally(List.of(amount), _ -> {});
        List.of(added, taken).forEach(tally -> tally.makeRoom(MOST_TAGS + 1));
        var sections = new SectionTotals(sight, List.of(amount), true, added, taken);
        Probe probe = new Probe(sight, 512);
        for (int slab = 0; slab < held.views().length; slab++) {
            SlabView view = held.views()[slab];
            Wanted wanted = held.sought().of(slab);
            if (wanted != null) {
                wanted = wanted.fresh();
                wanted.sort(random.nextBoolean());
                var left = sections.total(view, wanted, range, MOST_TAGS + 1)
                        .orElse(new SectionTotals.Remainder(wanted, wanted.none()));
                sectionsUsed.addAndGet(left.rest().rowsIn(view) < wanted.rowsIn(view) ? 1 : 0);
                probe.tail(view, wanted, into(added, view.tailRows(), wanted, passes));
                probe.run(
                        view,
                        left.rest(),
                        List.of(),
                        Probe.Detail.CODES,
                        into(added, view.runRows(), left.rest(), passes));
                probe.run(
                        view,
                        left.surplus(),
                        List.of(),
                        Probe.Detail.CODES,
                        into(taken, view.runRows(), left.surplus(), passes));
            }
        }
        added.subtract(taken);
        Map<Integer, List<Long>> found = new TreeMap<>();
        added.drain(
                group -> found.put(group - 1, List.of(added.rows(group), added.count(group, 0), added.sum(group, 0))));
        assertThat(found).as("the totals within %s", range).isEqualTo(expected);
    }

    private Probe.Matches into(Tally tally, Rows source, Wanted wanted, Predicate<Long> passes) {
        return (found, handles, count) -> {
            long[] times = new long[count];
            source.codes(time).read(found, count, times, 0);
            for (int i = 0; i < count; i++) {
                if (passes.test(source.codes(time).isNull(found[i]) ? null : times[i])) {
                    tally.addRows(source, new int[] {found[i]}, new int[] {wanted.codes[handles[i] >>> 6] + 1}, 1);
                }
            }
            return true;
        };
    }

    /** No filter could give a key more than its positive amounts, or leave it only NULLs unless it has one. */
    private void checkCeilings(Slabs.Held held, Sight sight, List<List<Integer>> pairs, RandomGenerator random) {
        boolean counts = random.nextBoolean();
        Map<Integer, Double> most = new TreeMap<>();
        for (List<Integer> pair : pairs) {
            Long value = counts ? Long.valueOf(1) : valueOf(pair, 1);
            most.merge(pair.get(1), value == null ? Double.POSITIVE_INFINITY : Math.max(0, value), Double::sum);
        }
        List<Double> sums = most.values().stream().filter(Double::isFinite).toList();
        double above = sums.isEmpty() ? 0 : Math.max(0, sums.get(random.nextInt(sums.size())) - random.nextInt(2));
        Predicate<List<Integer>> matters = pair -> most.get(pair.get(1)) > above;

        var found = pairs(held, sight, (view, wanted) -> {
            Wanted sorted = wanted.fresh();
            sorted.sort(true);
            return sorted.above(above, counts ? Optional.empty() : Optional.of(amount), view);
        });
        assertThat(found.stream().filter(matters).toList())
                .isEqualTo(pairs.stream().filter(matters).toList());
    }

    private static Sought byKeys(Homes homes, int[][] members, int[] tagOfClass) {
        Sought sought = new Sought(homes, Sought.Care.NONE, false, _ -> {});
        for (int id = 0; id < members.length; id++) {
            for (int tag : PlainClasses.tagsOf(members[id], tagOfClass)) {
                sought.addMember(id, tag, 0);
            }
        }
        return sought.finish();
    }

    private static List<List<Integer>> pairs(Slabs.Held held, Sight sight) {
        return pairs(held, sight, (_, wanted) -> wanted);
    }

    /** Each is a row's sequence number, its key and a tag. Sorted. */
    private static List<List<Integer>> pairs(
            Slabs.Held held, Sight sight, BiFunction<SlabView, Wanted, Wanted> narrowed) {
        List<List<Integer>> pairs = new ArrayList<>();
        Probe probe = new Probe(sight, 512);
        for (int slab = 0; slab < held.views().length; slab++) {
            SlabView view = held.views()[slab];
            if (view != null) {
                Wanted wanted = narrowed.apply(view, held.sought().of(slab));
                probe.tail(view, wanted, into(pairs, view.tailRows(), wanted));
                probe.run(view, wanted, List.of(), Probe.Detail.MEMBERS, into(pairs, view.runRows(), wanted));
            }
        }
        pairs.sort((one, other) -> one.getFirst().equals(other.getFirst())
                ? one.getLast() - other.getLast()
                : one.getFirst() - other.getFirst());
        return pairs;
    }

    private static Probe.Matches into(List<List<Integer>> pairs, Rows source, Wanted wanted) {
        return (found, handles, count) -> {
            int[] ids = new int[count];
            int[] tags = new int[count];
            wanted.readIds(handles, count, ids);
            wanted.readTags(handles, count, false, tags);
            for (int i = 0; i < count; i++) {
                pairs.add(List.of((int) RowName.seqNo(source.name(found[i])), ids[i], tags[i]));
            }
            return true;
        };
    }

    private List<List<Integer>> plainPairs(int[][] members, int[] tagOfClass, long seqNo) {
        List<List<Integer>> pairs = new ArrayList<>();
        int[][] tags = Arrays.stream(members)
                .map(classes -> PlainClasses.tagsOf(classes, tagOfClass))
                .toArray(int[][]::new);
        synchronized (rows) {
            for (int at = 0; at <= seqNo; at++) {
                Row row = rows.get(at);
                for (int tag : row.key == KeyIds.NONE || row.endedAt <= seqNo ? new int[0] : tags[row.key]) {
                    pairs.add(List.of(at, row.key, tag));
                }
            }
        }
        return pairs;
    }

    /** How many entries a join with every member has. */
    int entriesOfAll() {
        Sought sought = new Sought(slabs.homes(), Sought.Care.NONE, false, _ -> {});
        assertThat(sought.addClasses(origin.choose(new int[classCount], origin.position())))
                .isTrue();
        return IntStream.range(0, slabs.count())
                .map(slab -> sought.of(slab) == null ? 0 : sought.of(slab).count)
                .sum();
    }

    @Override
    public void close() {
        slabs.close();
        assertThat(pool.usedBytes()).as("native memory left after closing").isZero();
    }
}
