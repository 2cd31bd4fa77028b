package io.cutline.tools.files;

import java.math.BigInteger;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** What the numbers in one column of CSV say of how they are spelled. */
final class NumbersSeen {
    /** Programs write an exponent with a sign, or after a fraction. */
    private static final Pattern BARE_EXPONENT = Pattern.compile("\\d+[eE]\\d+");

    private static final Pattern SECTION = Pattern.compile("\\d{1,3}\\.[1-9]0?");
    private static final Pattern VERSION = Pattern.compile("\\d\\d?(\\.(0|[1-9]\\d?))?");
    private static final double HALF_A_CENT = 0.005;

    /** Rounding explains at most this share of a total. Else small counts would all be near their sum. */
    private static final double MOST_ROUNDED = 0.01;

    /** The same share, where no label suggests a total. */
    private static final double UNLABELLED_ROUNDING = 0.001;

    /** Of a sum of doubles, as a share of it. */
    private static final double ADDING_ERROR = 1e-10;

    private final Map<DecimalMark, Reading> readings = new EnumMap<>(DecimalMark.class);
    private final boolean markIsGiven;
    private final Map<String, Cell> sections = new HashMap<>();
    private long count;
    private long subtotals;
    private Cell firstWithMark;
    private Cell firstBareExponent;
    private Cell firstSpareZero;
    private boolean onlyVersions = true;

    /** The column under one decimal mark. */
    private static final class Reading {
        Cell firstMisfit;
        boolean hasFraction;
        boolean exceedsLong;
        double sum;
        long nonZero;
        double first = Double.NaN;
        double last;
        int places;

        /** Of the rows that each had a subtotal to themselves. */
        double subtotalled;
    }

    NumbersSeen(Optional<DecimalMark> given) {
        markIsGiven = given.isPresent();
        for (DecimalMark mark : DecimalMark.values()) {
            if (given.orElse(mark) == mark) {
                readings.put(mark, new Reading());
            }
        }
    }

    /** False if the cell is no number under any mark. */
    boolean add(Cell cell) {
        String text = cell.text();
        boolean hasMark = DecimalMark.POINT.isIn(text) || DecimalMark.COMMA.isIn(text);
        Optional<String> withPoint = DecimalMark.POINT.read(text);
        Map<DecimalMark, Optional<String>> values = Map.of(
                DecimalMark.POINT, withPoint, DecimalMark.COMMA, hasMark ? DecimalMark.COMMA.read(text) : withPoint);
        if (readings.keySet().stream().allMatch(mark -> values.get(mark).isEmpty())) {
            return false;
        }
        count++;
        boolean bareExponent = !hasMark && BARE_EXPONENT.matcher(text).matches();
        firstWithMark = firstWithMark == null && hasMark ? cell : firstWithMark;
        firstBareExponent = firstBareExponent == null && bareExponent ? cell : firstBareExponent;
        onlyVersions = onlyVersions && VERSION.matcher(text).matches();
        if (firstSpareZero == null && DecimalMark.POINT.isIn(text) && text.endsWith("0")) {
            firstSpareZero = cell;
        }
        if (hasMark && SECTION.matcher(text).matches()) {
            sections.putIfAbsent(text, cell);
        }
        readings.forEach((mark, reading) -> note(reading, cell, values.get(mark), bareExponent));
        return true;
    }

    private static void note(Reading reading, Cell cell, Optional<String> value, boolean bareExponent) {
        if (value.isEmpty()) {
            reading.firstMisfit = reading.firstMisfit == null ? cell : reading.firstMisfit;
            return;
        }
        String number = value.get();
        boolean whole = number.indexOf('.') < 0 && number.indexOf('e') < 0 && number.indexOf('E') < 0;
        reading.hasFraction |= !whole && !bareExponent;
        reading.last = Double.parseDouble(number);
        reading.first = Double.isNaN(reading.first) ? reading.last : reading.first;
        reading.sum += reading.last;
        reading.nonZero += reading.last == 0 ? 0 : 1;
        int point = number.indexOf('.');
        reading.places = Math.max(reading.places, point < 0 ? 0 : number.length() - point - 1);
        reading.exceedsLong |=
                whole && Math.abs(reading.last) >= 0x1p63 && new BigInteger(number).bitLength() >= Long.SIZE;
    }

    long count() {
        return count;
    }

    /** Whether they could all be codes, as they have no point or comma. */
    boolean arePlain() {
        return firstWithMark == null;
    }

    /** Whether the last is the sum of the others, of those that are no subtotals, or of those since the last subtotal. */
    boolean endWithTheirSum() {
        for (Reading reading : readings.values()) {
            double others = reading.sum - reading.last;
            if (isSum(reading, reading.last, others, count - 1)
                    || isSum(reading, reading.last, others - reading.subtotalled, count - 1 - subtotals)
                    || isSum(reading, reading.last, others - 2 * reading.subtotalled, count - 1 - 2 * subtotals)) {
                return true;
            }
        }
        return false;
    }

