package io.cutline.core.expr.value;

import com.google.common.base.Suppliers;
import com.ibm.icu.text.UnicodeSet;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells out which characters an item of a regular expression matches in PostgreSQL. RE2 has other classes, and other rules for case. */
record RegexClasses(Letters letters, boolean ignoresCase) {
    /** The most that one class takes while it is compiled. */
    static final long MOST_BYTES = 32 << 10;

    private static final String ONE = "(\\\\.|.)";

    /** What may stand between brackets: a named class, the short form of one, a character or a range. */
    private static final Pattern MEMBER =
            Pattern.compile("\\[:([a-z]+):]|\\\\([dDsSwW])|" + ONE + "(?:-" + ONE + ")?", Pattern.DOTALL);

    private static final String GRAPH = "[^[:Cc:][:Cs:][:Cn:][:White_Space:]]";

    /** In the notation of ICU. */
    private static final Map<String, String> NAMED = Map.ofEntries(
            Map.entry("alpha", "[:Alphabetic:]"),
            Map.entry("alnum", "[[:Alphabetic:]0-9]"),
            Map.entry("word", "[[:Alphabetic:]0-9_]"),
            Map.entry("upper", "[:Uppercase:]"),
            Map.entry("lower", "[:Lowercase:]"),
            Map.entry("space", "[:White_Space:]"),
            Map.entry("punct", "[[[:P:][:S:]]-[:Alphabetic:]]"),
            Map.entry("graph", GRAPH),
            Map.entry("print", "[" + GRAPH + "[:Zs:]]"),
            Map.entry("cntrl", "[\\u0000-\\u001f\\u007f-\\u009f]"),
            Map.entry("blank", "[\\u0020\\u0009]"),
            Map.entry("ascii", "[\\u0000-\\u007f]"),
            Map.entry("digit", "[0-9]"),
            Map.entry("xdigit", "[0-9A-Fa-f]"));

    /** What RE2 means by {@code \w}. */
    private static final UnicodeSet ASCII_WORD = new UnicodeSet("[0-9A-Za-z_]").freeze();

    private static final UnicodeSet ASCII_SIGNS =
            new UnicodeSet(0, 0x7f).removeAll(ASCII_WORD).freeze();

    private static final Map<String, UnicodeSet> BUILT = new ConcurrentHashMap<>();
    private static final Supplier<UnicodeSet> CASED =
            Suppliers.memoize(() -> new UnicodeSet("[:Changes_When_Casemapped:]").freeze());

    /** Whether it may stand for hundreds of ranges. */
    static boolean mayBeLarge(String item) {
        return item.length() > 1 && (item.contains("[:") || item.contains("\\w") || item.contains("\\W"));
    }

    /**
     * A pattern's items as RE2 must be given them.
     *
     * @param classes those that are written otherwise
     * @param alphabet in which they are written, and in which texts must be
     */
    record Spelling(Map<String, String> classes, RegexAlphabet alphabet) {
        String of(String item) {
            return classes.getOrDefault(item, item);
        }
    }

    Spelling spellingOf(List<String> items) {
        Map<String, UnicodeSet> matched = new LinkedHashMap<>();
        for (String item : items) {
            if (ignoresCase && letters == Letters.ASCII && item.chars().anyMatch(c -> c >= 0x80)) {
                Letters.requireUnicode("ignoring the case of a regular expression with characters outside ASCII");
            }
            if (isSpelledOut(item)) {
                matched.computeIfAbsent(item, this::matchedBy);
            }
        }
        RegexAlphabet alphabet = RegexAlphabet.of(matched.values());
        Map<String, String> classes = new HashMap<>();
        matched.forEach((item, members) -> classes.put(item, written(alphabet.codesOf(members))));
        return new Spelling(classes, alphabet);
    }

    /** A class, a letter whose case is ignored, and any character outside ASCII. */
    private boolean isSpelledOut(String item) {
        int first = item.codePointAt(0);
        return first == '['
                || (first == '\\' && item.length() == 2 && "sSwW".indexOf(item.charAt(1)) >= 0)
                || (ignoresCase && letters.lower(first) != letters.upper(first))
                || item.charAt(item.length() - 1) >= 0x80;
    }

