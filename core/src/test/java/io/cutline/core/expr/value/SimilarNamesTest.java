package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The expected values are those of PostgreSQL 17's extensions, in C.UTF-8. */
class SimilarNamesTest {
    @ParameterizedTest
    @CsvSource({
        "Öztürk Ltd., ozturk ltd, 0.29411766",
        "a_b c-d 12, AB 12 c, 0.46153846",
        "日本語, 日本, 0.4",
        "İx, ix, 1",
        "Zoë & Co, copper wire, 0.11764706",
        "'', '', 0"
    })
    void similarity(String one, String other, float expected) {
        assertThat(new Trigrams(one).similarityTo(new Trigrams(other))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"Öztürk Straße, Ozturk Strasse", "Łódź Ærø, Lodz AEro", "ё ά й, е α й", "1ª 日本, 1ª 日本"})
    void unaccent(String text, String expected) {
        assertThat(Accents.removed(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"kitten, sitting, 3", "😀, ～, 1", "'', abc, 3"})
    void levenshtein(String one, String other, long expected) {
        assertThat(Strings.levenshtein(one, other)).isEqualTo(expected);
    }
}
