package io.cutline.shard.shape;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.UnicodeUtil;

/** The habits that writers of JSON have in escaping strings, as bits. What they spell is fixed, as for any {@link Style}. */
final class Escapes {
    /** Quotes, backslashes and control characters, in their short forms where they have one. Without this nothing is escaped. */
    private static final int NEEDED = 1;

    private static final int BEYOND_ASCII = 2;
    private static final int CAPITALS = 4;
    private static final int SLASHES = 8;
    private static final int TAGS = 16;
    private static final int ATTRIBUTES = 32;

    private static final String SHORTENED = "\"\\/\b\f\n\r\t";
    private static final String SHORT_FORMS = "\"\\/bfnrt";
    private static final int HEX_DIGITS = 4;

    private Escapes() {}

    /** A guess, from a string as its source has it. */
    static int habitsOf(byte[] json, int from, int to) {
        int habits = 0;
        for (int at = from; at < to - 1; at++) {
            if (json[at] == '\\') {
                at++;
                habits |= NEEDED | (json[at] == '/' ? SLASHES : 0);
                habits |= json[at] == 'u' && at + HEX_DIGITS < to ? habitsOfHex(json, at + 1) : 0;
            }
        }
        return habits;
    }

    private static int habitsOfHex(byte[] json, int from) {
        int habits = 0;
        int character = 0;
        for (int at = from; at < from + HEX_DIGITS; at++) {
            habits |= json[at] >= 'A' && json[at] <= 'F' ? CAPITALS : 0;
            character = 16 * character + Character.digit(json[at], 16);
        }
        return habits | habitThatEscapes(character);
    }

    private static int habitThatEscapes(int character) {
        return switch (character) {
            case '"', '\\' -> NEEDED;
            case '/' -> SLASHES;
            case '<', '>', '&' -> TAGS;
            case '=', '\'' -> ATTRIBUTES;
            default -> character < ' ' ? NEEDED : character > '~' ? BEYOND_ASCII : 0;
        };
    }

    static void spell(BytesRef text, int habits, BytesRefBuilder out) {
        int end = text.offset + text.length;
        int copied = text.offset;
        for (int at = habits == 0 ? end : copied; at < end; ) {
            if ((habitThatEscapes(Byte.toUnsignedInt(text.bytes[at])) & habits) == 0) {
                at++;
                continue;
            }
            out.append(text.bytes, copied, at - copied);
            UnicodeUtil.UTF8CodePoint next = UnicodeUtil.codePointAt(text.bytes, at, null);
            for (char unit : Character.toChars(next.codePoint)) {
                escape(unit, (habits & CAPITALS) == 0 ? "0123456789abcdef" : "0123456789ABCDEF", out);
            }
            at += next.numBytes;
            copied = at;
        }
        out.append(text.bytes, copied, end - copied);
    }

    private static void escape(char unit, String hex, BytesRefBuilder out) {
        out.append((byte) '\\');
        int shortened = SHORTENED.indexOf(unit);
        if (shortened >= 0) {
            out.append((byte) SHORT_FORMS.charAt(shortened));
            return;
        }
        out.append((byte) 'u');
        for (int shift = 12; shift >= 0; shift -= 4) {
            out.append((byte) hex.charAt((unit >> shift) & 15));
        }
    }
}
