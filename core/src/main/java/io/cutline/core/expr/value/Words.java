package io.cutline.core.expr.value;

import io.cutline.core.cpu.Effort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** How {@code match} splits text. A shard must index with the same analyzer, so that both ways give one answer. */
public final class Words {
    public static final Analyzer ANALYZER = new StandardAnalyzer();

    private Words() {}

    /** The words in order, in lower case, with repeats. */
    public static List<String> split(String text) {
        List<String> words = new ArrayList<>();
        anyMatch(text, word -> !words.add(word));
        return words;
    }

    public static Set<String> distinct(String text) {
        Set<String> words = new HashSet<>();
        anyMatch(text, word -> {
            words.add(word);
            return false;
        });
        return words;
    }

    /** Tests one word at a time, since a list of them takes many times the memory of the text. */
    public static boolean anyMatch(String text, Predicate<String> test) {
        try (TokenStream tokens = ANALYZER.tokenStream("", text)) {
            CharTermAttribute word = tokens.addAttribute(CharTermAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                Effort.step();
                if (test.test(word.toString())) {
                    return true;
                }
            }
            tokens.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return false;
    }
}
