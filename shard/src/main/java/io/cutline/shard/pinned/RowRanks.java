package io.cutline.shard.pinned;

import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.part.Segment;
import io.cutline.shard.scan.Scan;
import io.cutline.shard.scan.Slice;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * Counts the rows that a reader at a pin sees, in the order of their sequence numbers. A row keeps its rank wherever merges move it, and has
 * the same on every replica. It is a bitmap of those numbers, less the words that are 0. Immutable.
 */
final class RowRanks {
    private static final int BYTES_PER_WORD = 2 * Long.BYTES + Integer.BYTES;

    /** Rising. Each is a sequence number divided by 64. */
    private final long[] words;

    private final long[] bits;

    /** For each word, how many rows lie before it, and then how many there are. */
    private final int[] before;

    private final long digest;

    private RowRanks(long[] words, long[] bits) {
        this.words = words;
        this.bits = bits;
        before = new int[words.length + 1];
        long hash = 0;
        for (int at = 0; at < words.length; at++) {
            before[at + 1] = Math.addExact(before[at], Long.bitCount(bits[at]));
            hash = Values.mix(Values.mix(hash + words[at]) + bits[at]);
        }
        digest = hash;
    }

    /** @param memory stays charged for more than its {@link #bytes} */
    static RowRanks of(ShardReader reader, MemoryAccount memory) {
        Found found = new Found(memory);
        long[] seqNos = new long[Scan.RUN_ROWS];
        for (Slice slice : Slice.of(List.of(reader))) {
            PinnedShard.forEachRun(slice, (_, rows, count) -> {
                readSeqNos(slice, rows, count, seqNos);
                for (int i = 0; i < count; i++) {
                    found.add(seqNos[i]);
                }
                return true;
            });
        }
        // An archive's rows lie among those of the segments, so several slices may have rows of one word.
        long[] words =
                Arrays.stream(found.words, 0, found.size).sorted().distinct().toArray();
        long[] bits = new long[words.length];
        for (int at = 0; at < found.size; at++) {
            bits[Arrays.binarySearch(words, found.words[at])] |= found.bits[at];
        }
        return new RowRanks(words, bits);
    }

    private static final class Found {
        private final MemoryAccount memory;
        long[] words = {};
        long[] bits = {};
        int size;

        Found(MemoryAccount memory) {
            this.memory = memory;
        }

        void add(long seqNo) {
            if (size == 0 || words[size - 1] != seqNo >>> 6) {
                if (size == words.length) {
                    int length = ArrayUtil.oversize(2 * size + 1, Long.BYTES);
                    memory.add(2L * BYTES_PER_WORD * (length - size));
                    words = Arrays.copyOf(words, length);
                    bits = Arrays.copyOf(bits, length);
                }
                words[size++] = seqNo >>> 6;
            }
            bits[size - 1] |= 1L << seqNo;
        }
    }

    private static void readSeqNos(Slice slice, int[] rows, int count, long[] into) {
        if (slice.part() instanceof Segment segment) {
            Codes seqNos = segment.seqNos();
            seqNos.read(rows, count, into, 0);
        } else {
            for (int i = 0; i < count; i++) {
                into[i] = slice.part().seqNo(rows[i]);
            }
        }
    }

    /** Writes the ranks of some visible rows, which rise. */
    void read(Slice slice, int[] rows, int count, long[] scratch, int[] into, int offset) {
        readSeqNos(slice, rows, count, scratch);
        int at = 0;
        for (int i = 0; i < count; i++) {
            long seqNo = scratch[i];
            at = find(seqNo >>> 6, at);
            if (at < 0 || (bits[at] >>> seqNo & 1) == 0) {
                throw new IllegalStateException("a pin has gained the row of sequence number " + seqNo);
            }
            into[offset + i] = before[at] + Long.bitCount(bits[at] & ~(-1L << seqNo));
        }
    }

    /** Negative if it lacks the word. Where none between them is 0, its place follows from that of an earlier one. */
    private int find(long word, int earlier) {
        if (words.length == 0 || word < words[earlier]) {
            return -1;
        }
        int last = (int) Math.min(words.length - 1, earlier + word - words[earlier]);
        return words[last] == word ? last : Arrays.binarySearch(words, earlier, last, word);
    }

    long seqNoOf(int rank) {
        int found = Arrays.binarySearch(before, rank);
        int at = found >= 0 ? found : ~found - 1;
        return words[at] << 6 | Long.numberOfTrailingZeros(Long.expand(1L << (rank - before[at]), bits[at]));
    }

    int size() {
        return before[words.length];
    }

    /** Of the sequence numbers. */
    long digest() {
        return digest;
    }

    long bytes() {
        return (long) BYTES_PER_WORD * words.length;
    }
}
