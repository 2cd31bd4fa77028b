package io.cutline.tools.files;

import java.util.BitSet;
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

    /** With a year of four digits, in any language, and perhaps with a time. */
    static final Pattern SOME_DATE = Pattern.compile(
            "((DAY_(DAY|MONTH)|MONTH_DAY)_YEAR|YEAR_(DAY|MONTH)_DAY[.\u65e5]?)([ ,T]+\\d\\d?[:.]\\d\\d.*)?"
                    .replace("DAY", "[0-3]?\\d")
                    .replace("MONTH", "\\p{L}{3,12}")
                    .replace("YEAR", "(19|20)\\d\\d")
                    .replace("_", "[-/., \u5e74\u6708]{1,2}"));

    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

    /** How databases and spreadsheets write that there is no value. */
    private static final Set<String> DUMPED_NULLS =
            Set.of(Backslashes.NULL, "NULL", "null", "(null)", "#N/A", "NaN", "<NA>");

    /** Namibia, North America, or R's missing value. */
    private static final String NA = "NA";

    private static final Pattern IDENTIFIER = Pattern.compile("\\p{Ll}[\\p{Ll}\\d_]*|(19|20)\\d\\d");

    /** Bits of {@link #lookOf}. */
    private static final int DIGIT_OR_ADDRESS = 4 | 16;

    /** So few words among numbers or dates stand for missing values, however often they come. */
    private static final int FEW_WORDS = 2;

    private final String name;
    private final Heading heading;
    private final String missing;
    private final BitSet looks = new BitSet();
    private final NumbersSeen numbers;
    private final DatesSeen dates;
    private final Set<String> someWords = new HashSet<>();
    private long booleans;
    private long words;
    private boolean onlyCodes = true;
    private boolean onlyAmounts = true;
    private boolean onlyDates = true;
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
            looks.set(lookOf("0"));
        } else if (BOOLEAN.matcher(text).matches()) {
            booleans++;
        } else if (!dates.add(cell)) {
            words++;
            firstWord = firstWord == null ? cell : firstWord;
            firstDumpedNull = firstDumpedNull == null && DUMPED_NULLS.contains(text) ? cell : firstDumpedNull;
            firstNa = firstNa == null && text.equals(NA) && !missing.equals(NA) ? cell : firstNa;
            looks.set(lookOf(text));
            onlyCodes = onlyCodes && CODE.matcher(text).matches();
            onlyAmounts = onlyAmounts
                    && (AMOUNT.matcher(text).matches() || SPACED.matcher(text).matches());
            onlyDates = onlyDates && SOME_DATE.matcher(text).matches();
            if (someWords.size() <= FEW_WORDS) {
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

    /** Whether its name is one that only columns have, or is a word where each of its cells is a value, a code or an address. */
    boolean isSurelyNamed() {
        boolean isPlain = (lookOf(name) & DIGIT_OR_ADDRESS) == 0;
        boolean standsOut = hasCells
                && (words == 0 || (isPlain && looks.stream().allMatch(look -> (look & DIGIT_OR_ADDRESS) != 0)));
        return standsOut || name.equals(CsvLines.ROW_LABEL) || (isPlain && heading.isUsual() && !heading.mayBeValue());
    }

    /** Whether its name is usual, or is written as names are and as none of its cells is. One such may be chance. */
    boolean isLikelyNamed() {
        return (heading.isUsual() && (lookOf(name) & DIGIT_OR_ADDRESS) == 0)
                || (IDENTIFIER.matcher(name).matches() && !looks.get(lookOf(name)));
    }

    /** Which kinds of character a text has, as bits. Spaces and most punctuation vary within a column, and do not count. */
    private static int lookOf(String text) {
        int kinds = 0;
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            kinds |= (Character.isLowerCase(next) ? 1 : 0)
                    | (Character.isUpperCase(next) ? 2 : 0)
                    | (Character.isDigit(next) ? 4 : 0)
                    | (next == '_' ? 8 : 0)
                    | (next == '@' || next == '/' ? 16 : 0);
        }
        return kinds;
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
        } else if (words > 0 && onlyDates) {
            throw new Ambiguity("%s, a date in no usual form; give its pattern to --date-format, or give %s"
                    .formatted(firstWord, firstWord.asText()));
        } else if (words > 0 && onlyAmounts) {
            throw new Ambiguity(
                    "%s, a number with a sign, a space or a unit that no column can hold; save it as a plain number, or give %s"
                            .formatted(firstWord, firstWord.asText()));
        }
        boolean allCodes = onlyCodes && numbers.arePlain() && dates.count() == 0;
        if (words > 0 && values > 0 && !allCodes && (values >= words || someWords.size() <= FEW_WORDS)) {
            throw missingOrText(firstWord, "among " + (dates.count() > 0 ? "dates" : "numbers"));
        }
        return hasProse ? "text" : "keyword";
    }

    private static Ambiguity missingOrText(Cell cell, String where) {
        return new Ambiguity("%s, %s; give it to --null if it stands for no value, or give %s"
                .formatted(cell, where, cell.asText()));
    }
}
