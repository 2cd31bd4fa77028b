package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RegexAlphabetTest {
    private static final Letters UNICODE = Letters.UNICODE;

    private static String listed(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining());
    }

    static Stream<Named<String>> largeClasses() {
        Random random = new Random(1);
        return Stream.of(
                Named.of("a UUID", "\\w".repeat(32)),
                Named.of("the most", "\\w\\W".repeat(250)),
                Named.of("named", "[[:alpha:]][[:upper:]][[:punct:]][^[:print:]]".repeat(22)),
                Named.of("among letters", listed(330, i -> "\\w" + (char) ('一' + 7 * i))),
                Named.of("all unlike", listed(200, i -> "[\\w" + (char) ('←' + i) + "]")),
                Named.of(
                        "overlapping",
                        "\\w"
                                + listed(199, _ -> {
                                    int first = 0x100 + random.nextInt(0x2000);
                                    return "[" + (char) first + "-" + (char) (first + random.nextInt(0x2000)) + "]";
                                })));
    }

    /** RE2/J copies what is left of a pattern as it goes, so its allocation shows its time. */
    @ParameterizedTest
    @MethodSource
    void largeClasses(String pattern) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (boolean ignoreCase : List.of(false, true)) {
            long before = threads.getCurrentThreadAllocatedBytes();
            Regex.compile(pattern, UNICODE, ignoreCase, _ -> {});
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(500_000L * pattern.length());
        }
    }

    @Test
    void everyCharacterKeepsItsClasses() {
        IntPredicate word = c -> c == '_' || UNICODE.isLetterOrDigit(c);
        requireMatches("^\\w$", false, word);
        requireMatches("^[^\\w€-↔]$", false, c -> !word.test(c) && (c < '€' || c > '↔'));
        requireMatches("^(\\W|é|\\𐐀|[㐀-㐂])$", false, c -> !word.test(c) || "é𐐀㐀㐁㐂".indexOf(c) >= 0);
        requireMatches("^(\\W|é|𐐀)$", true, c -> !word.test(c) || "éÉ𐐀𐐨".indexOf(c) >= 0);
    }

    private static void requireMatches(String pattern, boolean ignoreCase, IntPredicate expected) {
        Regex regex = Regex.compile(pattern, UNICODE, ignoreCase, _ -> {});
        assertThat(IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                        .filter(c -> Character.getType(c) != Character.SURROGATE)
                        .filter(c -> regex.isIn(Character.toString(c)) != expected.test(c))
                        .limit(5))
                .as(pattern)
                .isEmpty();
    }

    @Test
    void groupsAndReplacementsAreOfTheTextItself() {
        RegexSearch search = RegexSearch.compile("(\\w|é\\w)(𝐀|\\w*)€", UNICODE, "g", true, _ -> {});
        assertThat(search.in("😀 éж𝐀€, 𐐀ü€", 1, _ -> {}).replace(0, "<\\1|\\2>"))
                .isEqualTo("😀 <éж|𝐀>, <𐐀|ü>");
    }
}
