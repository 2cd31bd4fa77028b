package io.cutline.tools.files;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** What the numbers in one column of CSV say of how they are spelled. */
final class NumbersSeen {
    /** Programs write an exponent with a sign, or after a fraction. */
    private static final Pattern BARE_EXPONENT = Pattern.compile("\\d+[eE]\\d+");

    private static final Pattern SECTION = Pattern.compile("\\d{1,3}\\.[1-9]0?");
    static final int ALWAYS_EXACT_DIGITS = 15;
    private static final double HALF_A_CENT = 0.005;

    private final Map<DecimalMark, Reading> readings = new EnumMap<>(DecimalMark.class);
    private final boolean markIsGiven;
    private final Map<String, Cell> sections = new HashMap<>();
    private long count;
    private Cell firstWithMark;
    private Cell firstBareExponent;

    /** The column under one decimal mark. */
    private static final class Reading {
        Cell firstMisfit;
        Cell firstRounded;
        boolean hasFraction;
        boolean exceedsLong;
        double sum;
        double last;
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
        reading.sum += reading.last;
        if (number.length() > ALWAYS_EXACT_DIGITS) {
            reading.exceedsLong |= whole && new BigInteger(number).bitLength() >= Long.SIZE;
            if (reading.firstRounded == null && Proposal.isRoundedByDouble(new BigDecimal(number))) {
                reading.firstRounded = cell;
            }
        }
    }

    long count() {
        return count;
    }

    /** Whether they could all be codes, as they have no point or comma. */
    boolean arePlain() {
        return firstWithMark == null;
    }

    boolean endWithTheirSum() {
        return count > 2
                && readings.values().stream()
                        .anyMatch(each -> each.last != 0 && Math.abs(each.sum - 2 * each.last) < HALF_A_CENT);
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
    String type(DecimalMark mark) throws Ambiguity {
        Reading reading = readings.get(mark);
        if (firstBareExponent != null) {
            throw codeOrNumber(firstBareExponent);
        } else if (!reading.hasFraction) {
            return reading.exceedsLong ? "keyword" : "long";
        } else if (reading.firstRounded != null) {
            throw Proposal.rounded(reading.firstRounded);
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

    private static Ambiguity codeOrNumber(Cell cell) {
        return new Ambiguity("%s, which may be a code or a number; give %s or --type '%s=double'"
                .formatted(cell, cell.asText(), cell.column()));
    }
}
