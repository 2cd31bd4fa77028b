package io.cutline.simulation;

import java.util.List;
import java.util.stream.IntStream;

/** Values that a hostile client would send to a hash table. */
public final class Collisions {
    /** A sound table takes these in about a second. One in which they collide takes many minutes. */
    public static final int SECONDS_ALLOWED = 60;

    private static final int PIECES = 19;

    private Collisions() {}

    /** Half a million different strings with one hash code, since "Aa" and "BB" have the same. */
    public static List<String> strings() {
        return IntStream.range(0, 1 << PIECES).mapToObj(Collisions::string).toList();
    }

    private static String string(int number) {
        StringBuilder text = new StringBuilder();
        for (int piece = 0; piece < PIECES; piece++) {
            text.append((number >>> piece & 1) == 0 ? "Aa" : "BB");
        }
        return text.toString();
    }
}
