package io.cutline.net.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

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

    /** The nodes that pass things on, at any level. */
    public Stream<String> heads(List<String> nodes) {
        return branches(nodes).stream()
                .filter(branch -> !branch.below().isEmpty())
                .flatMap(branch -> Stream.concat(Stream.of(branch.head()), heads(branch.below())));
    }

    /** The nodes that may stand in for a branch's head, best first: those that head nothing, from all over the branch. */
    public Stream<String> deputies(Branch branch) {
        Stream<String> spaced = branches(branch.below()).reversed().stream()
                .flatMap(each -> each.below().stream().limit(1));
        return Stream.concat(spaced, branch.below().reversed().stream()).distinct();
    }

    /** The fewest levels that reach so many nodes. */
    int levels(int nodes) {
        int levels = 1;
        while (Math.powExact(fanOut, levels) < nodes) {
            levels++;
        }
        return levels;
    }

    /** The fewest branches at the top that need no more levels, where those below have the whole fan-out. */
    public int leastWidthAtTop(int nodes) {
        return Math.ceilDiv(nodes, Math.powExact(fanOut, levels(nodes) - 1));
    }

    /** The least fan-out that needs no more levels. */
    public int width(int nodes) {
        int levels = levels(nodes);
        int width = 1;
        while (Math.powExact(width, levels) < nodes) {
            width++;
        }
        return width;
    }
}
