package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each search nearly matches everywhere. That is ten million steps in one pass, and ten million million otherwise. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongSearchTest {
    private static final String PART = "x".repeat(1_000_000) + "y";
    private static final int BEFORE = 10_000_000;
    private static final String TEXT = "x".repeat(BEFORE) + PART + "z";

    @Test
    void replace() {
        assertThat(Strings.replace(TEXT, PART, "-").length()).isEqualTo(BEFORE + 2);
        assertThat(Strings.growthOfReplace(TEXT, PART, PART + "!")).isEqualTo(1);
    }

    @Test
    void splitPart() {
        assertThat(Strings.splitPart(TEXT, PART, 1).length()).isEqualTo(BEFORE);
        assertThat(Strings.splitPart(TEXT, PART, 2)).isEqualTo("z");
    }

    @Test
    void like() {
        assertThat(Like.compile("%" + PART + "%", Optional.empty()).matches(TEXT))
                .isTrue();
        assertThat(Like.compile("%" + PART, Optional.empty()).matches(TEXT)).isFalse();
    }

    @Test
    void ilike() {
        assertThat(Like.compile("%" + PART + "Z", Optional.of(Letters.UNICODE)).matches(TEXT))
                .isTrue();
        assertThat(Like.compile("%" + PART + "Q%", Optional.of(Letters.UNICODE)).matches(TEXT))
                .isFalse();
    }

    @Test
    void trim() {
        assertThat(Strings.trim(TEXT, "w".repeat(1_000_000) + "xz", true, true)).isEqualTo("y");
    }
}
