package io.cutline.shard.codec;

import io.cutline.core.expr.value.Values;
import java.util.Arrays;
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

    /** So many equal neighbours, as shapes mostly are, are kept once. They are dropped together, so more would make it uneven. */
    private static final int MOST_REPEATS = 8;

    private final BytesRefBuilder bytes = new BytesRefBuilder();

    /** For each text, its place in the column and where it ends among the bytes. */
    private final IntsRefBuilder places = new IntsRefBuilder();

    private final IntsRefBuilder ends = new IntsRefBuilder();
    private final IntsRefBuilder times = new IntsRefBuilder();

    /** Of all its texts, each as often as it came. */
    private int length;

    private int oneIn = 1;

    /** The first text is always wanted. */
    boolean wants(int place) {
        return (Values.mix(place) & (oneIn - 1)) == 0;
    }

    void add(int place, BytesRef text) {
        int taken = Math.min(text.length, LONGEST_TEXT);
        int last = ends.length() - 1;
        if (last >= 0
                && times.intAt(last) < MOST_REPEATS
                && Arrays.equals(
                        bytes.bytes(), startOf(last), bytes.length(), text.bytes, text.offset, text.offset + taken)) {
            times.setIntAt(last, times.intAt(last) + 1);
            length += taken;
        } else if (taken > 0) {
            keep(place, text.bytes, text.offset, taken, 1);
        }
        while (length > mostBytes()) {
            thin();
        }
    }

    private int startOf(int text) {
        return text == 0 ? 0 : ends.intAt(text - 1);
    }

    private int mostBytes() {
        return oneIn < SMALL_SHARE ? SMALL_BYTES : MOST_BYTES;
    }

    private void keep(int place, byte[] text, int from, int size, int repeats) {
        // By themselves these grow by an eighth, which leaves nine times their size in garbage.
        if (bytes.length() + size > bytes.bytes().length) {
            bytes.grow(Math.max(bytes.length() + size, Math.min(3 * bytes.length(), mostBytes() + size)));
        }
        if (places.length() == places.ints().length) {
            places.grow(2 * places.length());
            ends.grow(2 * places.length());
            times.grow(2 * places.length());
        }
        bytes.append(text, from, size);
        times.append(repeats);
        length += size * repeats;
        places.append(place);
        ends.append(bytes.length());
    }

    private void thin() {
        oneIn *= 2;
        int count = places.length();
        bytes.clear();
        places.clear();
        ends.clear();
        times.clear();
        length = 0;
        for (int i = 0, from = 0; i < count; i++) {
            int to = ends.intAt(i);
            if (wants(places.intAt(i))) {
                keep(places.intAt(i), bytes.bytes(), from, to - from, times.intAt(i));
            }
            from = to;
        }
    }

    /** About how many of the column's texts each one here stands for. */
    int oneIn() {
        return oneIn;
    }

    /** Of all its texts, as if none were repeated. */
    int length() {
        return length;
    }

    BytesRef bytes() {
        return bytes.get();
    }

    /** The pieces of all its texts. */
    Pieces split(Grain grain) {
        Pieces pieces = new Pieces(bytes.bytes());
        for (int i = 0; i < ends.length(); i++) {
            split(grain, startOf(i), ends.intAt(i), times.intAt(i), pieces);
        }
        return pieces;
    }

    void split(Grain grain, int from, int to, int uses, Pieces into) {
        for (int at = from, end; at < to; at = end) {
            end = grain.end(bytes.bytes(), at, to);
            into.add(at, end, uses);
        }
    }
}
