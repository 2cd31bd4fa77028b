package io.cutline.cluster.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Divides a list of nodes into branches, which their heads divide again. No node has more than {@code fanOut} children. */
public record Tree(int fanOut) {
    /** Three levels reach 4,096 nodes. */
    public static final Tree DEFAULT = new Tree(16);

    /** A node, and those that it passes things on to. */
    public record Branch(String head, List<String> below) {}

    /** Each node is in one branch. The head is the last of its run, as the metadata's voters are usually first by name. */
    public List<Branch> branches(List<String> nodes) {
        int count = Math.min(nodes.size(), width(nodes.size()));
        List<Branch> branches = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int last = (i + 1) * nodes.size() / count - 1;
            branches.add(new Branch(nodes.get(last), nodes.subList(i * nodes.size() / count, last)));
        }
        return branches;
    }

    /** As {@link #branches}, but the caller takes over the children of each head that is not fit. The rest keeps its shape. */
    public List<Branch> branches(List<String> nodes, Predicate<String> fit) {
        List<Branch> branches = new ArrayList<>();
        for (Branch branch : branches(nodes)) {
            if (branch.below().isEmpty() || fit.test(branch.head())) {
                branches.add(branch);
            } else {
                branches.add(new Branch(branch.head(), List.of()));
                branches.addAll(branches(branch.below(), fit));
            }
        }
        return branches;
    }

    /** The fewest levels that reach so many nodes. */
    int levels(int nodes) {
        int levels = 1;
        while (Math.powExact(fanOut, levels) < nodes) {
            levels++;
        }
        return levels;
    }

    /** The least fan-out that needs no more levels. */
    int width(int nodes) {
        int levels = levels(nodes);
        int width = 1;
        while (Math.powExact(width, levels) < nodes) {
            width++;
        }
        return width;
    }
}
