package io.cutline.core;

/** Patterns of names, in which a star stands for any text and nothing else is special. */
public final class Glob {
    private Glob() {}

    public static boolean matches(String pattern, CharSequence name) {
        int star = pattern.indexOf('*');
        if (star < 0 || !hasAt(name, 0, pattern.substring(0, star))) {
            return pattern.contentEquals(name);
        }
        int at = star;
        for (int next = pattern.indexOf('*', star + 1); next >= 0; next = pattern.indexOf('*', star + 1)) {
            int found = indexOf(name, pattern.substring(star + 1, next), at);
            if (found < 0) {
                return false;
            }
            at = found + next - star - 1;
            star = next;
        }
        int rest = pattern.length() - star - 1;
        return name.length() - at >= rest && hasAt(name, name.length() - rest, pattern.substring(star + 1));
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
