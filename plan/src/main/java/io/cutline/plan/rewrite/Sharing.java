package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.plan.algebra.Node;
import java.util.IdentityHashMap;

/**
 * Decides which of the subtrees that a query uses more than once are run only once.
 *
 * <p>The others are planned afresh for each use, so that filters and keys can enter each copy. But each level of nested
 * subqueries or WITH queries multiplies the copies, so only a small subtree is copied.
 */
final class Sharing {
    private static final int MOST_OPERATORS_COPIED = 40;

    private final IdentityHashMap<Node, Integer> parents = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Long> sizes = new IdentityHashMap<>();
    private final IdentityHashMap<Node, Integer> uses = new IdentityHashMap<>();

    Sharing(Node root) {
        countParents(root);
        countUses(root);
    }

    boolean isShared(Node node) {
        return uses.get(node) > 1 && !mayBeCopied(node);
    }

    /** Whether it can run by itself, before the rest: it gives one row, and reads nothing that the rest must agree with. */
    boolean isConstant(Node node) {
        return node instanceof Node.Aggregate total && total.groupBy().isEmpty() && !readsShared(node);
    }

    private boolean readsShared(Node node) {
        return isShared(node) || node.inputs().stream().anyMatch(this::readsShared);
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
        return isRepeatable(node) && !isTooLargeToCopy(node);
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

    /** A LIMIT may break ties either way, and a sum of doubles depends on the order in which rows arrive. */
    private static boolean isRepeatable(Node node) {
        return switch (node) {
            case Node.Sort sort -> !sort.dropsRows();
            case Node.Aggregate aggregate ->
                aggregate.calls().stream()
                        .noneMatch(call -> call.type() == Type.DOUBLE
                                && (call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG));
            default -> true;
        };
    }
}
