package io.cutline.core.access;

import com.google.common.hash.Hashing;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Team;
import io.cutline.core.settings.Kind;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.core.wire.WireLevel;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A ceiling that a role puts on each of its members.
 *
 * @param value in milliseconds, bytes, queries or shares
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
        CONCURRENT_QUERIES,
        /** No ceiling: it makes the members a {@link Team} with this share. */
        @Tag(3)
        @Since(9)
        CPU_SHARE,
        /** No ceiling: the hash of the key by which a member's statements share a cut. */
        @Tag(4)
        @Since(9)
        CUT_KEY;

        private static final long LEAST_BYTES = 4 << 20;

        /** Those that a role can have at the wire level in force. */
        public static Stream<Resource> inForce() {
            return Arrays.stream(values())
                    .filter(resource -> (resource != CPU_SHARE && resource != CUT_KEY) || WireLevel.allows(9));
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        public static Resource named(String label) {
            return Arrays.stream(values())
                    .filter(resource -> resource.label().equals(label))
                    .findFirst()
                    .orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                            "a role can limit statement_timeout, query_memory and concurrent_queries, or have a cpu_share or a cut_key, and not [",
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
                    case CUT_KEY ->
                        text.matches("#[0-9a-f]{1,15}")
                                ? Long.parseLong(text.substring(1), 16)
                                : text.isEmpty() ? -1 : hashOf(text);
                    case CONCURRENT_QUERIES, CPU_SHARE -> Kind.count(0).parse(text, 0);
                };
            } catch (IllegalArgumentException _) {
                value = -1;
            }
            long most = this == CPU_SHARE ? Team.MOST_SHARE : this == CUT_KEY ? Long.MAX_VALUE : Integer.MAX_VALUE;
            boolean fits = this == QUERY_MEMORY ? value >= LEAST_BYTES : value > 0 && value <= most;
            if (!fits && !text.equals("0")) {
                throw ErrorCode.BAD_REQUEST.error(
                        label(), " must be ", expected(), ", or 0 for no limit, but is [", text, "]");
            }
            return value;
        }

        /** Above zero, in 60 bits. */
        private static long hashOf(String key) {
            return (Hashing.murmur3_128().hashUnencodedChars(key).asLong() >>> 4) | 1;
        }

        private String expected() {
            return switch (this) {
                case STATEMENT_TIMEOUT -> "a time of up to 24 days, such as 500ms, 30s or 5min";
                case QUERY_MEMORY -> "a size of at least 4mb, such as 256mb or 2gb";
                case CONCURRENT_QUERIES -> "a whole number";
                case CUT_KEY -> "some text";
                case CPU_SHARE -> "a whole number of up to " + Team.MOST_SHARE;
            };
        }

        /** In a form that {@link #parse} takes. */
        public String print(long value) {
            return switch (this) {
                case STATEMENT_TIMEOUT -> value % 1000 == 0 ? value / 1000 + "s" : value + "ms";
                case QUERY_MEMORY -> value % (1 << 20) == 0 ? (value >> 20) + "mb" : value + "b";
                case CONCURRENT_QUERIES, CPU_SHARE -> Long.toString(value);
                case CUT_KEY -> "#" + Long.toHexString(value);
            };
        }
    }

    /** Which of two holds for a member of both roles: the stricter limit, but the larger share. Among equals it is this one. */
    public Limit or(Limit other) {
        return (resource == Resource.CPU_SHARE ? other.value > value : other.value < value) ? other : this;
    }

    /** As errors name it. */
    public String describe() {
        return "the %s of role [%s] (%s)".formatted(resource.label(), role, resource.print(value));
    }
}
