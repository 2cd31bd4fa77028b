package io.cutline.tools.files;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Sees every cell of one column of CSV, and then says how to read them, or what it cannot tell. */
final class ColumnSurvey {
    private static final Set<String> NUMBER_TYPES = Set.of(
            "long", "integer", "short", "byte", "unsigned_long", "double", "float", "half_float", "scaled_float");

    /** A capital F alone is more often a grade or a sex. */
    private static final Pattern BOOLEAN = Pattern.compile("t|f|(?i:true|false)");

    private static final Pattern CODE = Pattern.compile("(?=\\D*\\d)[+\\w][-\\w/ ]*\\w");
    private static final Pattern ADDRESS = Pattern.compile("[12]\\d\\d(\\.[12]\\d\\d){3}");

    /** A number with a currency, a unit or an accountant's sign. */
    private static final Pattern AMOUNT = Pattern.compile(
            "(?=.*[-%(\\p{Sc}\\p{L}]|\\+\\d+[.,]\\d{1,6}$)(\\p{Lu}{3}\\h(?=.*[.,]\\d\\d$))?\\(?[-+\u2212]?(\\p{Lu}{0,2}\\p{Sc}\\h*-?)?\\d[\\d.,'\u00a0\u202f]*"
                    + "(( \\d{3}){0,6}([.,]\\d+)?\\h?[%\\p{Sc}]|\\h\\p{Ll}{1,3}|\\h\\p{Lu}{3}|\\h?[CD][Rr])?[-)]?");

    /** Three times three digits are more often a telephone number. */
    private static final Pattern SPACED = Pattern.compile("(?!.{11}$)-?[1-9]\\d{0,2}( \\d{3}){1,6}");

    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

    /** How databases and spreadsheets write that there is no value. */
    private static final Set<String> DUMPED_NULLS =
            Set.of(Backslashes.NULL, "NULL", "null", "(null)", "#N/A", "NaN", "<NA>");

    /** Namibia, North America, or R's missing value. */
    private static final String NA = "NA";

    private final String name;
    private final Heading heading;
    private final String missing;
    private final NumbersSeen numbers;
    private final DatesSeen dates;
    private final Set<String> someWords = new HashSet<>();
    private final Lookalikes oddDates = new Lookalikes(DateSpelling::mayBeDate);
    private final Lookalikes oddAmounts =
            new Lookalikes(AMOUNT.asMatchPredicate().or(SPACED.asMatchPredicate()));
    private long booleans;
    private long words;
    private boolean onlyCodes = true;
    private boolean hasCells;
    private boolean hasProse;
    private Cell firstWord;
    private Cell firstDumpedNull;
    private Cell firstNa;

    /** @param missing what the file is known to write for no value. A cell that holds it all the same had quotes */
    ColumnSurvey(String name, FileOptions options, String missing) {
        this.name = name;
        this.heading = Heading.of(name);
        this.missing = missing;
        this.numbers = new NumbersSeen(options.decimal);
        this.dates = new DatesSeen(options.dates);
    }

    void add(long line, String spelled) {
        String text = spelled.strip();
        var cell = new Cell(line, name, text);
        hasCells = true;
        hasProse |= spelled.length() > Proposal.LONGEST_KEYWORD;
        if (text.isEmpty()) {
            return;
        }
        if (!Character.isLetter(text.charAt(0)) && !ADDRESS.matcher(text).matches() && numbers.add(cell)) {
            dates.addNumber(cell);
        } else if (BOOLEAN.matcher(text).matches()) {
            booleans++;
        } else if (!dates.add(cell)) {
            words++;
            firstWord = firstWord == null ? cell : firstWord;
            firstDumpedNull = firstDumpedNull == null && DUMPED_NULLS.contains(text) ? cell : firstDumpedNull;
            firstNa = firstNa == null && text.equals(NA) && !missing.equals(NA) ? cell : firstNa;
            onlyCodes = onlyCodes && CODE.matcher(text).matches();
            oddAmounts.add(cell);
            oddDates.add(cell);
            if (someWords.size() <= Lookalikes.FEW_WORDS) {
                someWords.add(text);
            }
        }
    }

    /** Whether its name may be its first value, in a file with no header. A year often heads a column of numbers. */
    boolean isNamedLikeItsCells() {
        var first = new ColumnSurvey(name, new FileOptions(), "");
        first.add(0, name);
        return (first.dates.count() > 0 && dates.count() > 0)
                || (first.booleans > 0 && booleans > 0 && name.length() > 1)
                || (first.numbers.count() > 0
                        && numbers.count() > 0
                        && !YEAR.matcher(name).matches());
    }

    /** Whether its name is a way to write that there is no value, and so would fit any column as a cell. */
    boolean isNamedLikeNoValue() {
        return name.equals(CsvLines.ROW_LABEL) || name.equals(NA) || DUMPED_NULLS.contains(name);
    }

    boolean hasCells() {
        return hasCells;
    }

    NumbersSeen numbers() {
        return numbers;
    }

    /** See {@link NumbersSeen#mark} for the marks. */
    CsvColumn settle(Optional<String> knownType, DecimalMark usual, Optional<DecimalMark> ofFile) throws Ambiguity {
        String type = knownType.isPresent() ? knownType.get() : guess(usual, ofFile);
        return switch (type) {
            case "boolean" -> CsvColumn.ofBooleans(name);
            case "date", "date_nanos" -> CsvColumn.ofDates(name, type, dates.spellings());
            default ->
                NUMBER_TYPES.contains(RemoteIndex.inMapping(type))
                        ? CsvColumn.ofNumbers(name, type, numbers.mark(usual, ofFile))
                        : CsvColumn.ofText(type);
        };
    }

    private String guess(DecimalMark usual, Optional<DecimalMark> ofFile) throws Ambiguity {
        long values = numbers.count() + dates.count();
        if (words == 0 && booleans == 0 && values > 0) {
            return dates.count() > 0 || dates.areSerialDays(heading)
                    ? dates.type()
                    : numbers.type(numbers.mark(usual, ofFile), heading);
        } else if (words == 0 && booleans > 0 && values == 0) {
            return "boolean";
        } else if (firstDumpedNull != null) {
            throw missingOrText(firstDumpedNull, "as a program writes a missing value");
        } else if (firstNa != null) {
            throw missingOrText(firstNa, "as R writes a missing value");
        } else if (oddDates.first().isPresent()) {
            Cell date = oddDates.first().get();
            throw new Ambiguity("%s, a date in no usual form; give its pattern to --date-format, or give %s"
                    .formatted(date, date.asText()));
        } else if (oddAmounts.first().isPresent()) {
            Cell amount = oddAmounts.first().get();
            throw new Ambiguity(
                    "%s, a number with a sign, a space or a unit that no column can hold; save it as a plain number, or give %s"
                            .formatted(amount, amount.asText()));
        }
        boolean allCodes = onlyCodes && numbers.arePlain() && dates.count() == 0;
        if (words > 0 && values > 0 && !allCodes && (values >= words || someWords.size() <= Lookalikes.FEW_WORDS)) {
            throw missingOrText(firstWord, "among " + (dates.count() > 0 ? "dates" : "numbers"));
        }
        return hasProse ? "text" : "keyword";
    }

    static Ambiguity missingOrText(Cell cell, String where) {
        return new Ambiguity("%s, %s; give it to --null if it stands for no value, or give %s"
                .formatted(cell, where, cell.asText()));
    }
}
