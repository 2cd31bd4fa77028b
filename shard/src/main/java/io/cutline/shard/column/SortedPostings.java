package io.cutline.shard.column;

import io.cutline.core.expr.value.AbbreviatedKeys;

/** The postings of a column that no longer grows: its rows in order of their codes, packed. */
public final class SortedPostings extends Postings {

    /** Where each key's rows start, and then where the last one's end. */
    private final Codes starts;

    private final PackedArray sortedRows;

    private SortedPostings(Codes keys, int rows, Dictionary dictionary, Codes starts, PackedArray sortedRows) {
        super(keys, rows, dictionary);
        this.starts = starts;
        this.sortedRows = sortedRows;
    }

    static SortedPostings of(Codes column) {
        int[] rows = new int[column.size()];
        int count = 0;
        for (int row = 0; row < rows.length; row++) {
            rows[count] = row;
            count += column.isNull(row) ? 0 : 1;
        }
        long[] codes = new long[count];
        column.read(rows, count, codes, 0);
        AbbreviatedKeys.sort(codes, rows, () -> {});
        Codes.Builder keys = new Codes.Builder(count / 2, null);
        Codes.Builder starts = new Codes.Builder(count / 2, null);
        for (int i = 0; i < count; i++) {
            if (i == 0 || codes[i] != codes[i - 1]) {
                keys.add(codes[i]);
                starts.add(i);
            }
        }
        starts.add(count);
        PackedArray sortedRows = PackedArray.of(count, Packing.bitsFor(column.size()), (first, some, into) -> {
            for (int i = 0; i < some; i++) {
                into[i] = rows[first + i];
            }
        });
        return new SortedPostings(keys.pack(), column.size(), column.dictionary(), starts.pack(), sortedRows);
    }

    SortedPostings offHeap(OffHeapCache cache) {
        return new SortedPostings(
                keys.offHeap(cache), rows(), dictionary(), starts.offHeap(cache), sortedRows.offHeap(cache));
    }

    @Override
    public Lists findEach(long[] codes) {
        int[] found = new int[codes.length];
        int count = 0;
        for (long code : codes) {
            int place = keys.countThrough(code) - 1;
            if (place >= 0 && keys.get(place) == code) {
                found[count++] = place;
            }
        }
        return lists(found, count);
    }

    /** One list for each of some ranges of codes, which include their ends and do not overlap. */
    public Lists findRanges(long[] lows, long[] highs) {
        int[] from = new int[lows.length];
        int[] to = new int[lows.length];
        long length = 0;
        for (int i = 0; i < lows.length; i++) {
            from[i] = (int) starts.get(lows[i] == Long.MIN_VALUE ? 0 : keys.countThrough(lows[i] - 1));
            to[i] = (int) starts.get(keys.countThrough(highs[i]));
            length += to[i] - from[i];
        }
        return new Lists(from, to, lows.length, length);
    }

    @Override
    Lists lists(int[] places, int count) {
        int[] ends = new int[count];
        long length = 0;
        for (int i = 0; i < count; i++) {
            ends[i] = (int) starts.get(places[i] + 1);
            places[i] = (int) starts.get(places[i]);
            length += ends[i] - places[i];
        }
        return new Lists(places, ends, count, length);
    }

    @Override
    public void collect(Lists lists, int from, int to, RowSet into) {
        for (int i = 0; i < lists.count(); i++) {
            for (int at = lists.starts()[i], end = lists.ends()[i]; at < end; at++) {
                int row = (int) sortedRows.get(at);
                if (from <= row && row < to) {
                    into.add(row);
                }
            }
        }
    }

    @Override
    public long bytes() {
        return keys.bytes() + starts.bytes() + sortedRows.bytes();
    }
}
