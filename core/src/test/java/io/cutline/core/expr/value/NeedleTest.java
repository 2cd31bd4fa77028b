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
            assertThat(new Needle(part).find(text, from)).isEqualTo(text.indexOf(part, from));
        }
    }

    /** With {@code indexOf} this takes hours. */
    @Test
    void aLongNearMissEverywhereIsOnePass() {
        assertThat(new Needle("x".repeat(1_000_000) + "y").find("x".repeat(15_000_000), 0))
                .isEqualTo(-1);
    }
}
