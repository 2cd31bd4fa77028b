package io.cutline.tools.files;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What the dates in one column of CSV say of how they are spelled. */
final class DatesSeen {
    /** Spares other text the parsers. */
    private static final Pattern MAY_BE_USUAL = Pattern.compile("(?i)PART[-/. ]PART[-/., ] ?\\d\\d"
            .replace("PART", "(?:\\d{1,4}+|(?:jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)[a-z]*+)"));

    private static final Pattern DIGITS = Pattern.compile("-?\\d+");
    private static final Pattern DAY_IN_DIGITS = Pattern.compile("[12]\\d{3}(0[1-9]|1[0-2])[0-3]\\d");

    /** As milliseconds these are the years 2001 to 2286, and no other way to write a time has so many. */
    private static final int DIGITS_OF_MILLISECONDS = 13;

    /** The years 1927 to 2064. */
    private static final Pattern SERIAL_DAY = Pattern.compile("[1-5]\\d{4}([.,]\\d+)?");

    /** The years 1982 to 2036. */
    private static final Pattern RECENT_SERIAL_DAY = Pattern.compile("[34]\\d{4}");

    private final List<DateSpelling> given;
    private List<DateSpelling> fitting = DateSpelling.USUAL;
    private long count;
    private Cell firstNotIso;
    private Cell firstDayInDigits;
    private Cell firstOtherNumber;
    private boolean hasMilliseconds;
    private boolean onlySerialDays = true;
    private boolean hasRecentSerialDay;
    private boolean hasMicroseconds;

    DatesSeen(List<DateSpelling> given) {
        this.given = given;
    }

    /** False if the cell, which is no number, is no date either. */
    boolean add(Cell cell) {
        String text = cell.text();
        hasMicroseconds = hasMicroseconds || Digits.isFinerThanMilliseconds(text);
        boolean usual = MAY_BE_USUAL.matcher(text).lookingAt();
        if ((usual && DateSpelling.ISO.read(text).isPresent())
                || (!given.isEmpty() && !thatRead(text, given).isEmpty())) {
            count++;
            return true;
        } else if (!usual) {
            return false;
        }
        List<DateSpelling> left = thatRead(text, fitting);
        if (left.isEmpty() && thatRead(text, DateSpelling.USUAL).isEmpty()) {
            return false;
        }
        firstNotIso = firstNotIso == null || (left.isEmpty() && !fitting.isEmpty()) ? cell : firstNotIso;
        fitting = left;
        count++;
        return true;
    }

    private static List<DateSpelling> thatRead(String text, List<DateSpelling> spellings) {
        return spellings.stream().filter(each -> each.read(text).isPresent()).toList();
    }

    /** It is a date only if its column is one of dates. */
    void addNumber(Cell cell) {
        onlySerialDays = onlySerialDays && SERIAL_DAY.matcher(cell.text()).matches();
        hasRecentSerialDay |=
                onlySerialDays && RECENT_SERIAL_DAY.matcher(cell.text()).lookingAt();
        if (DAY_IN_DIGITS.matcher(cell.text()).matches()) {
            firstDayInDigits = firstDayInDigits == null ? cell : firstDayInDigits;
        } else {
            firstOtherNumber = firstOtherNumber == null ? cell : firstOtherNumber;
            hasMilliseconds |= cell.text().length() == DIGITS_OF_MILLISECONDS
                    && DIGITS.matcher(cell.text()).matches();
        }
    }

    /** Of a column that has only numbers. Unless its name suggests days, the format may have been given for another column. */
    boolean areSerialDays(Heading heading) throws Ambiguity {
        boolean isOpen = hasRecentSerialDay && !heading.suggestsNumbers() && !heading.suggestsCodes();
        if (!onlySerialDays || !(heading.suggestsDays() || isOpen)) {
            return false;
        } else if (heading.suggestsDays()
                && given.stream().anyMatch(each -> each.pattern().equals(DateSpelling.SERIAL_DAY))) {
            return true;
        }
        throw new Ambiguity(
                "%1$s, which may be a number or a spreadsheet's day; give --date-format %2$s --type '%3$s=date', or --type '%3$s=long' or double"
                        .formatted(firstOtherNumber, DateSpelling.SERIAL_DAY, firstOtherNumber.column()));
    }

    String type() {
        return hasMicroseconds ? "date_nanos" : "date";
    }

    long count() {
        return count;
    }

    /** Those that the column's cells are read by, in turn. */
    List<DateSpelling> spellings() throws Ambiguity {
        List<DateSpelling> chosen = new ArrayList<>(given);
        chosen.add(DateSpelling.ISO);
        if (firstNotIso != null) {
            if (fitting.size() != 1 || fitting.getFirst().lacksCentury()) {
                throw new Ambiguity("%s, and the column does not show which date that is; give --date-format %s, or %s"
                        .formatted(
                                firstNotIso,
                                (fitting.isEmpty() ? thatRead(firstNotIso.text(), DateSpelling.USUAL) : fitting)
                                        .stream()
                                                .map(each -> "'" + each.pattern() + "'")
                                                .collect(Collectors.joining(" or ")),
                                firstNotIso.asText()));
            } else if (given.stream().noneMatch(each -> isAlike(each, fitting.getFirst()))) {
                chosen.add(fitting.getFirst());
            }
        }
        if (given.stream().anyMatch(each -> each.pattern().startsWith("epoch"))) {
            return chosen;
        } else if (firstOtherNumber == null) {
            chosen.add(DateSpelling.DIGITS);
        } else if (hasMilliseconds && firstDayInDigits == null) {
            chosen.add(DateSpelling.MILLISECONDS);
        } else if (thatRead(firstOtherNumber.text(), given).isEmpty()) {
            throw new Ambiguity(
                    firstOtherNumber
                            + ", a column of dates, and does not show what it counts; give --date-format epoch_millis, epoch_second or serial_day, or a pattern");
        }
        return chosen;
    }

    /** Whether they differ only in the order of their parts, so that one column cannot mean both. */
    private static boolean isAlike(DateSpelling one, DateSpelling other) {
        return one.pattern().replaceAll("[dMy]", "").equals(other.pattern().replaceAll("[dMy]", ""));
    }
}
