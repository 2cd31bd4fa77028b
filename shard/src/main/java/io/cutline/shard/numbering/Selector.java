package io.cutline.shard.numbering;

import io.cutline.core.cpu.Effort;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.scan.PartScan;
import java.util.Arrays;
import java.util.Optional;
import org.apache.lucene.util.ArrayUtil;

/** Makes the sets of one {@link Selection}, a shard at a time and in the same arrays. For one thread. */
final class Selector implements AutoCloseable {
    /** While a row is read: its slot, its sequence number twice, and its code. */
    private static final int BYTES_PER_READ_ROW = 32;

    private final Optional<SlotFilter> filter;
    private final PartScan scan;
    private final OutputValues values;
    private final MemoryAccount memory;
    private final Reservation working;

    /** First a bit for each slot that passes, and then for each number. */
    private long[] bits = {};

    /** For each word of numbers that is not 0, how many numbers are in those before it. */
    private int[] ranks = {};

    private int[] codes = {};
    private int[] tailSlots = {};
    private int tailCount;

    Selector(Optional<SlotFilter> filter, PartScan scan, OutputValues values, MemoryAccount memory) {
        this.filter = filter;
        this.scan = scan;
        this.values = values;
        this.memory = memory;
        working = new Reservation(memory);
    }

    NumberSet select(NumberedReader reader) {
        Tail.Seen seen = reader.seen();
        int words = seen.visible().length;
        working.cover((long) (Long.BYTES + Integer.BYTES) * words);
        bits = ArrayUtil.growNoCopy(bits, words);
        findSlots(reader, words);
        turnIntoNumbers(seen, words);
        while (words > 0 && bits[words - 1] == 0) {
            words--;
        }
        int size = 0;
        for (int word = 0; word < words; word++) {
            size += Long.bitCount(bits[word]);
        }
        Effort.spend((long) words + size);
        int end = words == 0 ? 0 : words * Long.SIZE - Long.numberOfLeadingZeros(bits[words - 1]);
        NumberSet bare = new NumberSet(reader.extent(end), size, Edges.encode(bits, words, 0), new byte[0]);
        NumberSet set = size == 0 ? bare : withCodes(bare, reader, words);
        memory.add(set.sizeInBytes());
        return set;
    }

    private void findSlots(NumberedReader reader, int words) {
        Optional<SlotFilter.Test> test = filter.flatMap(some -> some.bind(reader, memory));
        if (test.isPresent()) {
            System.arraycopy(reader.seen().visible(), 0, bits, 0, words);
            test.get().keep(bits, words);
        } else {
            Arrays.fill(bits, 0, words, 0);
            scan.find(
                    reader.reader(),
                    memory,
                    (part, rows, count) -> reader.numbering().markSlots(part, rows, count, bits));
        }
    }

    /** A sorted slot is its own number. */
    private void turnIntoNumbers(Tail.Seen seen, int words) {
        tailCount = 0;
        long ofTail = -1L << seen.sorted();
        for (int word = seen.sorted() >>> 6; word < words; word++, ofTail = -1) {
            tailSlots = ArrayUtil.grow(tailSlots, tailCount + Long.SIZE);
            for (long left = bits[word] & ofTail; left != 0; left &= left - 1) {
                tailSlots[tailCount++] = word << 6 | Long.numberOfTrailingZeros(left);
            }
            bits[word] &= ~ofTail;
        }
        for (int i = 0; i < tailCount; i++) {
            int number = seen.numberOf(tailSlots[i]);
            bits[number >>> 6] |= 1L << number;
        }
    }

    private NumberSet withCodes(NumberSet bare, NumberedReader reader, int words) {
        Optional<OutputValues.Combinations> few = values.combinations(reader);
        // With no columns, one number stands for all.
        int count = few.isPresent() && few.get().isOne() ? 1 : bare.size();
        working.cover((long) (few.isPresent() ? Integer.BYTES : BYTES_PER_READ_ROW) * count
                + (long) (Long.BYTES + Integer.BYTES) * bits.length);
        codes = ArrayUtil.growNoCopy(codes, count);
        if (few.isEmpty()) {
            readRows(bare, reader);
        } else {
            if (few.get().isOne()) {
                codes[0] = 0;
            } else {
                combine(few.get(), reader.seen(), words);
            }
            few.get().share(codes, count);
        }
        return new NumberSet(bare.extent(), bare.size(), bare.edgeBytes(), CodeRuns.encode(codes, count));
    }

    /** Takes each sorted number to be in its own slot, and then corrects those that are not. */
    private void combine(OutputValues.Combinations combinations, Tail.Seen seen, int words) {
        ranks = ArrayUtil.growNoCopy(ranks, words);
        int lastSorted = seen.sorted() >>> 6;
        for (int word = 0, rank = 0; word < words; word++) {
            if (bits[word] != 0) {
                ranks[word] = rank;
                if (word <= lastSorted) {
                    long sorted = word < lastSorted ? -1 : (1L << seen.sorted()) - 1;
                    combinations.ofWord(word, bits[word] & sorted, codes, rank);
                }
                rank += Long.bitCount(bits[word]);
            }
        }
        for (int i = 0; i < tailCount; i++) {
            int number = seen.numberOf(tailSlots[i]);
            int rank = ranks[number >>> 6] + Long.bitCount(bits[number >>> 6] & ((1L << number) - 1));
            codes[rank] = combinations.of(tailSlots[i]);
        }
    }

    private void readRows(NumberSet bare, NumberedReader reader) {
        int[] slots = reader.numbering().slotsOfNumbers(bare.numbers(), reader.seen());
        for (int i = 0; i < slots.length; i++) {
            codes[i] = values.rows() + i;
        }
        values.add(new SlotRows(reader, slots).read(scan, values.types(), memory));
    }

    @Override
    public void close() {
        working.close();
    }
}
