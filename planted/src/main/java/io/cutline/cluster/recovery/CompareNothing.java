package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Digests;
import io.cutline.cluster.data.LogLineage;
import io.cutline.metadata.GroupInfo;
import io.cutline.planted.StandIn;
import java.util.Optional;
import java.util.function.Supplier;

/** No replica is compared with its peers. A bug that parts them needs this, so that it is the fault check that catches it. */
public final class CompareNothing {
    private CompareNothing() {}

    @StandIn(in = ManagedReplica.class)
    static Optional<LogLineage.Mark> poll(ConsistencyCheck check, GroupInfo group, Supplier<Digests> own) {
        return Optional.empty();
    }
}
