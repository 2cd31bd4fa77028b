package io.cutline.shard.part;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.cutline.core.expr.value.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class PlainWordsTest {
    @Test
    void anyTextThatItTakesHasTheAnalyzersWords() {
        RandomGenerator random = new SplittableRandom(1);
        PlainWords plain = new PlainWords();
        int taken = 0;
        for (int i = 0; i < 200_000; i++) {
            String text = Stream.generate(() -> piece(random))
                    .limit(random.nextInt(9))
                    .collect(Collectors.joining());
            if (plain.start(new BytesRef(text))) {
                List<String> words = new ArrayList<>();
                while (plain.incrementToken()) {
                    words.add(plain.getAttribute(CharTermAttribute.class).toString());
                }
                assertEquals(Words.split(text), words, text);
                taken++;
            }
        }
        assertThat(taken).isBetween(100_000, 199_000);
    }

    private static String piece(RandomGenerator random) {
        return switch (random.nextInt(200)) {
            case 0 -> "x".repeat(random.nextInt(250, 260));
            case 1 -> "é";
            default ->
                Character.toString(random.nextBoolean() ? "aZ09 ".charAt(random.nextInt(5)) : random.nextInt(128));
        };
    }
}
