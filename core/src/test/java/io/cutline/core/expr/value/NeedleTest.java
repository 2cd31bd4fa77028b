package io.cutline.core.expr.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NeedleTest {
    @Test
    void itFindsWhatIndexOfFinds() {
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            StringBuilder letters = new StringBuilder();
            random.ints(600, 0, 40).forEach(n -> letters.append(n == 0 ? 'b' : 'a'));
            int begin = random.nextInt(400);
            String part = letters.substring(begin, begin + random.nextInt(200));
            String text = letters.substring(random.nextInt(100));
            int from = random.nextInt(300);
            assertThat(Needle.find(text, part, from)).isEqualTo(text.indexOf(part, from));
            if (!part.isEmpty()) {
                assertThat(Strings.replace(text, part, "é")).isEqualTo(text.replace(part, "é"));
                String[] fields = text.split(part, -1);
                assertThat(Strings.splitPart(text, part, -1)).isEqualTo(fields[fields.length - 1]);
            }
        }
    }

    @Test
    void aShortPartIsFoundWhereTwoStretchesMeet() {
        for (int at = (1 << 16) - 5; at < (1 << 16) + 5; at++) {
            String text = "x".repeat(at) + "abc" + "x".repeat(1 << 17);
            assertThat(Needle.find(text, "abc", 0)).isEqualTo(at);
            assertThat(Needle.find(text, "abc", at + 1)).isEqualTo(-1);
        }
    }

    /** With {@code indexOf} this takes hours. */
    @Test
    void aLongNearMissEverywhereIsOnePass() {
        assertThat(Needle.find("x".repeat(15_000_000), "x".repeat(1_000_000) + "y", 0))
                .isEqualTo(-1);
    }
}
