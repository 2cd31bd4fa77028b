package io.cutline.core.access;

import io.cutline.core.ErrorCode;
import java.util.Collections;
import java.util.Map;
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
        return byPattern.entrySet().stream()
                .anyMatch(grant -> grant.getValue().compareTo(right) >= 0 && matches(grant.getKey(), index));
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

    private static boolean matches(String pattern, String index) {
        return pattern.endsWith("*") ? index.regionMatches(0, pattern, 0, pattern.length() - 1) : pattern.equals(index);
    }
}
