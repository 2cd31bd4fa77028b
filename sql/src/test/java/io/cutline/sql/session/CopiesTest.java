package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.ExprPrinter;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Folding;
import io.cutline.sql.Session;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Parser;
import io.cutline.sql.parse.Token;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A statement is charged by its length, so no part of it may be copied as often as its author likes. */
class CopiesTest {
    private static final Expr LONG_TEXT = new Expr.Literal(Type.TEXT, "x".repeat(100_000));

    @Test
    void nestingDoesNotCopyTheTokensOfASubquery() {
        String list = "1 IN (1" + ",1".repeat(20_000) + ")";
        long flat = allocatedToParse("SELECT " + list);
        assertThat(allocatedToParse("SELECT " + "(SELECT ".repeat(60) + list + ")".repeat(60)))
                .isLessThan(5 * flat);
    }

    private static long allocatedToParse(String query) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Token> tokens = Lexer.statements(query).getFirst();
        long before = threads.getCurrentThreadAllocatedBytes();
        Parser.parse(tokens);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void foldingMakesNoNewLongConstant() {
        Expr joined = Exprs.call(Op.APPEND, Type.TEXT, LONG_TEXT, new Expr.Literal(Type.TEXT, "1"));
        assertThat(Folding.fold(joined)).isInstanceOf(Expr.Call.class);
        assertThat(Folding.fold(Exprs.call(Op.APPEND, Type.TEXT, LONG_TEXT, new Expr.Literal(Type.TEXT, ""))))
                .isSameAs(LONG_TEXT);
    }

    @Test
    void aLongConstantIsExplainedInShort() {
        assertThat(ExprPrinter.print(LONG_TEXT, _ -> "").length()).isLessThan(500);
    }

    @Test
    void theNamesOfAResultHaveALimit() {
        String query = "SELECT a.*" + ", a.*".repeat(99) + " FROM (SELECT 1 AS " + "x".repeat(100_000) + ") a";
        try (Session session = new FakeNode().service().open(Map.of())) {
            assertThatThrownBy(() -> session.prepare(query, List.of())).hasMessageContaining("names of a result");
        }
    }
}
