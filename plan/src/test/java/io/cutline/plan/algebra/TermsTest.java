package io.cutline.plan.algebra;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TermsTest {
    private static final Expr TEXT = new Expr.Ref(0, Type.TEXT);

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "I?REGEX.*")
    void aPatternIsFragileOnlyIfTheRowsSupplyIt(Op op) {
        assertThat(Terms.isFragile(Exprs.call(op, Type.TEXT, TEXT, TEXT))).isTrue();
        assertThat(Terms.isFragile(Exprs.call(op, Type.TEXT, TEXT, new Expr.Literal(Type.TEXT, "a+"))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"TEXT, INTEGER, true", "BIGINT, INTEGER, true", "INTEGER, BIGINT, false"})
    void aCastOfAnArrayIsAsFragileAsThatOfItsElements(Type from, Type to, boolean fragile) {
        Expr cast = Exprs.call(Op.CAST, to.array(), new Expr.Ref(0, from.array()));

        assertThat(Terms.isFragile(cast)).isEqualTo(fragile);
    }
}
