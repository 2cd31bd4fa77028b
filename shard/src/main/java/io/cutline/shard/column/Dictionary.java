package io.cutline.shard.column;

import io.cutline.core.data.TextDictionary;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.expr.value.SeededHash;
import io.cutline.core.expr.value.Values;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefIterator;

/**
 * The distinct values of one keyword field on one node, numbered in order of arrival. It only grows, until it is retired.
 *
 * <p>Readers take no lock. They read the size first, and treat a slot that holds a later code as free, which it then was.
 */
public final class Dictionary implements TextDictionary {

    /** So few that what one step of their look-up fetched is still in the CPU's cache for the next. */
    private static final int AT_ONCE = 256;

    /** So many of the first values are kept as strings too, so that a column of few values makes none for its rows. */
    private static final int MOST_STRINGS = 1 << 17;

    private static final int MOST_VALUES = 1 << 29;
    private static final int MOST_VALUES_BESIDE_PREDECESSOR = 1 << 20;
    /** Its end, its hash and up to three slots, in arrays that have some room to spare. */
    private static final int BYTES_PER_ENTRY = 20;

    private static final int BYTES_PER_STRING = 40;
    /** It stops at this many times the room that is left, so that one field of unique values cannot starve the rest. */
    private static final int MAX_SHARE = 8;

    /** Stands for it, without holding it. */
    public final Object identity = new Object();

    private final AtomicLong roomBytes;
    private final Utf8Values values = new Utf8Values();
    private volatile String[] strings = new String[64];
    /** As {@link String#hashCode} gives them, for other nodes' Bloom filters. A client can make them collide, so the table has its own. */
    private volatile int[] hashes = new int[64];

    private volatile int[] table = new int[128];
    private volatile int size;
    private volatile int longest;
    private int added;
    private long unchargedBytes;

    /** Keeps the compiler from dropping the reads that only fetch. */
    @SuppressWarnings("unused")
    private int fetchedSlots;

    private volatile long bytes;
    private boolean retired;
    private volatile Reference<Dictionary> predecessor = new WeakReference<>(null);
    private volatile long entitledBytes;

