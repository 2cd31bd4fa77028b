package io.cutline.shard.numbering;

import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.scan.PartScan;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.ArrayUtil;

/** Makes the sets of one {@link Selection}, a shard at a time and in the same arrays. For one thread. */
final class Selector implements AutoCloseable {
    private final Optional<SlotFilter> filter;
    private final PartScan scan;
    private final OutputValues values;
    private final MemoryAccount memory;
    private final Reservation working;

    /** First a bit for each slot that passes, and then for each number. */
    private final SparseBits bits = new SparseBits();

    /** For each word of numbers that is not 0, how many numbers are in those before it. */
    private int[] ranks = {};

    private int[] codes = {};
    private int[] tailSlots = {};
    private int[] tailNumbers = {};
    private int tailCount;
    private int rank;

    Selector(Optional<SlotFilter> filter, PartScan scan, OutputValues values, MemoryAccount memory) {
        this.filter = filter;
        this.scan = scan;
        this.values = values;
        this.memory = memory;
        working = new Reservation(memory);
    }

    NumberSet select(NumberedReader reader) {
        long bitmapBytes = (long) (Long.BYTES + Integer.BYTES) * reader.seen().visible().length;
        working.cover(bitmapBytes);
        findSlots(reader);
        turnIntoNumbers(reader.seen());
        int size = bits.count();
        Effort.spend(size);
        byte[] codeBytes = {};
        if (size > 0 && values.columns().isEmpty()) {
            values.addEmptyRowOnce();
        } else if (size > 0) {
            working.cover(bitmapBytes + (long) Integer.BYTES * size);
            codes = ArrayUtil.growNoCopy(codes, size);
            codeBytes = values.combinations(reader)
                    .map(few -> combine(few, reader.seen()))
                    .orElseGet(() -> readRows(reader));
        }
        NumberSet set = new NumberSet(
                reader.extent(bits.end()),
                size,
                Edges.encode(bits, 0),
                codeBytes,
                reader.numbering().newestKeys(reader.seen()));
        memory.add(set.sizeInBytes());
        return set;
    }

    private void findSlots(NumberedReader reader) {
        long[] visible = reader.seen().visible();
        Optional<SlotFilter.Test> test = filter.flatMap(some -> some.bind(reader, memory));
        if (test.isPresent()) {
            bits.borrow(visible);
            test.get().keep(bits);
        } else {
            bits.reset(visible.length);
            scan.find(
                    reader.reader(),
                    memory,
                    (part, rows, count) -> reader.numbering().markSlots(part, rows, count, bits));
        }
    }

    /** A sorted slot is its own number. */
    private void turnIntoNumbers(Tail.Seen seen) {
        int firstWord = seen.sorted() >>> 6;
        tailCount = 0;
        bits.forEachFrom(firstWord, (word, slots) -> {
            tailSlots = ArrayUtil.grow(tailSlots, tailCount + Long.SIZE);
            tailCount = list(word, word == firstWord ? slots & -1L << seen.sorted() : slots, tailSlots, tailCount);
        });
        bits.truncate(seen.sorted());
        tailNumbers = ArrayUtil.growNoCopy(tailNumbers, tailCount);
        // In a loop of its own, where the cache misses overlap.
        for (int i = 0; i < tailCount; i++) {
            tailNumbers[i] = seen.numberOf(tailSlots[i]);
        }
        for (int i = 0; i < tailCount; i++) {
            bits.add(tailNumbers[i]);
        }
    }

    /** Writes the bits of a word from {@code at} on, and gives where they end. */
    private static int list(int word, long some, int[] into, int at) {
        int next = at;
        for (long left = some; left != 0; left &= left - 1) {
            into[next++] = word << 6 | Long.numberOfTrailingZeros(left);
        }
        return next;
    }

    /** Takes each sorted number to be in its own slot, and then corrects those that are not. */
    private byte[] combine(OutputValues.Combinations combinations, Tail.Seen seen) {
        ranks = ArrayUtil.growNoCopy(ranks, seen.visible().length);
        int lastSorted = seen.sorted() >>> 6;
        rank = 0;
        bits.forEachFrom(0, (word, numbers) -> {
            ranks[word] = rank;
            if (word <= lastSorted) {
                combinations.ofWord(
                        word, word < lastSorted ? numbers : numbers & ((1L << seen.sorted()) - 1), codes, rank);
            }
            rank += Long.bitCount(numbers);
        });
        for (int i = 0; i < tailCount; i++) {
            int number = tailNumbers[i];
            int below = Long.bitCount(bits.word(number >>> 6) & ((1L << number) - 1));
            codes[ranks[number >>> 6] + below] = combinations.of(tailSlots[i]);
        }
        return combinations.encode(codes, rank);
    }

    private byte[] readRows(NumberedReader reader) {
        rank = 0;
        bits.forEachFrom(0, (word, numbers) -> rank = list(word, numbers, codes, rank));
        int[] slots = reader.numbering().slotsOfNumbers(ArrayUtil.copyOfSubArray(codes, 0, rank), reader.seen());
        for (int i = 0; i < slots.length; i++) {
            codes[i] = values.rows() + i;
        }
        values.add(new SlotRows(reader, slots, scan, memory).read(values.columns(), 0));
        return CodeRuns.encode(codes, slots.length, IntUnaryOperator.identity());
    }

    @Override
    public void close() {
        working.close();
    }
}
