package io.cutline.plan.rewrite;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Links;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A nest of inner joins and filters, flattened: the rows of the product of some inputs that meet some conditions.
 *
 * @param constants further inputs, each of which is one row that can be found beforehand
 * @param leftJoins that were written among the inner joins, and are to follow them in this order. Their left sides are among the inputs
 */
record Product(List<Node> inputs, List<Node> constants, List<Expr> conditions, List<Node.Join> leftJoins) {
    private Product() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    /** @param above further conditions on its rows */
    static Product of(Node node, List<Expr> above, Sharing sharing, Copies copies) {
        Product product = new Product();
        product.gather(node, sharing);
        for (int i = 0; i < product.inputs.size() && product.inputs.size() > 1 && product.constants.isEmpty(); ) {
            i += product.putOffLeftJoin(i, above, sharing) ? 0 : 1;
        }
        product.conditions.addAll(Conditions.implied(product.conditions, copies));
        if (product.inputs.size() > 1) {
            List<Expr> given = List.copyOf(product.conditions);
            product.inputs.forEach(
                    input -> product.conditions.addAll(Conditions.impliedFor(Terms.variables(input.columns()), given)));
        }
        return product;
    }

    /** The inputs that a function needs, the others, and the conditions on both. */
    record Split(List<Node> read, List<Node> others, List<Expr> conditions) {}

    /** Empty unless a condition on the function's results reads a table that no equality ties to the function's own. */
    static Optional<Split> around(Node.Expand expand, List<Expr> above, Sharing sharing) {
        Product product = new Product();
        product.add(expand.input(), sharing);
        BitSet results = Terms.variables(expand.results());
        List<Expr> before = Lists.concat(product.conditions, Lists.filter(above, each -> !Terms.reads(each, results)));
        List<Node> inputs = new Product(product.inputs, List.of(), before, List.of()).inJoinOrder();
        Links links = new Links(inputs, before);
        BitSet linked = links.linkedTo(Terms.variables(expand.calls()));
        BitSet rest = Terms.variables(expand.input().columns());
        rest.andNot(linked);
        boolean ties = above.stream().anyMatch(each -> Terms.reads(each, results) && Terms.reads(each, rest));
        boolean guarded = expand.calls().stream().anyMatch(Terms::isFragile)
                && before.stream().anyMatch(each -> Terms.reads(each, linked) && Terms.reads(each, rest));
        return ties && !guarded && !linked.isEmpty() && product.constants.isEmpty()
                ? Optional.of(new Split(
                        links.tablesOf(linked),
                        Lists.filter(
                                inputs,
                                input -> !Terms.variables(input.columns()).intersects(linked)),
                        product.conditions))
                : Optional.empty();
    }

    /** Inner conditions come first, since an outer one may count on them as a guard. */
    private void gather(Node nest, Sharing sharing) {
        nest.inputs().forEach(input -> add(input, sharing));
        conditions.addAll(Exprs.conjuncts(Conditions.factored(nest.expressions().getFirst())));
    }

    private void add(Node input, Sharing sharing) {
        boolean nests = input instanceof Node.Filter || (input instanceof Node.Join join && join.kind() == Kind.INNER);
        if (nests && !sharing.isShared(input)) {
            gather(input, sharing);
        } else if (!inputs.isEmpty() && sharing.isConstant(input)) {
            constants.add(input);
        } else {
            inputs.add(input);
        }
    }

    /**
     * A left join whose right side no condition reads gives the same rows after the inner joins as among them. There it no longer
     * stands between inputs that might better be joined first.
     */
    private boolean putOffLeftJoin(int position, List<Expr> above, Sharing sharing) {
        if (!(inputs.get(position) instanceof Node.Join join) || join.kind() != Kind.LEFT || sharing.isShared(join)) {
            return false;
        }
        BitSet right = Terms.variables(join.right().columns());
        Product left = new Product();
        left.add(join.left(), sharing);
        if (!left.constants.isEmpty()
                || Terms.variables(conditions).intersects(right)
                || Terms.variables(above).intersects(right)) {
            return false;
        }
        inputs.remove(position);
        inputs.addAll(position, left.inputs);
        conditions.addAll(0, left.conditions);
        leftJoins.addFirst(join);
        return true;
    }

    /**
     * The order as written, except that an input waits until an equality ties it to those before it. That avoids needless
     * cross products. Sizes are not known here: the engine orders the joins by cost when it runs.
     */
    List<Node> inJoinOrder() {
        List<Expr.Call> equalities = conditions.stream()
                .filter(Terms::isEquality)
                .map(Expr.Call.class::cast)
                .toList();
        List<Node> waiting = new ArrayList<>(inputs);
        List<Node> order = new ArrayList<>();
        BitSet joined = new BitSet();
        while (!waiting.isEmpty()) {
            int next = IntStream.range(0, waiting.size())
                    .filter(i -> !order.isEmpty() && isTied(joined, waiting.get(i), equalities))
                    .findFirst()
                    .orElse(0);
            order.add(waiting.remove(next));
            joined.or(Terms.variables(order.getLast().columns()));
        }
        return order;
    }

    private static boolean isTied(BitSet joined, Node input, List<Expr.Call> equalities) {
        BitSet its = Terms.variables(input.columns());
        return equalities.stream()
                .anyMatch(equality -> Conditions.asKey(equality, joined, its).isPresent());
    }
}
