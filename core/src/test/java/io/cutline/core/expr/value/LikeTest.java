package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class LikeTest {
    @Test
    void agreesWithARegularExpressionOnEveryShortPatternAndText() {
        for (String pattern : strings(List.of("a", "😀", "%", "_"), 5)) {
            Like like = Like.compile(pattern, Optional.empty());
            Predicate<String> regex = Pattern.compile(pattern.replace("_", ".").replace("%", ".*"))
                    .asMatchPredicate();
            for (String text : strings(List.of("a", "😀"), 5)) {
                assertThat(like.matches(text)).as("%s LIKE %s", text, pattern).isEqualTo(regex.test(text));
            }
        }
    }

    @Test
    void endsOnAPatternThatABacktrackerWouldNeverFinish() {
        assertThat(Like.compile("%a".repeat(100) + "b", Optional.empty()).matches("a".repeat(2000)))
                .isFalse();
    }

    @Test
    void agreesWithARegularExpressionOnLongPieces() {
        String run = "a".repeat(70);
        List<String> texts = strings(List.of(run, "a", "😀"), 4);
        for (String pattern : strings(List.of(run, "😀", "%", "_"), 4)) {
            Like like = Like.compile(pattern, Optional.empty());
            Like ilike = Like.compile(Letters.ASCII.upper(pattern), Optional.of(Letters.UNICODE));
            Predicate<String> regex = Pattern.compile(pattern.replace("_", ".").replace("%", ".*"))
                    .asMatchPredicate();
            for (String text : texts) {
                boolean expected = regex.test(text);
                assertThat(List.of(like.matches(text), ilike.matches(Letters.ASCII.upper(text))))
                        .as("%s LIKE %s", text, pattern)
                        .isEqualTo(List.of(expected, expected));
            }
        }
    }

    private static List<String> strings(List<String> alphabet, int maxLength) {
        List<String> all = new ArrayList<>(List.of(""));
        if (maxLength > 0) {
            strings(alphabet, maxLength - 1).forEach(rest -> alphabet.forEach(first -> all.add(first + rest)));
        }
        return all;
    }
}
