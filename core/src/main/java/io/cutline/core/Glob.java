package io.cutline.core;

/** Patterns of names, in which a star stands for any text and nothing else is special. */
public final class Glob {
    private Glob() {}

    public static boolean matches(String pattern, String name) {
        int star = pattern.indexOf('*');
        if (star < 0 || !name.regionMatches(0, pattern, 0, star)) {
            return pattern.equals(name);
        }
        int at = star;
        for (int next = pattern.indexOf('*', star + 1); next >= 0; next = pattern.indexOf('*', star + 1)) {
            int found = name.indexOf(pattern.substring(star + 1, next), at);
            if (found < 0) {
                return false;
            }
            at = found + next - star - 1;
            star = next;
        }
        int rest = pattern.length() - star - 1;
        return name.length() - at >= rest && name.regionMatches(name.length() - rest, pattern, star + 1, rest);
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
