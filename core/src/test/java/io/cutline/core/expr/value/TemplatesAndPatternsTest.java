package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is expected here is what PostgreSQL 15 gives. */
class TemplatesAndPatternsTest {
    @ParameterizedTest
    @CsvSource({"99\"\\\"\", 19\"", "99\\\", 19\"", "99\"\\9\\\\\", 199\\", "99\\x, 19\\x", "99\"a\\, 19a\\"})
    void aBackslashEscapesAnythingInQuotesAndOnlyAQuoteOutside(String template, String expected) {
        assertThat(new NumberTemplate(template).print(BigDecimal.valueOf(19))).isEqualTo(" " + expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[\\d-a]", "[\\w-.]", "[!-\\s]", "[[:alpha:]-z]", "[!-[:alpha:]]", "[a-c-e]", "x[^a-c--]"})
    void aRangeMustLieBetweenTwoCharactersOfItsOwn(String pattern) {
        assertThatThrownBy(() -> Regex.check(pattern)).hasMessageContaining("not valid");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[\\d-]",
                "[-\\d]",
                "[a-c-]",
                "[--a]",
                "[+--]",
                "[+--a]",
                "[]-]",
                "[^]-a]",
                "[\\w\\-.]",
                "[[-]",
                "\\[?\\d?-"
            })
    void aDashAtEitherEndIsACharacter(String pattern) {
        assertThat(Regex.compile(pattern, Letters.ASCII, false, _ -> {}).isIn("-"))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "abc; (a|ab)(.*); [ab, c]",
                "bbbc; ([ab]+)+; [b]",
                "bbbc; ([ab]+)*; [bbb]",
                "ab; ((a)|b)*; [b, null]",
                "abcd; (?:ab)?(?:abc)?(.*); [d]",
                "aa; (a)(?:^(a)|(a)); [a, null, a]",
                "http://www.example.org/x; ^(?:https?://)?(?:www\\.)?([^/]+); [example.org]"
            })
    void fromTheLeftEachPartOfAPatternTakesTheMostThatItCan(String text, String pattern, String groups) {
        RegexSearch.Matches matches =
                RegexSearch.compile(pattern, Letters.ASCII, "", false, _ -> {}).in(text, 1, _ -> {});
        assertThat(matches.next()).isTrue();
        assertThat(matches.groups()).hasToString(groups);
    }
}
