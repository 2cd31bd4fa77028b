package io.cutline.core.expr.value;

import com.google.re2j.Matcher;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import java.nio.CharBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** A compiled regular expression, and what the {@code regexp_} functions make of its matches. Places count from 1. For one thread. */
public final class RegexSearch {
    private record Part(String pattern, boolean atStart, boolean atEnd) {}

    private final Regex regex;
    private final RegexGroups sharing;
    private final LongConsumer roomForParts;
    private final Map<Part, Regex> parts = new HashMap<>();

    /** @param sharing null if the matcher's own groups are right */
    RegexSearch(Regex regex, RegexGroups sharing, LongConsumer roomForParts) {
        this.regex = regex;
        this.sharing = sharing;
        this.roomForParts = roomForParts;
    }

    /**
     * @param mayBeGlobal whether the function takes the flag {@code g}
     * @param room see {@link Regex#compile}
     */
    public static RegexSearch compile(
            String pattern, Letters letters, String flags, boolean mayBeGlobal, LongConsumer room) {
        flags.chars().forEach(flag -> {
            if ("bemnpqwx".indexOf(flag) >= 0) {
                throw ErrorCode.UNSUPPORTED.error(
                        "the regular expression option \"", (char) flag, "\" is not supported");
            } else if ("cist".indexOf(flag) < 0 && !(flag == 'g' && mayBeGlobal)) {
                throw ErrorCode.BAD_REQUEST.error("invalid regular expression option: \"", (char) flag, "\"");
            }
        });
        return Regex.forSearch(
                pattern, new RegexClasses(letters, flags.lastIndexOf('i') > flags.lastIndexOf('c')), room);
    }

    private Regex compiled(Part part) {
        return parts.computeIfAbsent(part, _ -> {
            roomForParts.accept((parts.size() + 1L) * regex.bytesOfAPart());
            Effort.spend(regex.bytesOfAPart());
            return regex.part(part.pattern, part.atStart, part.atEnd);
        });
    }

    public Matches in(String text, long start, ValueBudget budget) {
        return new Matches(text, start, budget);
    }

    /** The matches in one text, which do not overlap. */
    public final class Matches {
        private final String text;
        private final String encoded;
        private final Matcher matcher;
        private final ValueBudget budget;
        private int from;

        /** Those of this match's groups, once they have been shared out. */
        private int[] places;

        private Matches(String text, long start, ValueBudget budget) {
            this.text = text;
            this.budget = budget;
            encoded = regex.encoded(text);
            matcher = regex.matcher(encoded);
            from = start == 1
                    ? 0
                    : start - 1 > Strings.length(text)
                            ? text.length() + 1
                            : text.offsetByCodePoints(0, (int) start - 1);
        }

        public boolean next() {
            Effort.step();
            if (from > text.length() || !matcher.find(from)) {
                from = text.length() + 1;
                return false;
            }
            places = null;
            from = matcher.end();
            if (from == matcher.start()) {
                from += from < text.length() ? Character.charCount(text.codePointAt(from)) : 1;
            }
            return true;
        }

        /** Goes on by so many matches, and says whether the last of those has this group. A pattern with none is its own first. */
        public boolean skipTo(long number, long group) {
            for (long seen = 0; seen < number; seen++) {
                if (!next()) {
                    return false;
                }
            }
            return group <= Math.max(1, matcher.groupCount()) && start(index(group)) >= 0;
        }

        private int start(int group) {
            return group == 0 || sharing == null ? matcher.start(group) : places()[2 * group];
        }

        private int end(int group) {
            return group == 0 || sharing == null ? matcher.end(group) : places()[2 * group + 1];
        }

        private int[] places() {
            if (places == null) {
                places = sharing.places(this::longest, matcher.start(), matcher.end());
            }
            return places;
        }

        private int longest(String pattern, int start, int limit) {
            int end = limit < text.length() && Character.isLowSurrogate(text.charAt(limit)) ? limit - 1 : limit;
            Matcher found = compiled(new Part(pattern, start == 0, end == text.length()))
                    .matcher(CharBuffer.wrap(encoded, start, end));
            return found.lookingAt() ? start + found.end() : -1;
        }

        private int index(long group) {
            return (int) Math.min(group, matcher.groupCount());
        }

        public String group(long group) {
            int start = start(index(group));
            return start < 0 ? null : text.substring(start, end(index(group)));
        }

        /** Of a group's first character, or of the one after its last. */
        public long place(long group, boolean after) {
            return 1L + text.codePointCount(0, after ? end(index(group)) : start(index(group)));
        }

        /** The groups of this match, or the match itself if the pattern has none. */
        public SqlArray groups() {
            TextArray groups = new TextArray(budget);
            IntStream.rangeClosed(index(1), matcher.groupCount()).forEach(group -> groups.add(group(group)));
            return groups.build();
        }

        /** An empty match splits nothing at either end of the text, nor straight after another match. */
        public SqlArray split() {
            TextArray pieces = new TextArray(budget);
            int start = 0;
            while (next()) {
                if (matcher.start() < text.length() && matcher.end() > start) {
                    pieces.add(text.substring(start, matcher.start()));
                    start = matcher.end();
                }
            }
            pieces.add(text.substring(start));
            return pieces.build();
        }

        /** @param number of the match to replace, or 0 for all */
        public String replace(long number, String replacement) {
            StringBuilder result = new StringBuilder();
            int copied = 0;
            for (long seen = 1; (number == 0 || seen <= number) && next(); seen++) {
                if (seen >= number) {
                    append(result, text, copied, matcher.start());
                    substitute(result, replacement);
                    copied = matcher.end();
                }
            }
            append(result, text, copied, text.length());
            return result.toString();
        }

        private void substitute(StringBuilder result, String replacement) {
            Effort.spend(replacement.length());
            for (int i = 0; i < replacement.length(); i++) {
                char escaped =
                        replacement.charAt(i) == '\\' && i + 1 < replacement.length() ? replacement.charAt(i + 1) : ' ';
                int group = "&123456789".indexOf(escaped);
                if (group < 0) {
                    append(result, replacement, i, i + 1);
                } else if (group <= matcher.groupCount() && start(group) >= 0) {
                    append(result, text, start(group), end(group));
                }
                i += group >= 0 || escaped == '\\' ? 1 : 0;
            }
        }

        private void append(StringBuilder result, String source, int start, int end) {
            Strings.checkGrowth((long) result.length() - text.length());
            budget.cover(ValueBudget.BYTES_PER_BUILT_CHAR * ((long) result.length() + end - start));
            result.append(source, start, end);
        }
    }
}
