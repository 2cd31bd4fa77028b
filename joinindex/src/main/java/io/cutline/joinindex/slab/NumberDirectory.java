package io.cutline.joinindex.slab;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.util.ArrayUtil;

/**
 * Leads from a key to the numbers that spell it, in one epoch of each of an origin's shards. A key's first number is one cache miss
 * away. Any other is an <i>alias</i>. Any thread may look up, and one at a time changes epochs.
 */
public final class NumberDirectory {
    /** Every look-up waits for the lock, so it is held for only so many keys at a time. */
    private static final int LISTED_AT_ONCE = 2048;

    /** A group is a shard, and a position is a number. */
    private final AddressTable firsts;

    /** Null for a shard of which no epoch is followed. */
    private final AtomicReferenceArray<OfShard> shards;

    /** The ids that have, or have had, an alias. */
    private final BitSet aliased = new BitSet();

    /** One epoch, and its aliases, chained by the hash of their id. A link is a position plus one. */
    private static final class OfShard {
        final LearntNumbers numbers;
        final Object stay = new Object();

        /** The numbers below this can be found. */
        int placed;

        int[] heads = new int[1];
        int[] aliases = {};
        int[] links = {};
        int count;

        OfShard(LearntNumbers numbers) {
            this.numbers = numbers;
        }

        void addAlias(int number) {
            aliases = ArrayUtil.grow(aliases, count + 1);
            links = ArrayUtil.grow(links, count + 1);
            aliases[count++] = number;
            int first = count - 1;
            if (count > heads.length) {
                heads = new int[2 * heads.length];
                first = 0;
            }
            for (int i = first; i < count; i++) {
                int head = headOf(numbers.id(aliases[i]));
                links[i] = heads[head];
                heads[head] = i + 1;
            }
        }

        private int headOf(int id) {
            return (int) SeededHash.of(id) & (heads.length - 1);
        }

        void forEachAlias(int id, IntConsumer each) {
            for (int link = heads[headOf(id)]; link != 0; link = links[link - 1]) {
                if (numbers.id(aliases[link - 1]) == id) {
                    each.accept(aliases[link - 1]);
                }
            }
        }
    }

    public NumberDirectory(int originShards) {
        firsts = new AddressTable(originShards);
        shards = new AtomicReferenceArray<>(originShards);
    }

    /** By shard, the epoch that it follows, or null. */
    private List<LearntNumbers> epochs() {
        return IntStream.range(0, shards.length())
                .mapToObj(shards::get)
                .map(own -> own == null ? null : own.numbers)
                .toList();
    }

    /** A key's first number stays so for as long as its epoch is followed. An epoch is replaced only under this one's lock. */
    AddressTable firsts() {
        return firsts;
    }

    /** Stands for the time for which it has been following these numbers. Null unless it is. */
    Object stayOf(LearntNumbers numbers) {
        OfShard own = shards.get(numbers.name().shard());
        return own != null && own.numbers.equals(numbers) ? own.stay : null;
    }

    /** Whether it follows some epoch of every shard. */
    public boolean followsAll() {
        return epochs().stream().allMatch(Objects::nonNull);
    }

    /** Those of some numberings that it does not follow. */
    public List<LearntNumbers> notFollowed(List<LearntNumbers> all) {
        List<LearntNumbers> own = epochs();
        return all.stream()
                .filter(numbers -> !numbers.equals(own.get(numbers.name().shard())))
                .toList();
    }

    /** Has each of these take the place of any other epoch of its shard. Look-ups go on meanwhile. */
    public void follow(List<LearntNumbers> all, int keys, Runnable checkpoint) {
        firsts.expect(keys);
        for (LearntNumbers next : notFollowed(all)) {
            firsts.settle(checkpoint);
            firsts.requireRoom(next.count());
            if (shards.get(next.name().shard()) == null) {
                start(next);
            } else {
                replace(next, checkpoint);
            }
        }
        firsts.settle(checkpoint);
    }

    /** No look-up succeeds before this, so none waits for it. */
    private synchronized void start(LearntNumbers numbers) {
        OfShard own = new OfShard(numbers);
        shards.set(numbers.name().shard(), own);
        placeNew(own);
    }

    private void placeNew(OfShard own) {
        int count = own.numbers.count();
        firsts.requireRoom(count);
        // Taken once, and not for each key.
        synchronized (firsts) {
            for (; own.placed < count; own.placed++) {
                int id = own.numbers.id(own.placed);
                if (id != KeyIds.NONE
                        && !firsts.claim(id, firsts.address(own.numbers.name().shard(), own.placed))) {
                    own.addAlias(own.placed);
                    aliased.set(id);
                }
            }
        }
    }

