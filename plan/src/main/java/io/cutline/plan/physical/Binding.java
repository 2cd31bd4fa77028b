package io.cutline.plan.physical;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ScanSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What differs between runs of one plan.
 *
 * @param subresults gives the value of a subquery. For EXPLAIN, which runs nothing, it gives back its argument
 * @param memory is charged for the values that are computed here
 * @param defers whether it leaves an expression that has a parameter as it is, so that the plan suits any values
 */
public record Binding(
        List<Expr.Literal> params,
        long nowMicros,
        Function<Expr.Subresult, Expr> subresults,
        MemoryAccount memory,
        boolean defers) {
    /** A literal, its vector, and its places in the lists that are made of them. */
    private static final int BYTES_PER_LITERAL = 128;

    public Binding(List<Expr.Literal> params, long nowMicros) {
        this(params, nowMicros, unknown -> unknown, MemoryAccount.small());
    }

    public Binding(
            List<Expr.Literal> params,
            long nowMicros,
            Function<Expr.Subresult, Expr> subresults,
            MemoryAccount memory) {
        this(params, nowMicros, subresults, memory, false);
    }

    /** For a statement that {@link OpenParameters} accepts. */
    public Binding deferring() {
        return new Binding(params, nowMicros, subresults, memory, true);
    }

    public Expr bind(Expr expr) {
        return defers && OpenParameters.areIn(expr) ? expr : bindNow(expr);
    }

    /** Fills in what was deferred, and gives any other expression back. */
    public Expr complete(Expr expr) {
        return OpenParameters.areIn(expr) ? bindNow(expr) : expr;
    }

    private Expr bindNow(Expr expr) {
        return Exprs.rewrite(
                Exprs.bind(expr, params, nowMicros),
                node -> node instanceof Expr.Subresult result
                        ? subresults.apply(result)
                        : Folding.foldRoot(asList(node)));
    }

    /** Makes an IN list of {@code = ANY} of a constant array, so that shards look its values up, in batches if they are many. */
    private Expr asList(Expr expr) {
        if (!(expr instanceof Expr.Call call
                        && call.op() == Op.ANY
                        && call.arg(2).equals(new Expr.Literal(Type.TEXT, "=")))
                || Exprs.anyMatch(call.arg(1), node -> node instanceof Expr.Ref || node instanceof Expr.Subresult)) {
            return expr;
        }
        SqlArray array;
        try {
            array = (SqlArray) valueOf(call.arg(1));
        } catch (CutlineException e) {
            if (!e.code().isAboutValues()) {
                throw e;
            }
            // The query fails only if some row gets there.
            return expr;
        }
        if (array == null || array.size() == 0) {
            return new Expr.Literal(Type.BOOLEAN, array == null ? null : false);
        }
        memory.add((long) BYTES_PER_LITERAL * array.size());
        List<Expr> args = new ArrayList<>(List.of(call.arg(0)));
        array.stream().forEach(element -> args.add(new Expr.Literal(call.arg(0).type(), element)));
        return new Expr.Call(Op.IN, Type.BOOLEAN, args);
    }

    /** Binds the arguments only, since a set is no constant to fold. */
    Step.Expand bind(Plan.Expand expand) {
        return new Step.Expand(expand.calls().stream()
                .map(Expr.Call.class::cast)
                .map(call -> new Expr.Call(call.op(), call.type(), Lists.map(call.args(), this::bind)))
                .toList());
    }

    /** The highest rank that is wanted, and at least 1. */
    long bind(Plan.Window.Cutoff cutoff) {
        return valueOf(cutoff.most()) instanceof Long most ? Math.max(1, most) : 1;
    }

    /** The scan without the conditions that await a subquery. */
    ScanSpec bindKnown(Plan.Scan scan) {
        List<Expr> known = Exprs.conjuncts(bind(scan.filter())).stream()
                .filter(condition -> !Exprs.anyMatch(condition, Expr.Subresult.class::isInstance))
                .toList();
        return new ScanSpec(scan.columns(), Exprs.and(known), List.of(), scan.output());
    }

    ScanSpec bind(Plan.Scan scan) {
        return new ScanSpec(scan.columns(), bind(scan.filter()), List.of(), scan.output());
    }

    Batch bind(Plan.Values values) {
        List<Vector> columns = new ArrayList<>();
        for (Type type : values.types()) {
            VectorBuilder column = new VectorBuilder(type, values.rows().size());
            values.rows().forEach(row -> column.add(valueOf(row.get(columns.size()))));
            columns.add(column.build());
        }
        return new Batch(values.rows().size(), columns);
    }

    public Step.Limit bind(Expr offset, Expr limit) {
        return new Step.Limit(
                count(offset, 0, ErrorCode.NEGATIVE_OFFSET, "OFFSET"),
                count(limit, Step.ALL, ErrorCode.NEGATIVE_LIMIT, "LIMIT"));
    }

    private long count(Expr expr, long ifNull, ErrorCode ifNegative, String clause) {
        long count = valueOf(expr) instanceof Long value ? value : ifNull;
        if (count < 0) {
            throw ifNegative.error(clause, " must not be negative");
        }
        return count;
    }

    private Object valueOf(Expr constant) {
        Expr bound = bind(constant);
        return bound instanceof Expr.Literal literal
                ? literal.value()
                : Evaluator.compile(bound)
                        .evaluate(new Batch(1, List.of()), memory)
                        .get(0);
    }
}
