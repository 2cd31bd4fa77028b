package io.cutline.sql.bind;

import io.cutline.core.cpu.Effort;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Hints for a name that does not exist. */
final class Spelling {
    private static final int MAX_LISTED = 12;
    private static final int MAX_COMPARED_LENGTH = 100;

    private Spelling() {}

    static String hint(String wrong, Collection<String> names, String plural) {
        Optional<String> nearest = names.stream()
                .filter(name -> Math.max(name.length(), wrong.length()) <= MAX_COMPARED_LENGTH)
                .min(Comparator.comparingInt(name -> distance(wrong, name)))
                .filter(name -> distance(wrong, name) <= Math.min(3, wrong.length() / 2));
        if (nearest.isPresent()) {
            return "Perhaps you meant \"" + nearest.get() + "\".";
        } else if (names.isEmpty()) {
            return "There are no " + plural + " here.";
        }
        List<String> listed = names.stream().distinct().sorted().toList();
        return "The " + plural + " here are "
                + String.join(", ", listed.subList(0, Math.min(listed.size(), MAX_LISTED)))
                + (listed.size() > MAX_LISTED ? " and more." : ".");
    }

    /** Levenshtein's distance, ignoring case. */
    private static int distance(String a, String b) {
        Effort.spend((long) a.length() * b.length());
        int[] row = IntStream.rangeClosed(0, b.length()).toArray();
        for (int i = 0; i < a.length(); i++) {
            int diagonal = row[0]++;
            for (int j = 0; j < b.length(); j++) {
                int replaced = diagonal + (a.regionMatches(true, i, b, j, 1) ? 0 : 1);
                diagonal = row[j + 1];
                row[j + 1] = Math.min(replaced, Math.min(row[j], row[j + 1]) + 1);
            }
        }
        return row[b.length()];
    }
}