    private UnicodeSet matchedBy(String item) {
        if (!item.startsWith("[")) {
            return members(item);
        }
        boolean negated = item.startsWith("[^");
        UnicodeSet members = members(item.substring(negated ? 2 : 1, item.length() - 1));
        return negated ? members.complement() : members;
    }

    private UnicodeSet members(String list) {
        UnicodeSet all = new UnicodeSet();
        for (Matcher member = MEMBER.matcher(list); member.find(); ) {
            if (member.group(1) != null) {
                all.addAll(named(member.group(1)));
            } else if (member.group(2) != null) {
                all.addAll(shortClass(member.group(2).charAt(0)));
            } else if (member.group(4) != null) {
                addRange(character(member.group(3)), character(member.group(4)), all);
            } else if (ignoresCase) {
                addCases(character(member.group(3)), all);
            } else {
                all.add(character(member.group(3)));
            }
        }
        return all;
    }

    private void addRange(int first, int last, UnicodeSet into) {
        if (first > last) {
            throw ErrorCode.UNSUPPORTED.error("a regular expression has a range that is not valid");
        }
        into.add(first, last);
        if (ignoresCase) {
            new UnicodeSet(first, last).retainAll(CASED.get()).forEach(each -> addCases(each.codePointAt(0), into));
        }
    }

    /** A title case such as ǅ is neither, and so does not match itself. */
    private void addCases(int character, UnicodeSet into) {
        Effort.step();
        into.add(letters.lower(character)).add(letters.upper(character));
    }

    private UnicodeSet shortClass(char letter) {
        UnicodeSet members = named(
                switch (letters.lower(letter)) {
                    case 'd' -> "digit";
                    case 's' -> "space";
                    default -> "word";
                });
        return letter == letters.lower(letter) ? members : new UnicodeSet(members).complement();
    }

    private UnicodeSet named(String name) {
        String notation = NAMED.get(ignoresCase && (name.equals("upper") || name.equals("lower")) ? "alpha" : name);
        if (notation == null) {
            throw ErrorCode.UNSUPPORTED.error("a regular expression has a class that is not valid: ", name);
        }
        return BUILT.computeIfAbsent(
                letters == Letters.UNICODE || name.equals("cntrl") ? notation : "[" + notation + "&[:ASCII:]]",
                key -> new UnicodeSet(key).freeze());
    }

    private static int character(String written) {
        if (written.length() == 1 || written.charAt(0) != '\\') {
            return written.codePointAt(0);
        }
        int control = "nrtf".indexOf(written.charAt(1));
        return control < 0 ? written.codePointAt(1) : "\n\r\t\f".charAt(control);
    }

    /** As short as can be, since RE2/J takes time for each member. */
    private static String written(UnicodeSet all) {
        if (all.isEmpty()) {
            return "[^\\d\\D]";
        }
        boolean negated = all.containsAll(ASCII_SIGNS) && all.containsNone(ASCII_WORD);
        UnicodeSet members = negated ? new UnicodeSet(all).complement() : new UnicodeSet(all);
        StringBuilder text = new StringBuilder(negated ? "[^" : "[");
        if (members.containsAll(ASCII_WORD)) {
            members.removeAll(ASCII_WORD);
            text.append("\\w");
        }
        for (int range = 0; range < members.getRangeCount(); range++) {
            append(members.getRangeStart(range), text);
            if (members.getRangeEnd(range) > members.getRangeStart(range)) {
                append(members.getRangeEnd(range), text.append('-'));
            }
        }
        return text.append(']').toString();
    }

    private static void append(int character, StringBuilder text) {
        if ((character < 0x80 && !Character.isLetterOrDigit(character))
                || Character.getType(character) == Character.SURROGATE) {
            text.append("\\x{").append(Integer.toHexString(character)).append('}');
        } else {
            text.appendCodePoint(character);
        }
    }
}
