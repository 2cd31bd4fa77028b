package io.cutline.shard.numbering;

import java.util.Arrays;
import java.util.Optional;
import org.apache.lucene.util.ArrayUtil;

/** How far another node has learnt a numbering, and whether an {@link Extent} speaks of the same keys. Thread-safe. */
public final class KnownNumbers {
    private final NumberingName name;
    private int count;

    /** By how many numbers follow the sorted ones. */
    private long[] digests;

    public enum Verdict {
        KNOWN,
        /** It has numbers that must be learnt first. */
        BEHIND,
        /** Its numbers are not those that were learnt. */
        DIFFERS
    }

    public KnownNumbers(NumberingName name) {
        this.name = name;
        this.digests = new long[] {name.digest()};
    }

    /** As it was when it gave these {@link #digests}. */
    public KnownNumbers(NumberingName name, long[] digests) {
        this.name = name;
        this.digests = digests.clone();
        count = name.sorted() + digests.length - 1;
    }

    /** All that has been learnt, which must include the sorted numbers. */
    public synchronized Extent extent() {
        return new Extent(name, count, digests[count - name.sorted()], Optional.empty());
    }

    /** For saving it, once the sorted numbers have been learnt. */
    public synchronized long[] digests() {
        return Arrays.copyOf(digests, count - name.sorted() + 1);
    }

    public NumberingName name() {
        return name;
    }

    /** The first number that has not been learnt. */
    public synchronized int count() {
        return count;
    }

    /** It may repeat numbers, but must leave no gap. */
    public synchronized void add(KeysByNumber spelling) {
        requireNoGap(spelling.name(), spelling.from());
        int offset = 0;
        for (int number = spelling.from(); number < spelling.to(); number++) {
            int length = spelling.lengths()[number - spelling.from()];
            int later = number - name.sorted();
            if (number >= count && later >= 0) {
                digests = ArrayUtil.grow(digests, later + 2);
                digests[later + 1] = KeysByNumber.digestAfter(digests[later], spelling.bytes(), offset, length);
            }
            offset += Math.max(0, length);
        }
        count = Math.max(count, spelling.to());
    }

    /** As for a spelling. The caller has checked its {@code previous} against what it knows of that epoch. */
    public synchronized void add(Renumbering renumbering) {
        requireNoGap(renumbering.name(), renumbering.from());
        count = Math.max(count, renumbering.to());
    }

    public synchronized Verdict check(Extent extent) {
        if (!extent.name().equals(name)) {
            return Verdict.DIFFERS;
        }
        if (extent.count() > count) {
            return Verdict.BEHIND;
        }
        return digests[extent.count() - name.sorted()] == extent.digest() ? Verdict.KNOWN : Verdict.DIFFERS;
    }

    private void requireNoGap(NumberingName given, int from) {
        if (!given.equals(name) || from > count) {
            throw new IllegalArgumentException(
                    "numbers of %s from %d do not follow the first %d of %s".formatted(given, from, count, name));
        }
    }
}
