package io.cutline.metadata;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** Spreads nodes over rings, turns and choices by their names. Nodes of two builds must agree on it. It routes no document. */
public final class NodeHash {
    private NodeHash() {}

    /** From 0 up to {@code choices}, which is left out. */
    public static int of(String name, int choices) {
        return Math.floorMod(StringHelper.murmurhash3_x86_32(new BytesRef(name), 0), choices);
    }
}
