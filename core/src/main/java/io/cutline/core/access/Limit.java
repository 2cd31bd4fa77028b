package io.cutline.core.access;

import io.cutline.core.ErrorCode;
import io.cutline.core.settings.Kind;
import io.cutline.core.wire.Tag;
import java.util.Arrays;
import java.util.Locale;

/**
 * A ceiling that a role puts on each of its members.
 *
 * @param value in milliseconds, bytes or queries
 */
public record Limit(Resource resource, long value, String role) {
    /** What can be limited. */
    public enum Resource {
        /** From a statement's arrival to its last row, however those are fetched. */
        @Tag(0)
        STATEMENT_TIMEOUT,
        /** What one query may hold on one node. */
        @Tag(1)
        QUERY_MEMORY,
        /** How many queries one user may have open on one node. */
        @Tag(2)
        CONCURRENT_QUERIES;

        private static final long LEAST_BYTES = 4 << 20;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        public static Resource named(String label) {
            return Arrays.stream(values())
                    .filter(resource -> resource.label().equals(label))
                    .findFirst()
                    .orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                            "a role can limit statement_timeout, query_memory and concurrent_queries, and not [",
                            label,
                            "]"));
        }

        /** Zero stands for no limit. As in PostgreSQL, a time without a unit is in milliseconds. */
        public long parse(String text) {
            long value;
            try {
                value = switch (this) {
                    case STATEMENT_TIMEOUT -> Kind.TIME.parse(text.matches("\\d+") ? text + "ms" : text, 0);
                    case QUERY_MEMORY -> Kind.BYTES.parse(text, 0);
                    case CONCURRENT_QUERIES -> Kind.count(0).parse(text, 0);
                };
            } catch (IllegalArgumentException _) {
                value = -1;
            }
            boolean fits = this == QUERY_MEMORY ? value >= LEAST_BYTES : value > 0 && value <= Integer.MAX_VALUE;
            if (!fits && !text.equals("0")) {
                throw ErrorCode.BAD_REQUEST.error(
                        label(), " must be ", expected(), ", or 0 for no limit, but is [", text, "]");
            }
            return value;
        }

        private String expected() {
            return switch (this) {
                case STATEMENT_TIMEOUT -> "a time of up to 24 days, such as 500ms, 30s or 5min";
                case QUERY_MEMORY -> "a size of at least 4mb, such as 256mb or 2gb";
                case CONCURRENT_QUERIES -> "a whole number";
            };
        }

        /** In a form that {@link #parse} takes. */
        public String print(long value) {
            return switch (this) {
                case STATEMENT_TIMEOUT -> value % 1000 == 0 ? value / 1000 + "s" : value + "ms";
                case QUERY_MEMORY -> value % (1 << 20) == 0 ? (value >> 20) + "mb" : value + "b";
                case CONCURRENT_QUERIES -> Long.toString(value);
            };
        }
    }

    /** As errors name it. */
    public String describe() {
        return "the %s of role [%s] (%s)".formatted(resource.label(), role, resource.print(value));
    }
}
