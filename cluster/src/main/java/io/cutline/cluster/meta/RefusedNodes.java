package io.cutline.cluster.meta;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The nodes that this voter has lately turned away. While a cluster forms, no state tells them how many they are, so the refusals do. Not
 * thread-safe.
 */
final class RefusedNodes {
    static final Duration MEMORY = Duration.ofSeconds(10);

    /** The last few, oldest first. */
    private final SequencedMap<String, Long> askedNanos = new LinkedHashMap<>();

    /** Gives the refusal, which is OVERLOADED if the caller is one of a crowd. */
    CutlineException turnAway(String node, long nowNanos) {
        askedNanos.putLast(node, nowNanos);
        boolean crowd = askedNanos.size() > MembershipTimeouts.CROWD
                && nowNanos - askedNanos.pollFirstEntry().getValue() < MEMORY.toNanos();
        return crowd
                ? ErrorCode.OVERLOADED.error("the node asked does not lead the metadata, and many are asking")
                : MetadataLeader.deposed();
    }
}
