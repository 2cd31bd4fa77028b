package io.cutline.core.access;

import io.cutline.core.ErrorCode;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * The rights of a user or a role. Where several patterns match an index, the greatest right counts.
 *
 * @param byPattern the key is an index's name, or the start of a name and a star
 */
public record Rights(Map<String, Right> byPattern) {
    /** The pattern for every index. Asked about as if it were an index, it is matched only by itself. */
    public static final String EVERY_INDEX = "*";

    public static final Rights NONE = new Rights(Map.of());
    public static final Rights ALL = new Rights(Map.of(EVERY_INDEX, Right.ADMIN));

    public Rights {
        byPattern = Collections.unmodifiableMap(new TreeMap<>(byPattern));
        for (String pattern : byPattern.keySet()) {
            if (pattern.isEmpty() || !pattern.matches("[^*,\\s]{0,255}\\*?")) {
                throw ErrorCode.BAD_REQUEST.error("[", pattern, "] is not an index's name, with or without a final *");
            }
        }
    }

    public boolean allow(Right right, String index) {
        return patternAllowing(right, index).isPresent();
    }

    /** One that gives this right on an index, or on all that another pattern matches. */
    public Optional<String> patternAllowing(Right right, String index) {
        // A grant on all tables names each, and every statement asks about every index.
        Right own = byPattern.get(index);
        if (own != null && own.compareTo(right) >= 0) {
            return Optional.of(index);
        }
        for (Map.Entry<String, Right> grant : byPattern.entrySet()) {
            if (grant.getValue().compareTo(right) >= 0 && matches(grant.getKey(), index)) {
                return Optional.of(grant.getKey());
            }
        }
        return Optional.empty();
    }

    /** Rights to revoke, which also name each of the held patterns that lies within one of theirs. */
    public Rights withThoseItCovers(Rights held) {
        Map<String, Right> all = new TreeMap<>(byPattern);
        byPattern.forEach((pattern, right) -> held.byPattern.keySet().stream()
                .filter(narrower -> matches(pattern, narrower))
                .forEach(narrower -> all.merge(narrower, right, BinaryOperator.minBy(Right::compareTo))));
        return new Rights(all);
    }

    /** All that either allows. */
    public Rights plus(Rights other) {
        Map<String, Right> both = new TreeMap<>(byPattern);
        other.byPattern.forEach((pattern, right) -> both.merge(pattern, right, BinaryOperator.maxBy(Right::compareTo)));
        return new Rights(both);
    }

    /** Each of these patterns loses the right that is named for it, and so those that include it. Lesser ones stay. */
    public Rights minus(Rights revoked) {
        Map<String, Right> left = new TreeMap<>(byPattern);
        revoked.byPattern.forEach((pattern, lost) -> left.computeIfPresent(
                pattern,
                (_, held) -> held.compareTo(lost) < 0
                        ? held
                        : switch (lost) {
                            // Whoever may no longer read an index should not go on seeing its name.
                            case MONITOR, READ -> null;
                            case WRITE -> Right.READ;
                            case ADMIN -> Right.WRITE;
                        }));
        return new Rights(left);
    }

    /** Whether a key stands for all names that begin alike, and not for one. */
    public static boolean isPattern(String key) {
        return key.endsWith("*");
    }

    public static boolean matches(String pattern, String index) {
        return isPattern(pattern) ? index.regionMatches(0, pattern, 0, pattern.length() - 1) : pattern.equals(index);
    }
}
