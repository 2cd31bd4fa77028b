package io.cutline.sql.parse;

import io.cutline.core.cpu.Effort;
import java.util.List;
import java.util.stream.IntStream;

/** A run of tokens that is equal wherever it stands. It copies none, since runs that nest would each have their own copy. */
record Spelling(List<Token> tokens) {
    @Override
    public boolean equals(Object other) {
        Effort.spend(tokens.size());
        return other instanceof Spelling(List<Token> others)
                && others.size() == tokens.size()
                && IntStream.range(0, tokens.size())
                        .allMatch(i -> tokens.get(i).kind() == others.get(i).kind()
                                && tokens.get(i).text().equals(others.get(i).text()));
    }

    @Override
    public int hashCode() {
        Effort.spend(tokens.size());
        int hash = 0;
        for (Token token : tokens) {
            hash = 31 * hash + token.text().hashCode();
        }
        return hash;
    }
}