    boolean beginWithTheirSum() {
        return readings.values().stream()
                .anyMatch(reading -> isSum(reading, reading.first, reading.sum - reading.first, count - 1));
    }

    /** How many other numbers there are, without zeros, if they add up to so many times that cell of this column. Or else 0. */
    long termsOf(String cell, int times) {
        for (var each : readings.entrySet()) {
            Reading reading = each.getValue();
            double own = each.getKey().read(cell).map(Double::parseDouble).orElse(0.0);
            double rounding = reading.places == 0 ? 0 : reading.nonZero * 0.5 * Math.pow(10, -reading.places);
            double tolerance = Math.clamp(rounding, ADDING_ERROR * Math.abs(own), UNLABELLED_ROUNDING * Math.abs(own));
            if (own != 0 && reading.firstMisfit == null && Math.abs(reading.sum - (times + 1) * own) <= tolerance) {
                return reading.nonZero - 1;
            }
        }
        return 0;
    }

    /** A spreadsheet saves numbers as it shows them, so each may be off by half of its last place. */
    private static boolean isSum(Reading reading, double total, double sum, long rows) {
        if (rows < 2 || total == 0) {
            return false;
        }
        double gap = Math.abs(total - sum);
        return gap < HALF_A_CENT
                || (gap <= MOST_ROUNDED * Math.abs(total) && gap < (rows + 1) * 0.5 * Math.pow(10, -reading.places));
    }

    /** Whether there are just two since the last subtotal, and they are equal. */
    boolean endWithALonePair() {
        return count - 2 * subtotals == 2
                && readings.values().stream()
                        .anyMatch(reading -> reading.firstMisfit == null
                                && Math.abs(reading.sum - 2 * (reading.subtotalled + reading.last)) < HALF_A_CENT);
    }

    void takeLastForSubtotal() {
        subtotals++;
        readings.values().forEach(reading -> reading.subtotalled += reading.last);
    }

    /** The mark that fractions in this column have, if the other cannot be meant. */
    Optional<DecimalMark> provenMark() {
        var fitting = readings.keySet().stream().filter(this::fits).toList();
        return fitting.size() == 1 && readings.get(fitting.getFirst()).hasFraction
                ? Optional.of(fitting.getFirst())
                : Optional.empty();
    }

    private boolean fits(DecimalMark mark) {
        return readings.get(mark).firstMisfit == null;
    }

    /**
     * @param usual for files with this delimiter. Only where that is a comma is {@code 1,5} taken for a number, and not a list
     * @param ofFile what the other columns have proved
     */
    DecimalMark mark(DecimalMark usual, Optional<DecimalMark> ofFile) throws Ambiguity {
        if (markIsGiven || arePlain()) {
            return readings.keySet().iterator().next();
        }
        return provenMark()
                .filter(mark -> mark == DecimalMark.POINT || mark == usual)
                .or(() -> ofFile.filter(mark -> mark == usual && fits(mark)))
                .orElseThrow(() -> new Ambiguity(
                        "%s, where a point or a comma may begin a fraction or part thousands; give --decimal point or --decimal comma, or %s"
                                .formatted(misfit(DecimalMark.POINT).orElse(firstWithMark), firstWithMark.asText())));
    }

    private Optional<Cell> misfit(DecimalMark mark) {
        return Optional.ofNullable(readings.get(mark).firstMisfit);
    }

    /** Of a column that has only numbers. */
    String type(DecimalMark mark, Heading heading) throws Ambiguity {
        Reading reading = readings.get(mark);
        if (firstBareExponent != null) {
            throw codeOrNumber(firstBareExponent);
        } else if (!reading.hasFraction) {
            return reading.exceedsLong ? "keyword" : "long";
        } else if (firstSpareZero != null
                && (heading.suggestsCodes() || (!heading.suggestsNumbers() && mayBeVersions()))) {
            throw codeOrNumber(firstSpareZero);
        }
        // Amounts have as many places throughout, or no spare zeros. Versions and sections go 1.1, 1.9, 1.10.
        for (Cell cell : sections.values()) {
            String text = cell.text();
            if (text.endsWith("0")
                    && (sections.containsKey(text.substring(0, text.length() - 1))
                            || (text.endsWith(".10") && sections.containsKey(text.replace(".10", ".9"))))) {
                throw codeOrNumber(cell);
            }
        }
        return "double";
    }

    /** Whether there is a 1.10, or a 1.20 beside a 2.3, and nothing that is no version. */
    private boolean mayBeVersions() {
        Set<String> texts = sections.keySet();
        return onlyVersions
                && (texts.stream().anyMatch(text -> text.endsWith(".10") && !text.startsWith("0"))
                        || texts.stream()
                                        .map(text -> text.endsWith("0"))
                                        .distinct()
                                        .count()
                                > 1);
    }

    private static Ambiguity codeOrNumber(Cell cell) {
        return new Ambiguity("%s, which may be a code or a number; give %s or --type '%s=double'"
                .formatted(cell, cell.asText(), cell.column()));
    }
}