    /** A key that was first in this shard stays so. Every other number begins as an alias. */
    private void replace(LearntNumbers next, Runnable checkpoint) {
        int shard = next.name().shard();
        OfShard old = shards.get(shard);
        OfShard fresh = new OfShard(next);
        int[] moves = new int[old.numbers.count()];
        Arrays.fill(moves, AddressTable.NONE);
        fresh.placed = next.count();
        IntArrayList ids = new IntArrayList();
        KeyOrder.paced(fresh.placed, checkpoint, number -> {
            int first = firsts.of(next.id(number));
            int was = first == AddressTable.NONE || firsts.groupOf(first) != shard
                    ? moves.length
                    : firsts.positionOf(first);
            if (was < moves.length && moves[was] == AddressTable.NONE) {
                moves[was] = number;
            } else if (next.id(number) != KeyIds.NONE) {
                fresh.addAlias(number);
                ids.add(next.id(number));
            }
        });
        inTurns(ids.size(), alias -> aliased.set(ids.get(alias)));
        synchronized (this) {
            firsts.move(shard, moves, old.placed, old.numbers::id);
            shards.set(shard, fresh);
        }
        // So that they need not be aliases in the next epoch too.
        inTurns(ids.size(), alias -> firsts.claim(ids.get(alias), firsts.address(shard, fresh.aliases[alias])));
    }

    private void inTurns(int count, IntConsumer step) {
        for (int from = 0; from < count; from += LISTED_AT_ONCE) {
            synchronized (this) {
                IntStream.range(from, Math.min(count, from + LISTED_AT_ONCE)).forEach(step);
            }
        }
    }

    /**
     * As {@link io.cutline.shard.join.JoinIndices#locate}.
     *
     * @param lookUp gives the keys' ids. It is called after the extents are taken, since a key may get its id with its first number
     */
    public Optional<List<NumberSet>> locate(Supplier<int[]> lookUp) {
        for (List<LearntNumbers> epochs = epochs(); epochs.stream().allMatch(Objects::nonNull); epochs = epochs()) {
            List<Extent> extents =
                    epochs.stream().map(numbers -> numbers.known().extent()).toList();
            Optional<List<LongStream.Builder>> found = listAll(lookUp.get(), epochs);
            if (found.isPresent()) {
                return Optional.of(IntStream.range(0, extents.size())
                        .mapToObj(shard ->
                                setOf(extents.get(shard), found.get().get(shard).build()))
                        .toList());
            }
        }
        return Optional.empty();
    }

    /** By shard, each number of these keys above the key's first row. Empty if other epochs have come to be followed. */
    private Optional<List<LongStream.Builder>> listAll(int[] ids, List<LearntNumbers> epochs) {
        List<LongStream.Builder> found =
                Stream.generate(LongStream::builder).limit(epochs.size()).toList();
        IntHashSet seen = new IntHashSet(ids.length);
        int[] rows = IntStream.range(0, ids.length)
                .filter(row -> ids[row] != KeyIds.NONE && seen.add(ids[row]))
                .toArray();
        for (int from = 0; from <= rows.length; from += LISTED_AT_ONCE) {
            CpuScheduler.checkpoint();
            int[] some = Arrays.copyOfRange(rows, from, Math.min(rows.length, from + LISTED_AT_ONCE));
            if (!list(Arrays.stream(some).map(row -> ids[row]).toArray(), some, epochs, found)) {
                return Optional.empty();
            }
        }
        return Optional.of(found);
    }

    private synchronized boolean list(
            int[] ids, int[] rows, List<LearntNumbers> epochs, List<LongStream.Builder> byShard) {
        for (int shard = 0; shard < epochs.size(); shard++) {
            OfShard own = shards.get(shard);
            if (!own.numbers.equals(epochs.get(shard))) {
                return false;
            }
            if (own.placed < own.numbers.count()) {
                placeNew(own);
            }
        }
        int[] found = new int[ids.length];
        firsts.read(ids, ids.length, found);
        for (int i = 0; i < ids.length; i++) {
            int row = rows[i];
            int first = found[i];
            if (first != AddressTable.NONE) {
                byShard.get(firsts.groupOf(first)).add((long) firsts.positionOf(first) << Integer.SIZE | row);
            }
            for (int shard = 0, end = aliased.get(ids[i]) ? epochs.size() : 0; shard < end; shard++) {
                int own = shard;
                shards.get(shard).forEachAlias(ids[i], number -> {
                    if (firsts.address(own, number) != first) {
                        byShard.get(own).add((long) number << Integer.SIZE | row);
                    }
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
        return firsts.bytes()
                + aliased.size() / Byte.SIZE
                + IntStream.range(0, shards.length())
                        .mapToObj(shards::get)
                        .filter(Objects::nonNull)
                        .mapToLong(own -> 4L * own.heads.length + 8L * own.aliases.length)
                        .sum();
    }
}
