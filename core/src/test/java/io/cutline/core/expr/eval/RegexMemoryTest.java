package io.cutline.core.expr.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Batch;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexMemoryTest {
    /** A hundred thousand instructions, which take five megabytes and more. */
    private static final String LARGE = "(" + "a".repeat(100) + "){1000}";

    private static final Batch ROWS = new Batch(2, List.of(Vector.of(Type.TEXT, List.of("b", "ann@example.org"))));

    private long usedBytes;
    private long peakBytes;
    private final MemoryAccount account = bytes -> {
        usedBytes += bytes;
        peakBytes = Math.max(peakBytes, usedBytes);
    };

    @Test
    void patternsOfFunctionsAndInArraysAreCharged() {
        Expr text = new Expr.Ref(0, Type.TEXT);
        Expr patterns = new Expr.Literal(Type.TEXT_ARRAY, SqlArray.of(Type.TEXT, List.of(LARGE)));
        for (Expr call : List.of(
                Exprs.call(Op.REGEXP_LIKE, Type.BOOLEAN, text, new Expr.Literal(Type.TEXT, LARGE)),
                Exprs.call(Op.ANY, Type.BOOLEAN, text, patterns, new Expr.Literal(Type.TEXT, "~")))) {
            peakBytes = 0;
            assertThat(Evaluator.compile(call)
                            .filter(ROWS, new Scratch(account))
                            .rows())
                    .isZero();
            assertThat(peakBytes).isGreaterThan(5 << 20);
            assertThat(usedBytes).isZero();
        }
    }

    @Test
    void patternsAreChargedOneAtATimeAndOnlyWhileTheyRun() {
        assertThat(countMatches(LARGE)).isZero();
        long ofOne = peakBytes;
        assertThat(ofOne).isGreaterThan(5 << 20);

        assertThat(countMatches(LARGE, LARGE, LARGE, "^b")).isEqualTo(1);
        assertThat(peakBytes).isEqualTo(ofOne);
        assertThat(usedBytes).isZero();
    }

    @Test
    void aPatternThatDoesNotFitIsRefused() {
        assertThatThrownBy(() -> anyOf(LARGE).filter(ROWS)).hasMessageContaining("needs more than");
    }

    @Test
    void repetitionsMultiplyOnlyWhereTheyAreNested() {
        assertThat(countMatches("[a-z]{1,100}@[a-z]{1,100}\\.[a-z]{2,10}")).isEqualTo(1);
        assertThat(peakBytes).isLessThan(1 << 20);
        assertThatThrownBy(() -> countMatches("((a{1000}){1000}){1000}")).hasMessageContaining("too large");
    }

    /** Were a class thought to end elsewhere than it does, the repetitions or brackets after it would be misread. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "[!-[:alpha:](a{1000}){1000}]",
                "[^!-[:alpha:](a{1000}){1000}]",
                "[\\!-[:alpha:](a{1000}){1000}]",
                "(a{1000}[]-a-[:alpha:](]){1000}",
                "(a{1000}[\\d-[:alpha:](]){1000}",
                "(a{1000}[-[:alpha:](]){1000}",
                "(a{1000}[\\S(]){1000}",
                "[a-](a{1000}){1000}]",
                "[]-](a{1000}){1000}]"
            })
    void noClassHidesARepetition(String pattern) {
        assertThatThrownBy(() -> countMatches(pattern)).hasMessageContaining("too large");
    }

    @ParameterizedTest
    @ValueSource(strings = {"[!-\\s(a{1000}){1000}]", "[!-\\S(a{1000}){1000}]", "(a{1000}[!-[:cntrl:](]){1000}"})
    void aRangeThatEndsInAClassIsNotValid(String pattern) {
        assertThatThrownBy(() -> countMatches(pattern)).hasMessageContaining("not valid");
    }

    private int countMatches(String... patterns) {
        return anyOf(patterns).filter(ROWS, new Scratch(account)).rows();
    }

    private static Evaluator anyOf(String... patterns) {
        return Evaluator.compile(Exprs.or(Stream.of(patterns)
                .map(pattern ->
                        Exprs.compare(Op.REGEX, new Expr.Ref(0, Type.TEXT), new Expr.Literal(Type.TEXT, pattern)))
                .toList()));
    }
}
