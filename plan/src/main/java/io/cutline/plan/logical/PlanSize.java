package io.cutline.plan.logical;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Folding;
import java.util.List;

/**
 * About how much memory a plan takes. The length of its statement does not tell: a star stands for a thousand columns, and a
 * condition is copied into each arm of a union.
 */
public final class PlanSize {
    private static final long BYTES_PER_NODE = 48;
    private static final long BYTES_PER_REFERENCE = 8;

    /** Its arguments, its aggregate, and its frame with two bounds. */
    private static final int NODES_PER_WINDOW_CALL = 6;

    /** A constant is a vector of one row. */
    private static final long BYTES_PER_OWN_CONSTANT = 80;

    /** In place of the width of an expression that reads a column. */
    private static final long VARIES = -1;

    private final List<Expr.Literal> params;
    private long nodes;
    private long constants;

    /** Of names and constants, at each use. */
    private long valueBytes;

    /** Of the constants that binding may compute. */
    private long computedBytes;

    private PlanSize(List<Expr.Literal> params) {
        this.params = params;
    }

    /** @param params empty if they are not known yet */
    public static PlanSize of(Plan plan, List<Expr.Literal> params) {
        PlanSize size = new PlanSize(params);
        size.add(plan);
        return size;
    }

    public static PlanSize of(List<Expr> exprs) {
        PlanSize size = new PlanSize(List.of());
        exprs.forEach(size::add);
        return size;
    }

    /** Of a copy that shares its names and constants with the statement, and has its parameters bound. */
    public long heapBytes() {
        return BYTES_PER_NODE * nodes + BYTES_PER_REFERENCE * constants + computedBytes;
    }

    /** Encoded, when each use of a name or a constant is written out. */
    public long writtenBytes() {
        return Long.BYTES * (nodes + constants) + valueBytes + computedBytes;
    }

    /** Of a copy that was read from its encoding, and so shares nothing. */
    public long decodedBytes() {
        return heapBytes() + BYTES_PER_OWN_CONSTANT * constants + valueBytes;
    }

    private void add(Plan plan) {
        Effort.step();
        nodes++;
        switch (plan) {
            case Plan.Scan scan -> {
                nodes += scan.columns().size();
                scan.columns().forEach(column -> valueBytes += ObjectVector.widthOf(column.name()));
                add(scan.filter());
            }
            case Plan.Values values -> {
                nodes += values.rows().size();
                values.rows().forEach(row -> row.forEach(this::add));
            }
            case Plan.Filter filter -> add(filter.input(), 0, List.of(filter.condition()));
            case Plan.Project project -> add(project.input(), 0, project.columns());
            case Plan.Join join -> {
                add(join.left());
                add(join.right(), join.keys().size(), List.of(join.residual()));
            }
            case Plan.Aggregate aggregate ->
                add(
                        aggregate.input(),
                        aggregate.groupBy().size() + 2 * aggregate.calls().size(),
                        List.of());
            case Plan.Sort sort -> add(sort.input(), sort.keys().size(), List.of(sort.offset(), sort.limit()));
            case Plan.GroupLimit limit ->
                add(
                        limit.input(),
                        limit.groupBy().size() + limit.keys().size(),
                        List.of(limit.offset(), limit.limit()));
            case Plan.With with -> {
                with.subqueries().forEach(this::add);
                with.shared().forEach(this::add);
                with.routines().forEach(this::add);
                add(with.body());
            }
            case Plan.Expand expand -> add(expand.input(), 0, expand.calls());
            case Plan.Window window ->
                add(
                        window.input(),
                        window.partition().size()
                                + window.order().size()
                                + NODES_PER_WINDOW_CALL * window.calls().size(),
                        window.cutoff().map(Plan.Window.Cutoff::most).stream().toList());
            case Plan.Recursive recursive -> {
                add(recursive.seed());
                add(recursive.step());
            }
            case Plan.Apply apply -> {
                add(apply.input(), apply.call().types().size(), apply.values());
                add(apply.reached());
            }
            case Plan.Shared _, Plan.WorkTable _, Plan.Held _, Plan.Given _ -> {}
            case Plan.UnionAll union -> union.inputs().forEach(this::add);
        }
    }

    private void add(Plan input, int keys, List<Expr> exprs) {
        add(input);
        nodes += keys;
        exprs.forEach(this::add);
    }

    /** Gives about the width of its value, once bound. */
    private long add(Expr expr) {
        Effort.step();
        return switch (expr) {
            case Expr.Literal literal -> addConstant(ObjectVector.widthOf(literal.value()));
            case Expr.Param param ->
                addConstant(
                        param.index() < params.size()
                                ? ObjectVector.widthOf(params.get(param.index()).value())
                                : 0);
            case Expr.Subresult result -> {
                constants++;
                // Its value is not known yet, and is not written out here.
                yield result.type().storage() == Type.Storage.OBJECT ? Integer.MAX_VALUE : 0;
            }
            case Expr.Ref _ -> {
                nodes++;
                yield VARIES;
            }
            case Expr.Call call -> addCall(call);
        };
    }

    private long addConstant(long width) {
        constants++;
        valueBytes += width;
        return width;
    }

    private long addCall(Expr.Call call) {
        nodes++;
        long argBytes = 0;
        for (Expr arg : call.args()) {
            long width = add(arg);
            argBytes = width == VARIES || argBytes == VARIES ? VARIES : argBytes + width;
        }
        if (argBytes == VARIES) {
            return VARIES;
        }
        long width = call.type().storage() == Type.Storage.OBJECT ? Folding.mostBytesMadeFrom(argBytes) : 0;
        computedBytes += width;
        return width;
    }
}
