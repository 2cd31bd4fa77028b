package io.cutline.tools.files;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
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

    /** How people write that there is no value. */
    private static final Pattern NO_VALUE = Pattern.compile(
            "(?i)unknown|unbekannt|inconnu|none|nil|null|missing|n[/.]?a\\.?|k\\.a\\.|tb[acd]|not \\w+|[-\u2013\u2014?.*]+");

    private static final Pattern SIGN_OF_A_VALUE = Pattern.compile("[\\d@]");

    private final String name;
    private final Optional<String> knownType;
    private final boolean holdsArrays;
    private final boolean hasDateFormat;
    private final boolean mayHoldDates;
    private final Heading heading;
    private final String missing;
    private final NumbersSeen numbers;
    private final DatesSeen dates;
    private final Set<String> someWords = new HashSet<>();
    private final Lookalikes oddDates = new Lookalikes(DateSigns::areIn);
    private final Lookalikes oddAmounts =
            new Lookalikes(AMOUNT.asMatchPredicate().or(SPACED.asMatchPredicate()));
    private final Lookalikes arrays = new Lookalikes(ArrayCells::isArray);
    private long booleans;
    private long words;
    private boolean onlyCodes = true;
    private boolean hasCells;
    private boolean hasProse;
    private boolean hasItsName;
    private Cell firstWord;
    private Cell firstDumpedNull;
    private Cell firstNa;
    private Cell firstOtherList;

    /**
     * @param knownType the one that the index or the user gives
     * @param missing what the file is known to write for no value. A cell that holds it all the same had quotes
     */
    ColumnSurvey(String name, Optional<String> knownType, FileOptions options, String missing) {
        this.name = name;
        this.knownType = knownType;
        this.heading = Heading.of(name);
        this.missing = missing;
        this.numbers = new NumbersSeen(options.decimal);
        Optional<FieldSpec> field = knownType.map(FieldSpec::of);
        holdsArrays = field.filter(FieldSpec::isArray).isPresent();
        hasDateFormat = options.dateFormatOf(name).isPresent();
        Optional<DateSpelling> own = options.dateFormatOf(name)
                .or(() -> field.flatMap(FieldSpec::format).map(DateSpelling::ofField));
        mayHoldDates = field.map(FieldSpec::isDate).orElse(true);
        this.dates = new DatesSeen(name, own, options.dateFormatsOfFile());
    }

    void add(long line, String spelled) {
        hasCells = true;
        if (!holdsArrays) {
            addValue(line, spelled);
            return;
        }
        Optional<List<String>> elements = ArrayCells.elementsOf(spelled);
        firstOtherList = firstOtherList == null && elements.isEmpty() ? new Cell(line, name, spelled) : firstOtherList;
        elements.orElse(List.of()).stream().filter(Objects::nonNull).forEach(element -> addValue(line, element));
    }

    private void addValue(long line, String spelled) {
        String text = spelled.strip();
        var cell = new Cell(line, name, text);
        hasProse |= spelled.length() > Proposal.LONGEST_KEYWORD;
        if (text.isEmpty()) {
            return;
        }
        if (!Character.isLetter(text.charAt(0)) && !ADDRESS.matcher(text).matches() && numbers.add(cell)) {
            if (mayHoldDates) {
                dates.addNumber(cell);
            }
        } else if (BOOLEAN.matcher(text).matches()) {
            booleans++;
        } else if (!mayHoldDates || !dates.add(cell)) {
            words++;
            hasItsName |= text.equals(name);
            firstWord = firstWord == null ? cell : firstWord;
            firstDumpedNull = firstDumpedNull == null && DUMPED_NULLS.contains(text) ? cell : firstDumpedNull;
            firstNa = firstNa == null && text.equals(NA) && !missing.equals(NA) ? cell : firstNa;
            onlyCodes = onlyCodes && CODE.matcher(text).matches();
            oddAmounts.add(cell);
            oddDates.add(cell);
            arrays.add(cell);
            if (someWords.size() <= Lookalikes.FEW_WORDS) {
                someWords.add(text);
            }
        }
    }

    /** Whether its name may be its first value, in a file with no header. A year often heads a column of numbers. */
    boolean isNamedLikeItsCells() {
        var first = new ColumnSurvey(name, Optional.empty(), new FileOptions(), "");
        first.add(0, name);
        return (first.dates.count() > 0 && dates.count() > 0)
                || (first.booleans > 0 && booleans > 0 && name.length() > 1)
                || (first.numbers.count() > 0
                        && numbers.count() > 0
                        && !YEAR.matcher(name).matches())
                || hasItsName
                || (firstWord != null
                        && SIGN_OF_A_VALUE.matcher(name).find()
                        && formOf(name).equals(formOf(firstWord.text())));
    }

    /** A-17 and XY-4 have one. */
    private static String formOf(String text) {
        return text.replaceAll("\\p{L}+", "a").replaceAll("\\d+", "0");
    }

    /** Whether its name is a way to write that there is no value, and so would fit any column as a cell. */
    boolean isNamedLikeNoValue() {
        return name.equals(CsvLines.ROW_LABEL)
                || DUMPED_NULLS.contains(name)
                || NO_VALUE.matcher(name).matches();
    }

    boolean hasCells() {
        return hasCells;
    }

    NumbersSeen numbers() {
        return numbers;
    }

    DatesSeen dates() {
        return dates;
    }

    /** The one reader of all its cells. See {@link NumbersSeen#mark} for the marks. */
    CsvColumn settle(DecimalMark usual, Optional<DecimalMark> ofFile) throws Ambiguity {
        if (firstOtherList != null) {
            throw new Ambiguity(firstOtherList
                    + ", which may be one value or several; write an array as {a,b}, and a lone value as {\"a,b\"}");
        }
        String type = knownType.isPresent() ? knownType.get() : guess(usual, ofFile);
        FieldSpec field = FieldSpec.of(type);
        // A few such cells are bad ones, which only reject their lines.
        if (field.isDate()
                && words >= dates.count() + numbers.count()
                && oddDates.first().isPresent()) {
            throw unreadDate(oddDates.first().get());
        }
        CsvColumn values;
        if (field.format().isPresent()) {
            values = CsvColumn.ofFormattedDates(
                    name, type, dates.spelling(), field.format().get());
        } else if (field.isDate()) {
            values = CsvColumn.ofDates(name, type, dates.spelling());
        } else if (NUMBER_TYPES.contains(field.name())) {
            values = CsvColumn.ofNumbers(name, type, numbers.mark(usual, ofFile));
        } else {
            values = field.name().equals("boolean") ? CsvColumn.ofBooleans(name, type) : CsvColumn.ofText(type);
        }
        return holdsArrays ? values.asArray(name) : values;
    }

    private String guess(DecimalMark usual, Optional<DecimalMark> ofFile) throws Ambiguity {
        long values = numbers.count() + dates.count();
        if (hasDateFormat) {
            if (firstWord != null) {
                throw new Ambiguity(
                        firstWord
                                + ", which its --date-format does not read as one instant; mend either, or give it to --null if it stands for no value");
            }
            return dates.type();
        } else if (words == 0 && booleans == 0 && values > 0) {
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
            throw unreadDate(oddDates.first().get());
        } else if (arrays.first().isPresent()) {
            Cell array = arrays.first().get();
            throw new Ambiguity("%s, which may be an array; give --type '%s=keyword[]' or another array, or %s"
                    .formatted(array, name, array.asText()));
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

    private static Ambiguity unreadDate(Cell date) {
        return new Ambiguity(
                "%s, a date in no usual form, or one whose zone needs an offset; give its pattern to --date-format, or give %s"
                        .formatted(date, date.asText()));
    }

    static Ambiguity missingOrText(Cell cell, String where) {
        return new Ambiguity("%s, %s; give it to --null if it stands for no value, or give %s"
                .formatted(cell, where, cell.asText()));
    }
}
