package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Subquery;
import io.cutline.plan.algebra.Unnester;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.List;
import java.util.function.Function;

/**
 * Binds {@code row_number()}, with which JDBC numbers a table's columns. The engine has no window operator, so a row's
 * number is a subquery that counts the rows up to it. That takes quadratic time, and is allowed over the catalog only.
 */
final class RowNumbers {
    private final Binder binder;
    private final Scope outer;

    RowNumbers(Binder binder, Scope outer) {
        this.binder = binder;
        this.outer = outer;
    }

    /** @param names those of the SELECT's own FROM clause */
    Expr bind(Term.RowNumber number, Query.Select select, Names names) {
        if (!binder.catalog().isRead()
                || binder.readsAnyIndex()
                || !select.groupBy().isEmpty()
                || select.having() != null) {
            throw SqlException.unsupported("the window function row_number", number.at());
        }
        Workspace workspace = binder.workspace();
        FromBinder.Source again = new FromBinder(binder, outer).list(select.from());
        TermBinder mine = new TermBinder(binder, outer.nest(names, "window definitions"));
        TermBinder theirs = new TermBinder(binder, outer.nest(again.names(), "window definitions"));
        Node rows = Unnester.filter(workspace, again.rows(), theirs.condition(select.where(), "WHERE"));
        Expr samePartition = Exprs.and(
                Lists.map(number.partition(), term -> binder.typing().notDistinct(theirs.bind(term), mine.bind(term))));
        Function<String, Expr> count = symbol -> count(Unnester.filter(
                workspace,
                rows,
                Exprs.and(List.of(
                        samePartition,
                        binder.typing().operator(symbol, theirs.bind(number.key()), mine.bind(number.key()))))));
        // Counting would give tied rows one number.
        Expr alone = Exprs.compare(Op.EQ, count.apply("="), new Expr.Literal(Type.BIGINT, 1L));
        Expr tied = Exprs.raising(
                ErrorCode.UNSUPPORTED.error("row_number over a key with ties or NULLs is not supported"), Type.BIGINT);
        return Exprs.call(Op.CASE, Type.BIGINT, alone, count.apply("<="), tied);
    }

    private Expr count(Node rows) {
        Workspace workspace = binder.workspace();
        var all = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        Node counted = new Node.Aggregate(rows, List.of(), List.of(all), List.of(workspace.fresh(Type.BIGINT)));
        return workspace.standIn(new Subquery.Scalar(workspace.project(counted, counted.columns()), 0));
    }
}
