package io.cutline.plan.rewrite;

import io.cutline.core.ErrorCode;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Decides which of the subtrees that a query uses more than once are run only once.
 *
 * <p>The others are planned afresh for each use, so that filters and keys can enter each copy. But each level of nested
 * subqueries or WITH queries multiplies the copies, so only a small subtree is copied. Nor is a grouping that one
 * of its uses needs whole anyway.
 */
final class Sharing {
    private static final int MOST_OPERATORS_COPIED = 40;

    private final IdentityHashMap<Node, Integer> parents = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Long> sizes = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Integer> uses = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Boolean> readers = new IdentityHashMap<>();

    private final IdentityHashMap<Node, BitSet> workTables = new IdentityHashMap<>();

    /** For each node, whether some use of it is sure to take all its rows, with no condition or key pushed into it. */
    private final IdentityHashMap<Node, Boolean> neededWhole = new IdentityHashMap<>();

    Sharing(Node root) {
        noteNeed(root, true);
        countParents(root);
        countUses(root);
    }

    boolean isShared(Node node) {
        boolean shared = uses.get(node) > 1 && !mayBeCopied(node);
        if (shared && !workTablesRead(node).isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a recursive term whose subqueries need its rows more than once is not supported");
        }
        return shared;
    }

    /** Whether it can run by itself, before the rest: it gives one row, and reads nothing that the rest must agree with. */
    boolean isConstant(Node node) {
        return node instanceof Node.Aggregate total
                && total.groupBy().isEmpty()
                && !readsShared(total.input())
                && workTablesRead(node).isEmpty();
    }

    /** The ids of the recursive queries around it whose rows it reads. Those differ from round to round. */
    private BitSet workTablesRead(Node node) {
        BitSet read = workTables.get(node);
        if (read == null) {
            read = new BitSet();
            for (Node input : node.inputs()) {
                read.or(workTablesRead(input));
            }
            if (node instanceof Node.WorkTable rows) {
                read.set(rows.id());
            } else if (node instanceof Node.Recursive recursive) {
                read.clear(recursive.id());
            }
            workTables.put(node, read);
        }
        return read;
    }

    /** A constant is run once as it is, and anything may read it. */
    private boolean readsShared(Node node) {
        Boolean known = readers.get(node);
        if (known == null) {
            known = (isShared(node) && !isConstant(node))
                    || node.inputs().stream().anyMatch(this::readsShared);
            readers.put(node, known);
        }
        return known;
    }

    private void countParents(Node node) {
        if (parents.merge(node, 1, Integer::sum) == 1) {
            node.inputs().forEach(this::countParents);
        }
    }

    private void countUses(Node node) {
        int count = uses.merge(node, 1, Integer::sum);
        // A tree that is used twice uses all its parts twice, unless it is run only once.
        if (count == 1 || (count == 2 && mayBeCopied(node))) {
            node.inputs().forEach(this::countUses);
        }
    }

    private boolean mayBeCopied(Node node) {
        return isRepeatable(node) && !isTooLargeToCopy(node) && !isWholeGrouping(node);
    }

    private boolean isWholeGrouping(Node node) {
        return node instanceof Node.Aggregate groups
                && !groups.groupBy().isEmpty()
                && neededWhole.get(node)
                && workTablesRead(node).isEmpty();
    }

    @SuppressWarnings("ReferenceEquality")
    private void noteNeed(Node node, boolean whole) {
        Boolean known = neededWhole.get(node);
        if (known != null && (known || !whole)) {
            return;
        }
        neededWhole.put(node, whole);
        switch (node) {
            case Node.Aggregate aggregate ->
                noteNeed(aggregate.input(), whole || aggregate.groupBy().isEmpty());
            case Node.Sort sort ->
                noteNeed(
                        sort.input(),
                        whole || (sort.dropsRows() && sort.partition().isEmpty()));
            case Node.Filter filter ->
                noteNeed(filter.input(), whole && !mayNarrow(filter.condition(), filter.input()));
            case Node.Join join -> {
                boolean keepsLeft = join.kind() != Kind.INNER && join.kind() != Kind.SEMI;
                boolean withItself =
                        renamed(join.left()) == renamed(join.right()) && !mayNarrow(join.condition(), join);
                noteNeed(join.left(), whole && (keepsLeft || withItself));
                noteNeed(join.right(), false);
            }
            default -> node.inputs().forEach(input -> noteNeed(input, whole));
        }
    }

    /** False if each conjunct only relates two columns, or only tests the results of a grouping. */
    private static boolean mayNarrow(Expr condition, Node input) {
        BitSet results = Terms.variables(input instanceof Node.Aggregate groups ? groups.results() : List.of());
        return Exprs.conjuncts(condition).stream()
                .anyMatch(conjunct -> !Terms.reads(conjunct, results)
                        && !(conjunct instanceof Expr.Call call
                                && call.op().isComparison()
                                && call.args().stream().noneMatch(Terms::isConstant)));
    }

    private static Node renamed(Node node) {
        return node instanceof Node.Project project ? renamed(project.input()) : node;
    }

    private boolean isTooLargeToCopy(Node node) {
        return parents.get(node) > 1 && size(node) > MOST_OPERATORS_COPIED;
    }

    /** The operators of one copy. */
    private long size(Node node) {
        Long size = sizes.get(node);
        if (size == null) {
            size = 1L;
            for (Node input : node.inputs()) {
                size += isTooLargeToCopy(input) ? 1 : size(input);
            }
            sizes.put(node, size);
        }
        return size;
    }

    /** A filter over rows that must be run once is run with them, so that it still keeps some from what could fail. */
    private boolean isRepeatable(Node node) {
        Node source = node;
        if (node instanceof Node.Filter) {
            while ((source instanceof Node.Filter || source instanceof Node.Project)
                    && parents.get(source.inputs().getFirst()) == 1) {
                source = source.inputs().getFirst();
            }
        }
        return source.isRepeatable();
    }
}
