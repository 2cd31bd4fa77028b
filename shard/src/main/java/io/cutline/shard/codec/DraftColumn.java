package io.cutline.shard.codec;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringSorter;

/** The values of one field of a {@link Draft}, each with its entry. They are all numbers, all texts, or all keywords or words. */
final class DraftColumn {
    private static final int LARGEST_PAGE_BYTES = 64 << 10;

    private final Pieces distinct = new Pieces(new byte[Long.BYTES]);
    private int[] entries = {};
    private long[] numbers = {};

    /** The number of each value among the distinct ones, which becomes its ordinal when those are sorted. Of a text, its length. */
    private int[] ordinals = {};

    /** A text's number is its page, above its offset. Neighbours that are equal, as shapes mostly are, share those. */
    private final List<byte[]> pages = new ArrayList<>(0);

    private final BytesRef lastText = new BytesRef();
    private int[] sorted;
    private int size;

    void addNumber(int entry, long number) {
        setNumber(add(entry), number);
    }

    private void setNumber(int at, long number) {
        if (at == numbers.length) {
            numbers = Arrays.copyOf(numbers, entries.length);
        }
        numbers[at] = number;
    }

    void addText(int entry, BytesRef text) {
        if (pages.isEmpty() || !lastText.bytesEquals(text)) {
            lastText.offset += lastText.length;
            if (pages.isEmpty() || lastText.offset + text.length > lastText.bytes.length) {
                lastText.bytes = new byte[Math.max(text.length, Math.min(2 * lastText.offset, LARGEST_PAGE_BYTES))];
                lastText.offset = 0;
                pages.add(lastText.bytes);
            }
            lastText.length = text.length;
            System.arraycopy(text.bytes, text.offset, lastText.bytes, lastText.offset, text.length);
        }
        addOrdinal(entry, text.length);
        setNumber(size - 1, (pages.size() - 1L) << Integer.SIZE | lastText.offset);
    }

    private BytesRef text(int at, BytesRef into) {
        into.bytes = pages.get((int) (numbers[at] >>> Integer.SIZE));
        into.offset = (int) numbers[at];
        into.length = ordinals[at];
        return into;
    }

    /** Says whether it is the first of its spelling. */
    boolean addKeyword(int entry, BytesRef keyword) {
        int known = distinct.size();
        addOrdinal(entry, distinct.intern(keyword));
        return distinct.size() > known;
    }

    private void addOrdinal(int entry, int ordinal) {
        int at = add(entry);
        if (at == ordinals.length) {
            ordinals = Arrays.copyOf(ordinals, entries.length);
        }
        ordinals[at] = ordinal;
    }

    private int add(int entry) {
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size + 8);
        }
        entries[size] = entry;
        return size++;
    }

    /** Once all have been added. */
    void sortKeywords() {
        sorted = IntStream.range(0, distinct.size()).toArray();
        new StringSorter(BytesRefComparator.NATURAL) {
            @Override
            protected void get(BytesRefBuilder spare, BytesRef into, int place) {
                distinct.get(sorted[place], into);
            }

            @Override
            protected void swap(int one, int other) {
                int piece = sorted[one];
                sorted[one] = sorted[other];
                sorted[other] = piece;
            }
        }.sort(0, sorted.length);
        int[] ranks = new int[sorted.length];
        for (int rank = 0; rank < sorted.length; rank++) {
            ranks[sorted[rank]] = rank;
        }
        for (int at = 0; at < size && sorted.length > 0; at++) {
            ordinals[at] = ranks[ordinals[at]];
        }
    }

    int size() {
        return size;
    }

    int entry(int at) {
        return entries[at];
    }

    int ordinal(int at) {
        return ordinals[at];
    }

    int keywords() {
        return sorted.length;
    }

    BytesRef keyword(int ordinal, BytesRef into) {
        return distinct.get(sorted[ordinal], into);
    }

    /** No entry has two values. */
    ColumnValues values() {
        return new ColumnValues() {
            @Override
            Walk walk() {
                return new ListedWalk(entries, size);
            }

            @Override
            Longs numbers() {
                return at -> sorted.length > 0 ? ordinals[at] : numbers[at];
            }

            @Override
            Texts.Reader texts() {
                BytesRef shared = new BytesRef();
                return at -> sorted.length > 0 ? keyword(at, shared) : text(at, shared);
            }

            @Override
            int keywords() {
                return sorted.length;
            }
        };
    }

    private static final class ListedWalk implements ColumnValues.Walk {
        private final int[] entries;
        private final int size;
        private int entry = -1;
        private int index;

        ListedWalk(int[] entries, int size) {
            this.entries = entries;
            this.size = size;
        }

        @Override
        public int entry() {
            return entry;
        }

        @Override
        public int index() {
            return index;
        }

        @Override
        public int size() {
            return size;
        }

        @Override
        public boolean advanceExact(int target) {
            boolean found = advance(target) == target;
            entry = target;
            return found;
        }

        @Override
        public int advance(int target) {
            while (index < size && entries[index] < target) {
                index++;
            }
            entry = index < size ? entries[index] : DocIdSetIterator.NO_MORE_DOCS;
            return entry;
        }
    }
}
