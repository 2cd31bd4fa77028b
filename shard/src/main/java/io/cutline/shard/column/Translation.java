package io.cutline.shard.column;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * From the numbers of some other dictionary, its origin, to the codes of one on this node. An entry is made by comparing the real
 * text, and never changes. It says what a number spells and nothing of which rows exist, so it holds at every cut.
 *
 * <p>Readers take no lock, and may miss an entry that is being made.
 */
public final class Translation {
    private static final int PAGE_BITS = 10;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;
    private static final int[] EMPTY_PAGE = new int[PAGE_SIZE];

    private final Dictionary target;
    private final UUID origin;
    private final NewCodes newNumbers = new NewCodes();
    private final AtomicInteger idleTicks = new AtomicInteger();

    /** By number, the code plus one. */
    private volatile int[][] pages = {};

    private volatile int firstUnknown;
    private volatile int entries;

    /** One more than the highest number that it knows. */
    private volatile int end;

    private volatile long rowsAtOrigin;
    private long bytes;
    private boolean dropped;

    Translation(Dictionary target, UUID origin) {
        this.target = target;
        this.origin = origin;
    }

    UUID origin() {
        return origin;
    }

    /** Every lower number is known. */
    public int firstUnknown() {
        return origin.equals(target.name()) ? target.size() : firstUnknown;
    }

    public boolean isEmpty() {
        return entries == 0;
    }

    /**
     * Writes the codes of the numbers from {@code from} up to {@code to}, at the same positions. NULL stays NULL.
     *
     * @return how many numbers are unknown. They too are given {@link Dictionary#NONE}
     */
    public int translate(int[] numbers, int from, int to, int[] codes) {
        idleTicks.setOpaque(0);
        if (origin.equals(target.name())) {
            System.arraycopy(numbers, from, codes, from, to - from);
            return 0;
        }
        int[][] known = pages;
        int unknown = 0;
        for (int i = from; i < to; i++) {
            int page = numbers[i] >>> PAGE_BITS;
            codes[i] = page < known.length ? known[page][numbers[i] & (PAGE_SIZE - 1)] - 1 : Dictionary.NONE;
        }
        // Apart, so that the loop above waits for none of its cache misses.
        for (int i = from; i < to; i++) {
            unknown += (codes[i] & ~numbers[i]) >>> 31;
        }
        // Whoever has a code must also find its value in the dictionary.
        VarHandle.acquireFence();
        return unknown;
    }

    /** Enters the texts in this node's dictionary. False if that has no room for them. */
    public boolean learn(Spellings spellings) {
        assert spellings.dictionary().equals(origin);
        int[] codes = new int[spellings.numbers().length];
        try {
            if (!target.internAll(spellings.texts(), codes)) {
                return false;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        enter(spellings, codes);
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void enter(Spellings spellings, int[] codes) {
        VarHandle.releaseFence();
        int[] numbers = spellings.numbers();
        end = Math.max(end, Arrays.stream(numbers).max().orElse(-1) + 1);
        int needed = Math.ceilDiv(end, PAGE_SIZE);
        int[][] known = pages;
        if (needed > known.length) {
            known = Arrays.copyOf(known, needed);
            Arrays.fill(known, pages.length, needed, EMPTY_PAGE);
        }
        long more = 0;
        int added = 0;
        for (int i = 0; i < numbers.length; i++) {
            int page = numbers[i] >>> PAGE_BITS;
            if (known[page] == EMPTY_PAGE) {
                known[page] = new int[PAGE_SIZE];
                more += Integer.BYTES * PAGE_SIZE;
            }
            int slot = numbers[i] & (PAGE_SIZE - 1);
            assert known[page][slot] == 0 || known[page][slot] == codes[i] + 1 : "a number has two spellings";
            added += known[page][slot] == 0 ? 1 : 0;
            known[page][slot] = codes[i] + 1;
        }
        pages = known;
        int first = firstUnknown;
        while (first >>> PAGE_BITS < known.length && known[first >>> PAGE_BITS][first & (PAGE_SIZE - 1)] != 0) {
            first++;
        }
        firstUnknown = first;
        entries = entries + added;
        rowsAtOrigin = spellings.rows() > 0 ? spellings.rows() : rowsAtOrigin;
        if (!dropped) {
            bytes += more;
            target.charge(more);
        }
    }

    /** As {@link Dictionary#spell} would on the origin, for as far ahead as it knows. Empty unless it knows all these numbers. */
    Optional<Spellings> spell(int[] numbers, int aheadFrom, int ahead) {
        int[] all = Spellings.withRange(numbers, aheadFrom, Math.min(firstUnknown, aheadFrom + ahead));
        int[] codes = new int[all.length];
        return translate(all, 0, all.length, codes) > 0
                ? Optional.empty()
                : Optional.of(target.spell(origin, all, codes, rowsAtOrigin));
    }

    int entries() {
        return entries;
    }

    Stream<int[]> pages() {
        return Arrays.stream(pages);
    }

    int firstNew() {
        return newNumbers.first();
    }

    /** Lets a tick pass, and gives how many have since it was used. */
    int advance(long tick) {
        newNumbers.advance(tick, end);
        return idleTicks.incrementAndGet();
    }

    /** Only the origin's rows count, and not its own translations, or two dictionaries could keep each other's dead values for ever. */
    long mostInUse() {
        return rowsAtOrigin == 0 ? entries : Math.min(entries, 2 * rowsAtOrigin);
    }

    /** Gives what it was charged. */
    synchronized long drop() {
        dropped = true;
        return bytes;
    }
}
