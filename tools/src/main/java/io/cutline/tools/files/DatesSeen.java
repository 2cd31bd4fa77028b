package io.cutline.tools.files;

import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the one spelling of the dates in a column of CSV. A spelling drops out at the first date that it does not read. Those in ISO 8601
 * may stand among any others, since they have one meaning, unless the spelling gives them another.
 */
final class DatesSeen {
    /** Spares other text the parsers. */
    private static final Pattern MAY_BE_USUAL = Pattern.compile("(?i)PART[-/. ]PART[-/., ] ?\\d\\d|\\d{8}(\\d{5})?$"
            .replace("PART", "(?:\\d{1,4}+|(?:jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)[a-z]*+)"));

    /** The years 1927 to 2064. */
    private static final Pattern SERIAL_DAY = Pattern.compile("[1-5]\\d{4}([.,]\\d+)?");

    /** The years 1982 to 2036. */
    private static final Pattern RECENT_SERIAL_DAY = Pattern.compile("[34]\\d{4}");

    /** A spelling, and how it has fared. */
    private static final class Candidate {
        final DateSpelling spelling;
        boolean hasRead;
        Cell firstMiss;
        Cell firstIsoLeftOver;
        boolean differsFromIso;

        /** Of every instant that it has read, so that two which agree are no ambiguity. */
        long digest;

        Candidate(DateSpelling spelling) {
            this.spelling = spelling;
        }

        boolean fits() {
            return hasRead && firstMiss == null && !(differsFromIso && firstIsoLeftOver != null);
        }
    }

    private final String column;

    /** Whether the one that is given is this column's own, so that no other may serve. */
    private final boolean isDecreed;

    private final List<Candidate> given;
    private final List<Candidate> usual = candidates(DateSpelling.USUAL);
    private final List<Candidate> all;
    private long count;
    private Cell firstIso;
    private Cell firstNotIso;

    /** Of those that have the form of ISO 8601. Unless all have a month in the day's place, it is only a bad cell. */
    private Cell firstWithoutMonth;

    private boolean mayHaveDayFirst = true;
    private Cell firstNumber;
    private int mostDigits;
    private boolean onlySerialDays = true;
    private boolean hasRecentSerialDay;
    private boolean hasMicroseconds;

    /**
     * @param own the spelling that the user or the index gives to this column
     * @param ofFile those that the user gives to no column in particular
     */
    DatesSeen(String column, Optional<DateSpelling> own, List<DateSpelling> ofFile) {
        this.column = column;
        isDecreed = own.isPresent();
        given = candidates(own.map(List::of).orElse(ofFile));
        all = Stream.concat(given.stream(), usual.stream()).toList();
    }

    private static List<Candidate> candidates(List<DateSpelling> spellings) {
        return spellings.stream().map(Candidate::new).toList();
    }

    /** False if the cell, which is no number, is no date either. */
    boolean add(Cell cell) {
        boolean isDate = DateSpelling.isStandard(cell.text()) ? addIso(cell) : addOther(cell, false);
        hasMicroseconds |= isDate && Digits.isFinerThanMilliseconds(cell.text());
        count += isDate ? 1 : 0;
        return isDate;
    }

    private boolean addIso(Cell cell) {
        firstIso = firstIso == null ? cell : firstIso;
        int yearEnd = cell.text().indexOf('-');
        mayHaveDayFirst = mayHaveDayFirst && isMonth(cell.text(), yearEnd + "-dd-".length());
        if (mayHaveDayFirst && firstWithoutMonth == null && !isMonth(cell.text(), yearEnd + 1)) {
            firstWithoutMonth = cell;
        }
        for (Candidate each : given) {
            Optional<Instant> read = each.firstMiss == null ? each.spelling.read(cell.text()) : Optional.empty();
            if (read.isPresent()) {
                note(each, read.get());
                each.differsFromIso |= !read.equals(DateSpelling.readStandard(cell.text()));
            } else if (each.firstIsoLeftOver == null
                    && DateSpelling.readStandard(cell.text()).isPresent()) {
                each.firstIsoLeftOver = cell;
            }
        }
        return true;
    }

    private static boolean isMonth(String text, int at) {
        return ChronoField.MONTH_OF_YEAR.range().isValidValue(Integer.parseInt(text, at, at + 2, 10));
    }

    /** @param counts whether it tells against the spellings that do not read it even if none does. A word is only a bad cell */
    private boolean addOther(Cell cell, boolean counts) {
        String text = cell.text();
        boolean mayBeUsual = MAY_BE_USUAL.matcher(text).lookingAt();
        if (!mayBeUsual && given.isEmpty() && !counts) {
            return false;
        }
        List<Candidate> missing = new ArrayList<>();
        boolean isRead = false;
        for (Candidate each : all) {
            if (each.firstMiss == null) {
                Optional<Instant> read =
                        mayBeUsual || given.contains(each) ? each.spelling.read(text) : Optional.empty();
                read.ifPresentOrElse(instant -> note(each, instant), () -> missing.add(each));
                isRead |= read.isPresent();
            }
        }
        if (!isRead && !counts && thatRead(text, mayBeUsual ? all : given).isEmpty()) {
            return false;
        }
        firstNotIso = firstNotIso == null || (!isRead && !missing.isEmpty()) ? cell : firstNotIso;
        missing.forEach(each -> each.firstMiss = cell);
        return true;
    }

