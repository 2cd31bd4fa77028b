package io.cutline.sql.plan;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.join.plan.Plan;
import io.cutline.join.plan.Plan.Join.Kind;
import io.cutline.sql.algebra.Lists;
import io.cutline.sql.algebra.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.RelCollations;
import org.apache.calcite.rel.RelFieldCollation;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;

/** Turns algebra into Calcite's operators, and variables into positions. */
final class ToCalcite {
    private record Converted(RelNode rel, Layout layout) {
        Converted(RelNode rel, List<Ref> columns) {
            this(rel, new Layout(columns));
        }
    }

    private final RelOptCluster cluster;
    private final Scalars scalars = new Scalars();
    private final Sharing sharing;
    private final Function<Node, Plan> reference;
    private final ToIntFunction<Node> subqueryNumber;

    /**
     * @param reference gives what stands for a shared subtree
     * @param subqueryNumber numbers a constant subtree
     */
    ToCalcite(
            RelOptCluster cluster,
            Sharing sharing,
            Function<Node, Plan> reference,
            ToIntFunction<Node> subqueryNumber) {
        this.cluster = cluster;
        this.sharing = sharing;
        this.reference = reference;
        this.subqueryNumber = subqueryNumber;
    }

    private Converted convert(Node node) {
        return sharing.isShared(node) ? leaf(node, reference.apply(node)) : convertTop(node);
    }

    /** Converts this node itself, even if it is shared. */
    RelNode root(Node node) {
        return inOrder(convertTop(node), node);
    }

    private Converted convertTop(Node node) {
        return switch (node) {
            case Node.Scan scan ->
                leaf(
                        scan,
                        new Plan.Scan(
                                scan.index(),
                                scan.fields(),
                                Expr.TRUE,
                                Trimmer.first(scan.fields().size())));
            case Node.Values values ->
                leaf(values, new Plan.Values(Lists.map(values.columns(), Ref::type), values.rows()));
            case Node.Filter _ -> product(Product.of(node, sharing));
            case Node.Join join ->
                join.kind() == Kind.INNER
                        ? product(Product.of(node, sharing))
                        : join(
                                join.kind(),
                                convert(join.left()),
                                convert(join.right()),
                                Conditions.factored(join.condition()));
            case Node.Project project -> project(convert(project.input()), project.values(), project.columns());
            case Node.Aggregate aggregate -> aggregate(aggregate);
            case Node.Sort sort -> sort(sort);
            case Node.Union union -> union(union);
        };
    }

    /** The columns of a converted node, in the node's own order. */
    private RelNode inOrder(Converted rows, Node node) {
        return rows.layout().columns().equals(node.columns())
                ? rows.rel()
                : project(rows, node.columns(), node.columns()).rel();
    }

    private Converted leaf(Node node, Plan plan) {
        return new Converted(new Rels.Leaf(cluster, plan), node.columns());
    }

    private static Converted barrier(Converted input, UnaryOperator<Plan> operator) {
        return new Converted(new Rels.Barrier(input.rel(), operator), input.layout());
    }

    private Converted product(Product product) {
        Converted joined = product.inJoinOrder().stream()
                .map(this::convert)
                .reduce((left, right) -> join(Kind.INNER, left, right, Expr.TRUE))
                .orElseThrow();
        Converted rows = product.constants().isEmpty() ? joined : withConstants(joined, product.constants());
        RexNode condition = scalars.condition(Exprs.and(product.conditions()), rows.layout());
        return condition.isAlwaysTrue()
                ? rows
                : new Converted(LogicalFilter.create(rows.rel(), condition), rows.layout());
    }

    /** As constants, the results of subqueries sink into the scans with the conditions that read them. */
    private Converted withConstants(Converted rows, List<Node> subqueries) {
        List<Ref> columns = new ArrayList<>(rows.layout().columns());
        List<Expr> values = new ArrayList<>(columns);
        for (Node subquery : subqueries) {
            int number = subqueryNumber.applyAsInt(subquery);
            for (int i = 0; i < subquery.columns().size(); i++) {
                columns.add(subquery.columns().get(i));
                values.add(new Expr.Subresult(number, i, columns.getLast().type()));
            }
        }
        return project(rows, values, columns);
    }

    private Converted join(Kind kind, Converted left, Converted right, Expr condition) {
        Layout both =
                new Layout(Lists.concat(left.layout().columns(), right.layout().columns()));
        JoinRelType type = JoinRelType.valueOf(kind.name());
        RelNode join = LogicalJoin.create(
                left.rel(), right.rel(), List.of(), scalars.condition(condition, both), Set.of(), type);
        return new Converted(join, type.projectsRight() ? both : left.layout());
    }

    private Converted project(Converted input, List<? extends Expr> values, List<Ref> columns) {
        List<RexNode> computed = Lists.map(values, value -> scalars.value(value, input.layout()));
        return new Converted(
                LogicalProject.create(input.rel(), List.of(), computed, Scalars.rowType(values.size()), Set.of()),
                columns);
    }

    private Converted aggregate(Node.Aggregate aggregate) {
        Converted input = convert(aggregate.input());
        ImmutableBitSet groups = ImmutableBitSet.of(input.layout().positions(aggregate.groupBy()));
        List<org.apache.calcite.rel.core.AggregateCall> calls = Lists.map(
                aggregate.calls(),
                call -> org.apache.calcite.rel.core.AggregateCall.create(
                        new Rels.Measure(call.moved(input.layout()::position)),
                        false,
                        false,
                        false,
                        List.of(),
                        List.of(),
                        -1,
                        null,
                        RelCollations.EMPTY,
                        Scalars.VALUE,
                        null));
        return new Converted(
                LogicalAggregate.create(input.rel(), List.of(), groups, null, calls),
                Lists.concat(Lists.map(groups.asList(), input.layout().columns()::get), aggregate.results()));
    }

    private Converted sort(Node.Sort sort) {
        Converted input = convert(sort.input());
        List<SortKey> keys = Layout.move(sort.keys(), input.layout()::position);
        if (!sort.partition().isEmpty()) {
            List<Integer> groups = input.layout().positions(sort.partition());
            return barrier(input, rows -> new Plan.GroupLimit(rows, groups, keys, sort.offset(), sort.limit()));
        } else if (sort.dropsRows()) {
            return barrier(input, rows -> new Plan.Sort(rows, keys, sort.offset(), sort.limit()));
        } else if (keys.isEmpty()) {
            return input;
        }
        List<RelFieldCollation> order = Lists.map(
                keys,
                key -> new RelFieldCollation(
                        key.column(),
                        key.descending()
                                ? RelFieldCollation.Direction.DESCENDING
                                : RelFieldCollation.Direction.ASCENDING,
                        key.nullsFirst()
                                ? RelFieldCollation.NullDirection.FIRST
                                : RelFieldCollation.NullDirection.LAST));
        return new Converted(LogicalSort.create(input.rel(), RelCollations.of(order), null, null), input.layout());
    }

    private Converted union(Node.Union union) {
        List<RelNode> arms = Lists.map(union.arms(), arm -> inOrder(convert(arm), arm));
        return new Converted(arms.size() == 1 ? arms.getFirst() : LogicalUnion.create(arms, true), union.columns());
    }
}
