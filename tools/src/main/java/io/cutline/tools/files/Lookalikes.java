package io.cutline.tools.files;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds a column of text that may stand for dates or amounts, whatever few words it has for missing ones. */
final class Lookalikes {
    /** So few words among numbers or dates stand for missing values, however often they come. */
    static final int FEW_WORDS = 2;

    /** With so many more words than lookalikes it is text, and the rest are spared the test. */
    private static final int DECISIVE_LEAD = 10_000;

    private final Predicate<String> test;
    private final Set<String> someWords = new HashSet<>();
    private long lead;
    private Optional<Cell> first = Optional.empty();

    Lookalikes(Predicate<String> test) {
        this.test = test;
    }

    void add(Cell cell) {
        if (lead > DECISIVE_LEAD && someWords.size() > FEW_WORDS) {
            return;
        } else if (test.test(cell.text())) {
            lead--;
            first = first.or(() -> Optional.of(cell));
            return;
        }
        lead++;
        if (someWords.size() <= FEW_WORDS) {
            someWords.add(cell.text());
        }
    }

    /** The first one, unless the column is mostly of other words. */
    Optional<Cell> first() {
        return first.filter(_ -> lead <= 0 || someWords.size() <= FEW_WORDS);
    }
}
