package io.cutline.plan.rewrite;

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
    private final IdentityHashMap<Node, Boolean> readers = new IdentityHashMap<>();

    Sharing(Node root) {
        countParents(root);
        countUses(root);
    }

    boolean isShared(Node node) {
        return uses.get(node) > 1 && !mayBeCopied(node);
    }

    /** Whether it can run by itself, before the rest: it gives one row, and reads nothing that the rest must agree with. */
    boolean isConstant(Node node) {
        return node instanceof Node.Aggregate total && total.groupBy().isEmpty() && !readsShared(total.input());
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
