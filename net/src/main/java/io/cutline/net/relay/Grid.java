package io.cutline.net.relay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * Numbers the nodes in order, and writes each number with as few digits as a tree would have levels. Neighbours differ
 * in one digit, so among 1,000 nodes each has 27, and three hops reach any other.
 */
public final class Grid {
    private final List<String> nodes;
    private final int digits;
    private final int radix;

    /** The nodes must be sorted. */
    public Grid(Collection<String> nodes, Tree tree) {
        this.nodes = List.copyOf(nodes);
        digits = tree.levels(nodes.size());
        radix = tree.width(nodes.size());
    }

    /** The most hops between two nodes. */
    public int diameter() {
        return digits;
    }

    public List<String> neighbours(String node) {
        int from = Collections.binarySearch(nodes, node);
        List<String> neighbours = new ArrayList<>();
        for (int place = 0; from >= 0 && place < digits; place++) {
            for (int digit = 0; digit < radix; digit++) {
                int other = withDigit(from, place, digit);
                if (other != from && other < nodes.size()) {
                    neighbours.add(nodes.get(other));
                }
            }
        }
        return neighbours;
    }

    /** A usable neighbour that is one hop nearer, or else the destination itself. */
    String nextHop(String node, String destination, Predicate<String> usable) {
        int from = Collections.binarySearch(nodes, node);
        int to = Collections.binarySearch(nodes, destination);
        for (int place = digits - 1; from >= 0 && to >= 0 && place >= 0; place--) {
            int next = withDigit(from, place, digit(to, place));
            if (next != from && next < nodes.size() && usable.test(nodes.get(next))) {
                return nodes.get(next);
            }
        }
        return destination;
    }

    private int digit(int number, int place) {
        return number / Math.powExact(radix, place) % radix;
    }

    private int withDigit(int number, int place, int digit) {
        return number + (digit - digit(number, place)) * Math.powExact(radix, place);
    }
}