    /** @param roomBytes what all the node's dictionaries may still take */
    Dictionary(AtomicLong roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** One that belongs to no field, and that its owner charges for. */
    public static Dictionary within(long mostBytes) {
        return new Dictionary(new AtomicLong(mostBytes));
    }

    /** A join index needs all its keys. So their dictionary may take this much whatever the others hold, which must then give way. */
    void entitleTo(long mostBytes) {
        entitledBytes = mostBytes;
    }

    public long bytes() {
        return bytes;
    }

    private synchronized void charge(long more) {
        if (!retired) {
            bytes = bytes() + more;
            roomBytes.addAndGet(-more);
        }
    }

    @Override
    public int size() {
        return size;
    }

    /** The length of its longest value, in UTF-8. */
    @Override
    public int longest() {
        return longest;
    }

    @Override
    public String value(int code) {
        return code < MOST_STRINGS ? strings[code] : values.string(code);
    }

    @Override
    public boolean addUtf8(int[] codes, int count, Utf8Text.Builder into) {
        int[] fetched = new int[AT_ONCE];
        for (int from = 0; from < count; from += AT_ONCE) {
            int to = Math.min(count, from + AT_ONCE);
            values.fetch(codes, from, to, fetched);
            for (int i = from; i < to; i++) {
                if (codes[i] == NONE) {
                    into.addNull();
                } else if (!values.addTo(codes[i], into)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The value's hash code, without fetching the value. */
    @Override
    public int hash(int code) {
        return hashes[code];
    }

    @Override
    public long seededHash(int code) {
        return values.seededHash(code);
    }

    /**
     * Each value's code, or {@link #NONE}. Each step of a look-up misses the CPU's cache, so each is taken for
     * many values in a loop of its own, where the misses overlap.
     */
    @Override
    public int[] findEach(Object[] wanted) {
        int[] codes = new int[wanted.length];
        int[] fetched = new int[AT_ONCE];
        for (int from = 0; from < wanted.length; from += AT_ONCE) {
            int to = Math.min(wanted.length, from + AT_ONCE);
            for (int i = from; i < to; i++) {
                codes[i] = (int) SeededHash.of((String) wanted[i]);
            }
            guess(codes, from, to, fetched);
            for (int i = from; i < to; i++) {
                if (codes[i] != NONE && !values.equals(codes[i], (String) wanted[i])) {
                    codes[i] = find((String) wanted[i]);
                }
            }
        }
        return codes;
    }

    /** Writes what {@link #intern} gives for each of the next {@code codes.length} values, which are UTF-8. False once there is no room for one. */
    public boolean internAll(BytesRefIterator source, int[] codes) throws IOException {
        BytesRefBuilder[] some = new BytesRefBuilder[Math.min(AT_ONCE, codes.length)];
        Arrays.setAll(some, _ -> new BytesRefBuilder());
        int[] fetched = new int[AT_ONCE];
        int[] seeded = new int[some.length];
        for (int from = 0; from < codes.length; from += AT_ONCE) {
            int to = Math.min(codes.length, from + AT_ONCE);
            for (int i = from; i < to; i++) {
                some[i - from].copyBytes(source.next());
                codes[i] = seededHash(some[i - from].get());
                seeded[i - from] = codes[i];
            }
            guess(codes, from, to, fetched);
            if (!confirm(some, codes, from, to, fetched) && !addMissing(some, seeded, fetched, codes, from, to)) {
                return false;
            }
        }
        return true;
    }

    /** Says whether all the guesses were right. For each other value it writes {@link #NONE}, and its hash code. */
    private boolean confirm(BytesRefBuilder[] some, int[] codes, int from, int to, int[] hashCodes) {
        boolean allKnown = true;
        for (int i = from; i < to; i++) {
            if (codes[i] == NONE || !values.equals(codes[i], some[i - from].get())) {
                codes[i] = NONE;
                hashCodes[i - from] = hashOf(some[i - from].get());
                allKnown = false;
            }
        }
        return allKnown;
    }

    /** Takes the lock once for them all, and hashes nothing under it, which matters when several threads fill one dictionary. */
    private synchronized boolean addMissing(
            BytesRefBuilder[] some, int[] seeded, int[] hashCodes, int[] codes, int from, int to) {
        for (int i = from; i < to; i++) {
            codes[i] = codes[i] == NONE ? add(some[i - from].get(), seeded[i - from], hashCodes[i - from]) : codes[i];
            if (codes[i] == NONE) {
                publish();
                return false;
            }
        }
        publish();
        return true;
    }

    private synchronized int addOne(BytesRef value) {
        int code = add(value, seededHash(value), hashOf(value));
        publish();
        return code;
    }

    /** Each such write waits for the ones before it, so it is done once for many values. */
    private void publish() {
        charge(unchargedBytes);
        unchargedBytes = 0;
        size = added;
    }

    /** The value's code, which is added if it is new and there is room. It has no unpaired surrogate. */
    public int intern(String value) {
        int code = find(value);
        return code == NONE ? addOne(new BytesRef(value)) : code;
    }

    /** Replaces each hash by some code with its fingerprint, and fetches that code's value. {@link #NONE} only if the value is absent. */
    private void guess(int[] codes, int from, int to, int[] fetched) {
        int known = size;
        int[] slots = table;
        for (int i = from; i < to; i++) {
            fetched[i - from] = slots[Hashing.slot(codes[i], slots.length)];
        }
        for (int i = from; i < to; i++) {
            codes[i] = fetched[i - from] == 0 ? NONE : probe(slots, known, codes[i], null);
        }
        values.fetch(codes, from, to, fetched);
    }

    private int find(String value) {
        int known = size;
        return probe(table, known, (int) SeededHash.of(value), code -> values.equals(code, value));
    }

    /** The first code that has this hash's fingerprint and passes the test, if there is one. */
    private static int probe(int[] slots, int known, int hash, IntPredicate test) {
        int mask = slots.length - 1;
        int fingerprint = fingerprint(hash, mask);
        for (int slot = Hashing.slot(hash, slots.length); ; slot = (slot + 1) & mask) {
            int entry = slots[slot];
            int code = (entry & mask) - 1;
            if (code < 0 || code >= known) {
                return NONE;
            }
            if ((entry & ~mask) == fingerprint && (test == null || test.test(code))) {
                return code;
            }
        }
    }

    private static int seededHash(BytesRef utf8) {
        return (int) SeededHash.of(utf8.bytes, utf8.offset, utf8.offset + utf8.length);
    }

    /** The hash code of the string that it spells, which only text beyond ASCII has to make. */
    static int hashOf(BytesRef utf8) {
        int hash = 0;
        int highBits = 0;
        int end = utf8.offset + utf8.length;
        int at = utf8.offset;
        for (; at + Integer.BYTES <= end; at += Integer.BYTES) {
            int four = (int) BitUtil.VH_BE_INT.get(utf8.bytes, at);
            hash = 31 * 31 * 31 * 31 * hash
                    + (31 * 31 * 31 * (four >>> 24)
                            + 31 * 31 * (four >>> 16 & 0xFF)
                            + 31 * (four >>> 8 & 0xFF)
                            + (four & 0xFF));
            highBits |= four;
        }
        for (; at < end; at++) {
            hash = 31 * hash + utf8.bytes[at];
            highBits |= utf8.bytes[at];
        }
        return (highBits & 0x80808080) == 0 ? hash : utf8.utf8ToString().hashCode();
    }

    /** It fills the bits of a slot that no code needs, so that passing over the wrong value seldom fetches it from memory. */
    private static int fingerprint(int hash, int mask) {
        return (int) Values.mix(hash) & ~mask;
    }

    private static void insert(int[] slots, int hash, int code) {
        Hashing.insert(slots, hash, fingerprint(hash, slots.length - 1) | code);
    }

    /** Under the lock. */
    private int add(BytesRef value, int hash, int hashCode) {
        int code = added;
        int present = probe(table, code, hash, other -> values.equals(other, value));
        if (present != NONE || !mayGrow()) {
            return present;
        }
        if (code == hashes.length || slotsFor(code + 1) > table.length) {
            growFor(code + 1);
        }
        values.add(code, value);
        hashes[code] = hashCode;
        unchargedBytes += BYTES_PER_ENTRY + value.length;
        if (code < MOST_STRINGS) {
            strings[code] = new String(value.bytes, value.offset, value.length, StandardCharsets.UTF_8);
            unchargedBytes += BYTES_PER_STRING + value.length;
        }
        insert(table, hash, code);
        if (value.length > longest) {
            longest = value.length;
        }
        return added++;
    }

    /** Fingerprints make a fuller table cheap to pass through, so a large one is let fill to three quarters. */
    private static int slotsFor(int count) {
        return 2
                * Integer.highestOneBit(
                        count + (count <= MOST_STRINGS ? count : Math.max(MOST_STRINGS, count / 3)) - 1);
    }

    /** Makes its table large enough for so many values in one step, if it may have that many. */
    public synchronized void expect(long count) {
        if (count <= MOST_VALUES && 2 * BYTES_PER_ENTRY * count <= entitledBytes) {
            growFor((int) count);
        }
    }

    private void growFor(int wanted) {
        if (added == hashes.length) {
            hashes = Arrays.copyOf(hashes, Utf8Values.capacityAfter(added));
            strings = Arrays.copyOf(strings, Math.min(hashes.length, MOST_STRINGS));
        }
        if (slotsFor(wanted) > table.length) {
            int[] larger = new int[slotsFor(wanted)];
            int[] seeded = new int[AT_ONCE];
            for (int from = 0; from < added; from += AT_ONCE) {
                int count = Math.min(AT_ONCE, added - from);
                for (int i = 0; i < count; i++) {
                    seeded[i] = (int) values.seededHash(from + i);
                }
                fetchSlots(larger, seeded, 0, count);
                for (int i = 0; i < count; i++) {
                    insert(larger, seeded[i], from + i);
                }
            }
            table = larger;
        }
    }

    /** In a loop of its own, so that the cache misses overlap. */
    private void fetchSlots(int[] slots, int[] seeded, int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += slots[Hashing.slot(seeded[i], slots.length)];
        }
        fetchedSlots = sum;
    }

    /** The values of the codes from this one on, as UTF-8 side by side. It writes their lengths. */
    public byte[] copy(int from, int[] lengths) {
        return values.copy(IntStream.range(from, from + lengths.length).toArray(), lengths);
    }

    /** Takes what {@link #copy} gave of another dictionary. Several threads may, for pieces that start at large powers of two. */
    public interface Filler {
        void fill(int from, byte[] utf8, int[] lengths);
    }

    /** Has an empty dictionary, which nobody else has yet, filled with so many values. */
    void restore(int count, Consumer<Filler> source) {
        noteFilled((long) BYTES_PER_ENTRY * count, 0);
        int capacity = Math.max(hashes.length, count + count / 16);
        strings = new String[Math.min(capacity, MOST_STRINGS)];
        hashes = new int[capacity];
        table = new int[slotsFor(capacity)];
        values.reserve(capacity);
        source.accept(this::fill);
        added = count;
        size = count;
    }

    private void fill(int from, byte[] utf8, int[] lengths) {
        values.fill(from, utf8, lengths);
        long more = utf8.length;
        int[] seeded = new int[lengths.length];
        BytesRef value = new BytesRef(utf8, 0, 0);
        for (int i = 0; i < lengths.length; i++) {
            value.offset += value.length;
            value.length = lengths[i];
            hashes[from + i] = hashOf(value);
            seeded[i] = seededHash(value);
            if (from + i < MOST_STRINGS) {
                strings[from + i] = value.utf8ToString();
                more += BYTES_PER_STRING + value.length;
            }
        }
        int[] slots = table;
        for (int first = 0; first < seeded.length; first += AT_ONCE) {
            int end = Math.min(seeded.length, first + AT_ONCE);
            fetchSlots(slots, seeded, first, end);
            for (int i = first; i < end; i++) {
                Hashing.insertShared(slots, seeded[i], fingerprint(seeded[i], slots.length - 1) | (from + i));
            }
        }
        noteFilled(more, Arrays.stream(lengths).max().orElse(0));
    }

    private synchronized void noteFilled(long more, int longestValue) {
        charge(more);
        longest = Math.max(longest, longestValue);
        if (roomBytes.get() < 0) {
            throw new IllegalStateException("there is no room for the dictionary");
        }
    }

    /** Scans may hold the one that it replaces for minutes, outside any budget. Until they have let go, it stays small unless it is entitled. */
    synchronized void succeed(Dictionary old) {
        predecessor = old.size > MOST_VALUES_BESIDE_PREDECESSOR ? new WeakReference<>(old) : old.predecessor;
    }

    private boolean mayGrow() {
        long held = bytes + unchargedBytes;
        return !retired
                && added < MOST_VALUES
                && (held < entitledBytes
                        || (held < MAX_SHARE * (roomBytes.get() - unchargedBytes)
                                && (added < MOST_VALUES_BESIDE_PREDECESSOR || predecessor.refersTo(null))));
    }

    /** Stops growing, and gives its room back. Scans that hold it can still read it. */
    synchronized void retire() {
        retired = true;
        roomBytes.addAndGet(bytes);
        bytes = 0;
    }
}
