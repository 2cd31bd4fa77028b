package io.cutline.acceptance.sql;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Five tables of one shape, from empty to a few hundred rows, with NULLs, duplicates, a hot key and awkward values.
 *
 * <p>The doubles are small multiples of a quarter, so their sums are exact in any order.
 */
final class RandomTables {
    static final List<String> NAMES = List.of("big", "mid", "few", "tiny", "bare");
    static final List<Integer> SIZES = List.of(400, 150, 30, 5, 0);

    /** Two spellings of é, and a char above the surrogates beside a pair of them, which UTF-16 orders wrongly. */
    private static final List<String> ODD_TEXT = List.of(
            "",
            " ",
            "a",
            "A",
            "a ",
            "é",
            "e\u0301",
            "ß",
            "İ",
            "\uFF5E",
            "\uD83D\uDE00",
            "日本",
            "a%",
            "a_",
            "o'k",
            "1",
            "07");

    private static final List<Long> ODD_LONGS =
            List.of(Long.MIN_VALUE, Long.MAX_VALUE, 1L << 53, (1L << 53) + 1, 1L << 32, (1L << 32) + 1, -1L);
    private static final List<String> WORDS = List.of("red", "Green", "blue", "steel", "bolt", "NUT", "7");

    private RandomTables() {}

    static List<Table> generate(Dice dice) {
        return IntStream.range(0, NAMES.size())
                .mapToObj(table -> Table.of(
                        NAMES.get(table),
                        "id integer, j integer, k long, x double, s keyword, t text, f boolean, ts date",
                        IntStream.range(0, SIZES.get(table))
                                .mapToObj(id -> row(dice, id))
                                .toList()))
                .toList();
    }

    private static List<Object> row(Dice dice, int id) {
        List<Object> row = new ArrayList<>(List.of(
                id, dice.below(12) - 3, key(dice), real(dice), text(dice), words(dice), dice.percent(60), time(dice)));
        for (int column = 1; column < row.size(); column++) {
            if (dice.percent(12)) {
                row.set(column, null);
            }
        }
        return row;
    }

    /** One value is hot, some are common, and there are more of the rest than a filter of 65 terms holds. */
    private static int skewed(Dice dice) {
        return dice.percent(10) ? 3 : dice.below(dice.percent(40) ? 12 : 200);
    }

    static long key(Dice dice) {
        return dice.percent(6) ? dice.pick(ODD_LONGS) : skewed(dice);
    }

    static double real(Dice dice) {
        return (dice.percent(15) ? -1.0 : 1.0) * (dice.percent(70) ? skewed(dice) : dice.below(40) / 4.0);
    }

    static String text(Dice dice) {
        return dice.percent(25) ? dice.pick(ODD_TEXT) : dice.pick("", "k", "k") + skewed(dice);
    }

    static String words(Dice dice) {
        return String.join(dice.pick(" ", ", "), dice.several(3, () -> dice.pick(WORDS)));
    }

    static String time(Dice dice) {
        LocalDateTime start = LocalDateTime.of(dice.percent(10) ? 1969 : 2024, 2, 27, 0, 0);
        return start.plusHours(12L * skewed(dice))
                .plusNanos(dice.percent(10) ? 1_000_000 : 0)
                .format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }
}
