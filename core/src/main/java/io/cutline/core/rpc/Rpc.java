package io.cutline.core.rpc;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Tag;

/** One kind of call between nodes: its name, its lane, and how its request and reply are encoded. */
public record Rpc<Q, R>(String name, Lane lane, Codec<Q> request, Codec<R> reply) {
    /** Each lane has connections and threads of its own, so that a large message delays only its own kind. */
    public enum Lane {
        /** Small and urgent: votes, clock probes, cuts. */
        @Tag(0)
        CONTROL,
        /** Writes and their replication. */
        @Tag(1)
        WRITE,
        /** Scans. */
        @Tag(2)
        QUERY,
        /** Segment files and very large key sets. */
        @Tag(3)
        BULK
    }

    /** The request or reply of a call that has nothing to say. */
    public enum Empty {
        @Tag(0)
        INSTANCE
    }

    public static <Q, R> Rpc<Q, R> of(String name, Lane lane, Class<Q> request, Class<R> reply) {
        return new Rpc<>(name, lane, Codec.of(request), Codec.of(reply));
    }
}
