package io.cutline.shard.shape;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Finds the style in which a source has spelled a value. It guesses from the text, and tries each guess. */
final class StyleFinder {
    private static final Style PLAIN = new Style(Style.TEXT, 0, 0);
    private static final Style FLAG = new Style(Style.FLAG, 0, 0);
    private static final Style DAY = new Style(Style.DAY, 0, Style.UTC);
    private static final int DAY_LENGTH = "2024-01-06".length();
    private static final int TIME_LENGTH = "2024-01-06T10:20:30".length();
    private static final int MOST_DIGITS_OF_A_SECOND = 9;
    private static final int MOST_DECIMALS = 40;

    private final BytesRefBuilder spelled;
    private Cell.Value value;
    private byte[] json;
    private int from;
    private int to;

    /** @param scratch is overwritten */
    StyleFinder(BytesRefBuilder scratch) {
        spelled = scratch;
    }

    /**
     * Null if there is none.
     *
     * @param usual to try first, or null. Many styles spell some numbers alike, and rows should agree on one
     */
    Style find(Cell.Value stored, Style usual, byte[] source, int start, int end) {
        value = stored;
        json = source;
        from = start;
        to = end;
        BytesRef text = value.text();
        if (text != null) {
            return Arrays.equals(text.bytes, text.offset, text.offset + text.length, json, from, to)
                    ? PLAIN
                    : ifItFits(new Style(Style.TEXT, 0, Escapes.habitsOf(json, from, to)));
        }
        if (to - from >= DAY_LENGTH && json[from + "2024".length()] == '-') {
            return to - from < TIME_LENGTH ? ifItFits(DAY) : ofTime();
        }
        if (usual != null && ifItFits(usual) != null) {
            return usual;
        }
        return from < to && json[from] > '9' ? ifItFits(FLAG) : ofNumber();
    }

    /** Where the text ends that the style last found spells. A time's zone comes after that. */
    int end() {
        return to;
    }

    private Style ofTime() {
        int point = from + TIME_LENGTH;
        int zone = point < to && json[point] == '.' ? Digits.end(json, point + 1, to) : point;
        int digits = Math.max(0, zone - point - 1);
        long quarters = 0;
        if (to - zone >= "+01".length()) {
            long minutes = to - zone >= "+0100".length() ? Digits.parse(json, to - 2, to) : 0;
            quarters = (4 * Digits.parse(json, zone + 1, zone + 3) + minutes / 15) * (json[zone] == '-' ? -1 : 1);
        }
        to = zone;
        byte kind = json[from + DAY_LENGTH] == ' ' ? Style.SPACED_TIME : Style.TIME;
        return digits > MOST_DIGITS_OF_A_SECOND || Math.abs(quarters) > Style.UTC
                ? null
                : ifItFits(new Style(kind, digits, Style.UTC + (int) quarters));
    }

    private Style ofNumber() {
        int significant = 0;
        int decimals = 0;
        for (int at = from; at < to; at++) {
            significant += Digits.isDigit(json[at]) && (significant > 0 || json[at] != '0') ? 1 : 0;
            decimals = json[at] == '.' ? to - at - 1 : decimals;
        }
        if (decimals > MOST_DECIMALS) {
            return null;
        }
        int least = decimals > 1 && json[to - 1] != '0' ? 1 : decimals;
        int scale = decimals + Digits.count(Math.abs(value.code())) - significant;
        Style found = scale < 0 || scale > Digits.MOST ? null : ifItFits(new Style(Style.SCALED, least, scale));
        found = found != null ? found : ifItFits(new Style(Style.SHORTEST, least, 0));
        return found != null ? found : ifItFits(new Style(Style.ROUNDED, decimals, 0));
    }

    private Style ifItFits(Style style) {
        spelled.clear();
        style.spell(value, spelled);
        return Arrays.equals(spelled.bytes(), 0, spelled.length(), json, from, to) ? style : null;
    }
}
