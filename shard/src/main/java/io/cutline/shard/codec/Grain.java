package io.cutline.shard.codec;

import io.cutline.shard.shape.Shape;
import java.util.List;

/**
 * A way to split text into pieces that may get codes. A piece that is too rare for one is split by the next finer grain, and at last
 * into bytes. Readers know nothing of grains, so these may change.
 */
enum Grain {
    /** Of a {@link Shape}, or a value of the residue. */
    RUN(8, 96 << 10),
    /** About four slots, so that one missing field spoils only its own part of a long run. */
    SLOTS(16, 32 << 10),
    /** With the text before it. */
    SLOT(1, 96 << 10),
    /** Letters and digits, or what lies between them. */
    WORD(2, 256 << 10),
    /** Two bytes of ASCII, or one character beyond it. */
    PAIR(12, 16 << 10);

    static final List<Grain> OF_SHAPES = List.of(values());
    static final List<Grain> OF_TEXTS = List.of(WORD, PAIR);

    private static final boolean[] LETTERS = new boolean[256];

    static {
        for (int character = 0; character < LETTERS.length; character++) {
            LETTERS[character] = character > Byte.MAX_VALUE || Character.isLetterOrDigit(character);
        }
    }

    /** How often a piece must be expected to come again, to pay for its place in the table. */
    final int leastRepeats;

    /** Of all its pieces in one table. */
    final int mostBytes;

    Grain(int leastRepeats, int mostBytes) {
        this.leastRepeats = leastRepeats;
        this.mostBytes = mostBytes;
    }

    /** Where the piece that starts at {@code from} ends. */
    int end(byte[] text, int from, int to) {
        return switch (this) {
            case RUN -> endOfRun(text, from, to);
            case SLOTS -> endOfSlots(text, from, to);
            case SLOT -> endOfSlot(text, from, to);
            case WORD -> endOfWord(text, from, to);
            case PAIR -> endOfPair(text, from, to);
        };
    }

    /** Whether a piece that starts so is a word. One space between two words that have codes takes no bits. */
    boolean isWord(byte first) {
        return this == WORD && isLetter(first);
    }

    private static boolean isLetter(byte character) {
        return LETTERS[Byte.toUnsignedInt(character)];
    }

    private static int endOfRun(byte[] text, int from, int to) {
        int mark = Shape.nextMark(text, from + 1, to, Shape.RUN_END);
        return mark < to && text[mark] == Shape.RUN_END ? mark + 1 : mark;
    }

    /** The end of a slot's name decides, so that rows split alike whatever else they have. */
    private static int endOfSlots(byte[] text, int from, int to) {
        int end = endOfSlot(text, from, to);
        while (end < to && (end - from < 4 || (text[end - 2] + text[end - 3] + text[end - 4]) % 4 != 0)) {
            end = endOfSlot(text, end, to);
        }
        return end;
    }

    private static int endOfSlot(byte[] text, int from, int to) {
        return Math.min(to, Shape.nextMark(text, from + 1, to, Shape.SLOT_END) + 1);
    }

    private static int endOfWord(byte[] text, int from, int to) {
        boolean letters = isLetter(text[from]);
        int end = from + 1;
        while (end < to && isLetter(text[end]) == letters) {
            end++;
        }
        return end;
    }

    private static int endOfPair(byte[] text, int from, int to) {
        if (text[from] >= 0) {
            return from + 1 < to && text[from + 1] >= 0 ? from + 2 : from + 1;
        }
        // The ones that lead a character's first byte count its bytes.
        return Math.min(to, from + Math.min(4, Integer.numberOfLeadingZeros(~(text[from] << 24))));
    }
}
