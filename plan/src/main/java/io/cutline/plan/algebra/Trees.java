package io.cutline.plan.algebra;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

final class Trees {
    private Trees() {}

    /** Each once, however many uses it has. */
    static List<Node> nodesOf(List<Node> roots) {
        Set<Node> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Node> nodes = new ArrayList<>(Lists.filter(roots, seen::add));
        for (int next = 0; next < nodes.size(); next++) {
            nodes.addAll(Lists.filter(nodes.get(next).inputs(), seen::add));
        }
        return nodes;
    }
}
