package io.cutline.sql.plan;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.join.plan.Plan;
import io.cutline.join.plan.Plan.Join.Kind;
import io.cutline.sql.algebra.Lists;
import io.cutline.sql.algebra.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.Union;
import org.apache.calcite.rex.RexNode;

/** Turns Calcite's operators into a plan: filters go into their scans, and equalities become the keys of their joins. */
final class FromCalcite {
    /** The engine and the wire codec recurse over plans and expressions on ordinary stacks. */
    private static final int MAX_DEPTH = 300;

    private FromCalcite() {}

    static Plan convert(RelNode root) {
        return convert(root, 0);
    }

    private static Plan convert(RelNode rel, int depth) {
        requireShallow(depth);
        List<Plan> inputs = Lists.map(rel.getInputs(), input -> convert(input, depth + 1));
        List<Type> types =
                inputs.stream().flatMap(input -> input.types().stream()).toList();
        return switch (rel) {
            case Rels.Leaf leaf -> leaf.plan;
            case Rels.Barrier barrier -> barrier.operator.apply(inputs.getFirst());
            case Filter filter -> filter(inputs.getFirst(), expr(filter.getCondition(), types));
            case Project project ->
                new Plan.Project(inputs.getFirst(), Lists.map(project.getProjects(), value -> expr(value, types)));
            case Join join ->
                join(join.getJoinType(), inputs.getFirst(), inputs.getLast(), expr(join.getCondition(), types));
            case Aggregate aggregate ->
                new Plan.Aggregate(
                        inputs.getFirst(),
                        aggregate.getGroupSet().toList(),
                        Lists.map(aggregate.getAggCallList(), call -> ((Rels.Measure) call.getAggregation()).call));
            case Sort sort ->
                new Plan.Sort(
                        inputs.getFirst(),
                        Lists.map(sort.getCollation().getFieldCollations(), FromCalcite::sortKey),
                        Node.NO_LIMIT,
                        Node.NO_LIMIT);
            case Union _ -> new Plan.UnionAll(inputs);
            default -> throw new IllegalStateException("no rule of ours makes a " + rel.getRelTypeName());
        };
    }

    private static Expr expr(RexNode node, List<Type> input) {
        Expr expr = Scalars.restore(node, input);
        requireShallow(depth(expr));
        return expr;
    }

    private static int depth(Expr expr) {
        return expr instanceof Expr.Call call
                ? 1 + call.args().stream().mapToInt(FromCalcite::depth).max().orElse(0)
                : 0;
    }

    private static void requireShallow(int depth) {
        if (depth > MAX_DEPTH) {
            throw ErrorCode.TOO_COMPLEX.error("the plan nests more than ", MAX_DEPTH, " levels deep");
        }
    }

    private static SortKey sortKey(RelFieldCollation key) {
        return new SortKey(
                key.getFieldIndex(),
                key.direction.isDescending(),
                key.nullDirection == RelFieldCollation.NullDirection.FIRST);
    }

    /** A scan still gives all its columns in order, so the condition means the same inside it. */
    private static Plan filter(Plan input, Expr condition) {
        return input instanceof Plan.Scan scan
                ? new Plan.Scan(
                        scan.index(), scan.columns(), Exprs.and(List.of(scan.filter(), condition)), scan.output())
                : new Plan.Filter(input, condition);
    }

    private static Plan join(JoinRelType type, Plan left, Plan right, Expr condition) {
        if (type == JoinRelType.RIGHT) {
            // A filter has made a full join one-sided.
            int rightWidth = right.types().size();
            int width = left.types().size() + rightWidth;
            Plan swapped = join(JoinRelType.LEFT, right, left, Exprs.remap(condition, i -> (i + rightWidth) % width));
            return Trimmer.pick(swapped, Lists.map(Trimmer.first(width), i -> (i + rightWidth) % width));
        }
        Kind kind = Kind.valueOf(type.name());
        return Alternatives.split(kind, left, right, condition, FromCalcite::hashJoin)
                .orElseGet(() -> hashJoin(kind, left, right, condition));
    }

    private static Plan hashJoin(Kind kind, Plan left, Plan right, Expr condition) {
        int leftWidth = left.types().size();
        Side leftSide = new Side(left, 0);
        Side rightSide = new Side(right, leftWidth);
        List<Plan.Join.Key> keys = new ArrayList<>();
        List<Expr> residual = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(condition)) {

            Conditions.asKey(conjunct, leftSide.span, rightSide.span)
                    .ifPresentOrElse(
                            key -> keys.add(new Plan.Join.Key(
                                    leftSide.key(key.arg(0)), rightSide.key(key.arg(1)), key.op() == Op.NOT_DISTINCT)),
                            () -> residual.add(conjunct));
        }
        int added = leftSide.values.size() - leftWidth;
        IntUnaryOperator moved = column -> column < leftWidth ? column : column + added;
        Plan join =
                new Plan.Join(kind, leftSide.plan(), rightSide.plan(), keys, Exprs.remap(Exprs.and(residual), moved));
        int width = kind == Kind.SEMI || kind == Kind.ANTI
                ? leftWidth
                : leftWidth + right.types().size();
        return Trimmer.pick(join, Lists.map(Trimmer.first(width), moved::applyAsInt));
    }

    /** An input of a join, with a column added for each key that must be computed. */
    private static final class Side {
        private final Plan input;
        private final int start;
        private final BitSet span = new BitSet();
        private final List<Expr> values = new ArrayList<>();

        Side(Plan input, int start) {
            this.input = input;
            this.start = start;
            input.types().forEach(type -> values.add(new Ref(values.size(), type)));
            span.set(start, start + values.size());
        }

        int key(Expr overJoin) {
            Expr value = Exprs.remap(overJoin, column -> column - start);
            if (!values.contains(value)) {
                values.add(value);
            }
            return values.indexOf(value);
        }

        Plan plan() {
            return values.size() == span.cardinality() ? input : new Plan.Project(input, values);
        }
    }
}
