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
        assertThatThrownBy(() -> Regex.check(pattern, false)).hasMessageContaining("not valid");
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
        assertThat(Regex.compile(pattern, false, _ -> {}).isIn("-")).isTrue();
    }
}
