package io.cutline.tools.files;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What the words of a column's name suggest. That only decides whether the user is asked, and never how a cell is read. */
record Heading(List<String> words) {
    private static final Pattern BETWEEN_WORDS = Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})");

    private static final Set<String> OF_DAYS = setOf("""
            at birthday born created data date datetime datum day deadline delivered dob due end expires expiry fecha
            joined modified month on ordered period posted shipped since start time timestamp until updated when
            """);

    private static final Set<String> OF_OTHER_THINGS = setOf("""
            account address author body brand buyer category city class client code col color colour column comment company
            contact content country currency customer department desc description domain e email employee field file first
            firstname from full gender group host id item job key kind label land language last lastname level location mail
            manager message model name no nom nombre note notes number of order ort owner parent path phone product project
            region role sku source stadt state status street subject supplier surname tag tags target team text tier title
            to type unit url user username value vendor ville vorname word
            """);

    static Heading of(String name) {
        return new Heading(BETWEEN_WORDS
                .splitAsStream(name)
                .filter(word -> !word.isEmpty())
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList());
    }

    private static Set<String> setOf(String words) {
        return Set.of(words.strip().split("\\s+", -1));
    }

    boolean isUsual() {
        return !words.isEmpty()
                && words.stream().allMatch(word -> OF_DAYS.contains(word) || OF_OTHER_THINGS.contains(word));
    }

    boolean suggestsDays() {
        return words.stream().anyMatch(word -> word.endsWith("date") || word.endsWith("datum"))
                || (!words.isEmpty() && OF_DAYS.contains(words.getLast()));
    }
}
