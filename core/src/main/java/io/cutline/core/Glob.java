package io.cutline.core;

import io.cutline.core.cpu.Effort;
import java.util.List;

/** Patterns of names, in which a star stands for any text and nothing else is special. */
public final class Glob {
    private static final long STEPS_PER_TRY = 16;

    private Glob() {}

    public static boolean matches(String pattern, CharSequence name) {
        return Progress.of(pattern).over(name).matches(name);
    }

    /** Whether a list of patterns selects what goes by these names. The last pattern that matches any of them decides. */
    public static boolean selects(List<String> patterns, List<String> names) {
        for (String pattern : patterns.reversed()) {
            String bare = bare(pattern, patterns);
            if (names.stream().anyMatch(name -> matches(bare, name))) {
                return !takesAway(pattern, patterns);
            }
        }
        return false;
    }

    /** The same, for patterns with commas between them. */
    public static boolean selects(String patterns, String name) {
        return selects(List.of(patterns.split(",", -1)), List.of(name));
    }

    /** After the first pattern of a list, a minus takes away what it matches. */
    public static boolean takesAway(String pattern, List<String> list) {
        return pattern.startsWith("-") && !pattern.equals(list.getFirst());
    }

    /** A pattern of a list, without such a minus. */
    public static String bare(String pattern, List<String> list) {
        return takesAway(pattern, list) ? pattern.substring(1) : pattern;
    }

    /**
     * How far a pattern has got in a name that may grow, so that no part of that is searched twice.
     *
     * @param done the pattern has been found before this place, which is 0 or follows a star
     * @param at where in the name its next piece may begin
     */
    public record Progress(String pattern, int done, int at) {
        public static Progress of(String pattern) {
            return new Progress(pattern, 0, 0);
        }

        /** For a name that begins with the last one. */
        public Progress over(CharSequence name) {
            int piece = done;
            int from = at;
            for (int star = pattern.indexOf('*', piece); star >= 0; star = pattern.indexOf('*', piece)) {
                String part = pattern.substring(piece, star);
                int found = piece > 0 ? indexOf(name, part, from) : hasAt(name, 0, part) ? 0 : -1;
                if (found < 0) {
                    from = piece == 0 ? 0 : Math.max(from, name.length() - part.length() + 1);
                    break;
                }
                from = found + part.length();
                piece = star + 1;
            }
            Effort.spend(STEPS_PER_TRY + pattern.length() + from - at);
            return new Progress(pattern, piece, from);
        }

        /** For the name that it was last taken {@link #over}. */
        public boolean matches(CharSequence name) {
            int start = name.length() - (pattern.length() - done);
            return (done == 0 ? start == 0 : start >= at)
                    && pattern.indexOf('*', done) < 0
                    && hasAt(name, start, pattern.substring(done));
        }
    }

    private static boolean hasAt(CharSequence name, int at, String part) {
        return at + part.length() <= name.length() && part.contentEquals(name.subSequence(at, at + part.length()));
    }

    /** A name that is being built may be megabytes long, and is not copied. */
    private static int indexOf(CharSequence name, String part, int from) {
        return name instanceof StringBuilder built
                ? built.indexOf(part, from)
                : name.toString().indexOf(part, from);
    }

    /** Whether some name matches both. */
    public static boolean overlap(String one, String other) {
        if (!one.contains("*") || !other.contains("*")) {
            return matches(one, other) || matches(other, one);
        }
        int start = Math.min(one.indexOf('*'), other.indexOf('*'));
        int end = Math.min(one.length() - one.lastIndexOf('*'), other.length() - other.lastIndexOf('*')) - 1;
        return one.regionMatches(0, other, 0, start)
                && one.regionMatches(one.length() - end, other, other.length() - end, end);
    }
}
