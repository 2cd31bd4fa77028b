package io.cutline.shard.scan;

import com.google.common.primitives.Ints;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.BloomFilter;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Coding;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * A column's value passes a {@link BloomFilter}. The filter is tested against distinct values, whose postings give the rows:
 * numbers in each part, and keywords once for all the node's shards.
 */
public final class InBloomFilter implements CodeCondition {
    /** A scan that has asked about one keyword in this many will ask about most, and in order they are tested faster. */
    private static final int KEYWORDS_PER_TEST = 8;

    private final SharedField field;
    private final BloomFilter filter;
    private final Map<Dictionary, Keywords> keywords = new ConcurrentHashMap<>(2);

    private record PassingIds(KeyIds of, int below, int[] ids) {}

    private volatile PassingIds passingIds;

    InBloomFilter(SharedField field, BloomFilter filter) {
        this.field = field;
        this.filter = filter;
    }

    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        Codes codes = slice.codes(field);
        IntPredicate passes = hashCode -> filter.mayContain(Values.mix(hashCode));
        return codes == null
                ? new UncodedText(slice, field, memory, text -> text != null && passes.test(text.hashCode()))
                        .afterHashes(() -> passes)
                : new Passing(slice, codes, scratch);
    }

    @Override
    public SharedField field() {
        return field;
    }

    @Override
    public RowTest on(CodeReader codes, long[] scratch) {
        return (rows, count) -> keep(codes, scratch, rows, count);
    }

    private int keep(CodeReader codes, long[] read, int[] rows, int count) {
        int present = codes.keepByNull(false, rows, count);
        codes.read(rows, present, read, 0);
        Keywords known = codes.dictionary() == null ? null : keywordsOf(codes.dictionary());
        if (known != null && known.verdicts(present).length == 0) {
            return known.keep(read, rows, present);
        }
        LongPredicate passes = passing(codes.dictionary(), 0);
        int kept = 0;
        for (int i = 0; i < present; i++) {
            rows[kept] = rows[i];
            kept += passes.test(read[i]) ? 1 : 0;
        }
        return kept;
    }

    public long capacity() {
        return filter.capacity();
    }

    /** The ids of all the keys that pass, in an array that must not be changed. It keeps only those, which take about what the filter does. */
    public int[] idsIn(KeyIds ids) {
        PassingIds known = passingIds;
        boolean continues = known != null && known.of.equals(ids);
        int from = continues ? known.below : 0;
        int size = ids.size();
        IntStream.Builder found = IntStream.builder();
        long[] hashes = new long[Long.SIZE];
        for (; ids.dictionary() != null && from + Long.SIZE <= size; from += Long.SIZE) {
            Effort.spend(Long.SIZE);
            for (long left = testEach(ids.dictionary(), from, hashes); left != 0; left &= left - 1) {
                found.add(from + Long.numberOfTrailingZeros(left));
            }
        }
        LongPredicate passes = passing(ids.dictionary());
        IntStream.range(from, size).filter(id -> passes.test(ids.code(id))).forEach(found);
        int[] all =
                Ints.concat(continues ? known.ids : new int[0], found.build().toArray());
        passingIds = new PassingIds(ids, size, all);
        return all;
    }

    /** A bit for each of the 64 keywords from this code on. */
    private long testEach(Dictionary dictionary, int first, long[] hashes) {
        for (int i = 0; i < Long.SIZE; i++) {
            hashes[i] = Values.mix(dictionary.hash(first + i));
        }
        return filter.mayContainEach(hashes);
    }

    /** @param tests how many codes are about to be tested */
    private LongPredicate passing(Dictionary dictionary, int tests) {
        return field.column().type() == Type.TEXT ? keywordsOf(dictionary).passing(tests) : passing(dictionary);
    }

    private LongPredicate passing(Dictionary dictionary) {
        return switch (field.column().type()) {
            case TEXT -> code -> filter.mayContain(Values.mix(dictionary.hash((int) code)));
            case DOUBLE -> code -> filter.mayContain(Values.mix(Values.orderedBits(Coding.toDouble(code))));
            default -> code -> filter.mayContain(Values.mix(code));
        };
    }

    private Keywords keywordsOf(Dictionary dictionary) {
        return keywords.computeIfAbsent(dictionary, Keywords::new);
    }

    private final class Passing implements RowTest {
        private final Slice slice;
        private final Codes codes;

        private final long[] read;

        Passing(Slice slice, Codes codes, long[] read) {
            this.read = read;
            this.slice = slice;
            this.codes = codes;
        }

        @Override
        public int keep(int[] rows, int count) {
            return InBloomFilter.this.keep(codes, read, rows, count);
        }

        @Override
        public long shortcutCost() {
            return slice.rows();
        }

        @Override
        public Shortcut shortcut() {
            Postings postings = slice.part().columns().get(field).postings(slice.to());
            if (postings == null) {
                return null;
            }
            Postings.Lists lists = postings.findPassing(passing(postings.dictionary(), postings.keyCount()));
            return new Shortcut(lists.length(), into -> postings.collect(lists, slice.from(), slice.to(), into));
        }
    }

    /** Tests keywords one by one, until so many have been asked about that it pays to test the whole dictionary. */
    private final class Keywords {
        private final Dictionary dictionary;
        private long tested;
        private long[] verdicts = {};

        Keywords(Dictionary dictionary) {
            this.dictionary = dictionary;
        }

        /** Empty while it does not pay to test them all. */
        synchronized long[] verdicts(int tests) {
            tested += tests;
            int untested = dictionary.size() - Long.SIZE * verdicts.length;
            if (untested >= Long.SIZE && tested * KEYWORDS_PER_TEST > untested) {
                verdicts = testRest();
            }
            return verdicts;
        }

        /** Fetches the hashes of 64 rows before it tests any, so that their cache misses overlap. */
        int keep(long[] codes, int[] rows, int count) {
            long[] hashes = new long[Long.SIZE];
            int kept = 0;
            for (int from = 0; from < count; from += Long.SIZE) {
                int some = Math.min(Long.SIZE, count - from);
                for (int i = 0; i < some; i++) {
                    hashes[i] = Values.mix(dictionary.hash((int) codes[from + i]));
                }
                long passing = filter.mayContainEach(hashes) & (-1L >>> (Long.SIZE - some));
                for (; passing != 0; passing &= passing - 1) {
                    rows[kept++] = rows[from + Long.numberOfTrailingZeros(passing)];
                }
            }
            return kept;
        }

        LongPredicate passing(int tests) {
            long[] known = verdicts(tests);
            return code -> code >>> 6 < known.length ? (known[(int) (code >>> 6)] >>> code & 1) != 0 : test((int) code);
        }

        /** A bit for each entry, in whole words. A scan that builds columns grows the dictionary, and so comes here again. */
        private long[] testRest() {
            long[] bits = Arrays.copyOf(verdicts, dictionary.size() / Long.SIZE);
            long[] hashes = new long[Long.SIZE];
            for (int word = verdicts.length; word < bits.length; word++) {
                bits[word] = testEach(dictionary, Long.SIZE * word, hashes);
            }
            return bits;
        }

        private boolean test(int code) {
            return filter.mayContain(Values.mix(dictionary.hash(code)));
        }
    }
}
