package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Unnester;
import io.cutline.plan.algebra.Workspace;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The calls in one select list of functions that give sets, such as {@code unnest}. Until they are run, each is a variable. */
final class SetCalls {
    private final Workspace workspace;
    private final Map<Expr, Ref> calls = new LinkedHashMap<>();

    SetCalls(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Runs the calls in step, for each row. The last column counts what one row has given. */
    static Node.Expand expand(Workspace workspace, Node rows, List<Expr> calls, List<Ref> results) {
        Unnester unnester = new Unnester(workspace, rows);
        List<Expr> plain = Lists.map(calls, unnester::value);
        return new Node.Expand(unnester.node(), plain, Lists.concat(results, List.of(workspace.fresh(Type.BIGINT))));
    }

    Ref add(Expr call) {
        if (areReadBy(List.of(call))) {
            throw ErrorCode.UNSUPPORTED.error("a set-returning function in the arguments of another is not supported");
        }
        return calls.computeIfAbsent(call, workspace::fresh);
    }

    /** Those that have yet to be run. */
    List<Expr> calls() {
        return List.copyOf(calls.keySet());
    }

    private BitSet variables() {
        return Terms.variables(List.copyOf(calls.values()));
    }

    boolean areReadBy(List<Expr> values) {
        return !calls.isEmpty() && workspace.reads(values).intersects(variables());
    }

    /** A call gives its rows whichever branch is taken, so it may not stand in one. */
    void requireUnconditional(Expr value) {
        if (!calls.isEmpty()
                && Exprs.anyMatch(
                        value,
                        node -> node instanceof Expr.Call call
                                && (call.op() == Op.CASE || call.op() == Op.COALESCE)
                                && areReadBy(call.args()))) {
            throw ErrorCode.UNSUPPORTED.error("set-returning functions are not allowed in CASE or COALESCE");
        }
    }

    /**
     * Runs the calls that these values read, if any, and forgets them.
     *
     * @param overRows makes an argument a value over these rows
     */
    Optional<Node.Expand> run(Node rows, List<Expr> values, UnaryOperator<Expr> overRows) {
        if (!areReadBy(values)) {
            return Optional.empty();
        }
        BitSet read = workspace.reads(values);
        List<Expr> wanted = Lists.filter(
                List.copyOf(calls.keySet()), call -> read.get(calls.get(call).index()));
        return Optional.of(expand(workspace, rows, Lists.map(wanted, overRows), Lists.map(wanted, calls::remove)));
    }
}
