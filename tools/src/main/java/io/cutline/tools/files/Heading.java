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

    private static final Set<String> OF_NUMBERS = setOf("""
            amount area avg balance betrag budget bytes cents cost count discount distance eur fare fee gbp height id income key
            km length max mean min ms n no nr num number pay plz population port postal postcode preis price prix profit qty
            quantity rate rating ratio revenue salary sales score size spend sum tax tip total units usd value views volume
            wage weight width zip zipcode
            """);

    private static final Set<String> OF_CODES = setOf("""
            account article build chapter clause code firmware icd item paragraph part ref release rev revision section sku ver
            version wbs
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

    boolean suggestsNumbers() {
        return words.stream().anyMatch(OF_NUMBERS::contains);
    }

    boolean suggestsCodes() {
        return !words.isEmpty() && OF_CODES.contains(words.getLast());
    }

    boolean suggestsDays() {
        return words.stream().anyMatch(word -> word.endsWith("date") || word.endsWith("datum"))
                || (!words.isEmpty() && OF_DAYS.contains(words.getLast()));
    }
}