    private static void note(Candidate candidate, Instant instant) {
        candidate.hasRead = true;
        candidate.digest = 1_000_003 * (1_000_003 * candidate.digest + instant.getEpochSecond()) + instant.getNano();
    }

    private static List<Candidate> thatRead(String text, List<Candidate> candidates) {
        return candidates.stream()
                .filter(each -> each.spelling.read(text).isPresent())
                .toList();
    }

    /** It is a date only if its column is one of dates. */
    void addNumber(Cell cell) {
        String text = cell.text();
        firstNumber = firstNumber == null ? cell : firstNumber;
        onlySerialDays = onlySerialDays && SERIAL_DAY.matcher(text).matches();
        hasRecentSerialDay |= onlySerialDays && RECENT_SERIAL_DAY.matcher(text).lookingAt();
        if (firstNotIso == null || all.stream().anyMatch(each -> each.firstMiss == null)) {
            mostDigits = Math.max(mostDigits, text.split("[.,]", 2)[0].length());
            addOther(cell, true);
        }
    }

    /** Of a column that has only numbers. Unless its name suggests days, the format may have been given for another column. */
    boolean areSerialDays(Heading heading) throws Ambiguity {
        boolean isOpen = hasRecentSerialDay && !heading.suggestsNumbers() && !heading.suggestsCodes();
        if (!onlySerialDays || !(heading.suggestsDays() || isOpen)) {
            return false;
        } else if (heading.suggestsDays()
                && given.stream().anyMatch(each -> each.spelling.pattern().equals(DateSpelling.SERIAL_DAY))) {
            return true;
        }
        throw new Ambiguity("%s, which may be a number or a spreadsheet's day; give %s, or --type '%s=long' or double"
                .formatted(firstNumber, DateOption.naming(column, DateSpelling.SERIAL_DAY), column));
    }

    String type() {
        return hasMicroseconds ? "date_nanos" : "date";
    }

    long count() {
        return count;
    }

    /** Before the fraction of its longest number. Columns that count one unit from one day have about as many. */
    int mostDigits() {
        return mostDigits;
    }

    /** The given spellings that read the whole column. */
    List<DateSpelling> givenThatFit() {
        return fitting(given).stream().map(each -> each.spelling).toList();
    }

    private static List<Candidate> fitting(List<Candidate> candidates) {
        return candidates.stream().filter(Candidate::fits).toList();
    }

    /** Empty if ISO 8601 is all that the column needs. */
    Optional<DateSpelling> spelling() throws Ambiguity {
        for (Candidate each : given) {
            if (each.differsFromIso && each.firstIsoLeftOver != null) {
                throw doubt(each.firstIsoLeftOver, List.of());
            }
        }
        List<Candidate> ofUser = fitting(given);
        List<Candidate> others = isDecreed && !ofUser.isEmpty() ? List.of() : fitting(usual);
        if (!ofUser.isEmpty()) {
            // Nearly any digits are a count, so that such a format fits them shows nothing.
            List<Candidate> rivals = ofUser.stream().anyMatch(each -> each.spelling.countsUnits())
                    ? Stream.concat(ofUser.stream(), others.stream()).toList()
                    : ofUser;
            if (rivals.stream().anyMatch(each -> each.digest != ofUser.getFirst().digest)) {
                throw doubt(firstNotIso == null ? firstIso : firstNotIso, rivals);
            }
            return Optional.of(ofUser.getFirst().spelling);
        } else if (mayHaveDayFirst && firstWithoutMonth != null) {
            throw doubt(firstWithoutMonth, candidates(List.of(DateSpelling.of("yyyy-dd-MM"))));
        } else if (firstNotIso == null) {
            return Optional.empty();
        } else if (isDecreed
                || others.size() != 1
                || others.getFirst().spelling.lacksCentury()
                || given.stream().anyMatch(each -> each.spelling.isLike(others.getFirst().spelling))) {
            throw doubt(isDecreed ? given.getFirst().firstMiss : firstNotIso, others);
        }
        return Optional.of(others.getFirst().spelling);
    }

    private Ambiguity doubt(Cell cell, List<Candidate> fitting) {
        List<Candidate> readers = fitting.isEmpty() ? thatRead(cell.text(), usual) : fitting;
        String patterns = readers.isEmpty() && firstNumber != null
                ? "'epoch_millis', 'epoch_second', 'serial_day' or another"
                : readers.stream()
                        .map(each -> "'" + each.spelling.pattern() + "'")
                        .distinct()
                        .collect(Collectors.joining(" or "));
        return new Ambiguity(
                "%s, and the column does not show which date that is; give %s%s, with || between patterns if it mixes several, or %s"
                        .formatted(
                                cell,
                                DateOption.naming(column, "PATTERN"),
                                patterns.isEmpty() ? "" : " for the pattern " + patterns,
                                cell.asText()));
    }
}
