package io.cutline.shard.codec;

import io.cutline.core.expr.value.Values;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/** An even sample of a column's texts, of bounded size. It drops about half of what it has whenever it is full. */
final class TextSample {
    static final int MOST_BYTES = 1 << 20;

    /** Learning from a text costs more than coding it, so a sample stays this small until it is only a small share of its column. */
    private static final int SMALL_BYTES = 192 << 10;

    private static final int SMALL_SHARE = 16;
    private static final int LONGEST_TEXT = 32 << 10;

    private final BytesRefBuilder bytes = new BytesRefBuilder();

    /** For each text, its place in the column and where it ends among the bytes. */
    private final IntsRefBuilder places = new IntsRefBuilder();

    private final IntsRefBuilder ends = new IntsRefBuilder();
    private int oneIn = 1;

    /** The first text is always wanted. */
    boolean wants(int place) {
        return (Values.mix(place) & (oneIn - 1)) == 0;
    }

    void add(int place, BytesRef text) {
        if (text.length > 0) {
            keep(place, text.bytes, text.offset, Math.min(text.length, LONGEST_TEXT));
        }
        while (bytes.length() > mostBytes()) {
            thin();
        }
    }

    private int mostBytes() {
        return oneIn < SMALL_SHARE ? SMALL_BYTES : MOST_BYTES;
    }

    private void keep(int place, byte[] text, int from, int length) {
        // By themselves these grow by an eighth, which leaves nine times their size in garbage.
        if (bytes.length() + length > bytes.bytes().length) {
            bytes.grow(Math.max(bytes.length() + length, Math.min(3 * bytes.length(), mostBytes() + length)));
        }
        if (places.length() == places.ints().length) {
            places.grow(2 * places.length());
            ends.grow(2 * places.length());
        }
        bytes.append(text, from, length);
        places.append(place);
        ends.append(bytes.length());
    }

    private void thin() {
        oneIn *= 2;
        int count = places.length();
        bytes.clear();
        places.clear();
        ends.clear();
        for (int i = 0, from = 0; i < count; i++) {
            int to = ends.intAt(i);
            if (wants(places.intAt(i))) {
                keep(places.intAt(i), bytes.bytes(), from, to - from);
            }
            from = to;
        }
    }

    /** About how many of the column's texts each one here stands for. */
    int oneIn() {
        return oneIn;
    }

    BytesRef bytes() {
        return bytes.get();
    }

    /** The pieces of all its texts. */
    Pieces split(Grain grain) {
        Pieces pieces = new Pieces(bytes.bytes());
        for (int i = 0; i < ends.length(); i++) {
            split(grain, i == 0 ? 0 : ends.intAt(i - 1), ends.intAt(i), 1, pieces);
        }
        return pieces;
    }

    void split(Grain grain, int from, int to, int times, Pieces into) {
        for (int at = from, end; at < to; at = end) {
            end = grain.end(bytes.bytes(), at, to);
            into.add(at, end, times);
        }
    }
}
