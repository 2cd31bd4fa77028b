package io.cutline.cut.named;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.ShardPins;
import io.cutline.shard.Write;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The metadata and the groups, as one node reaches them. A step that fails may still take effect, at any later time. */
interface PinHost {
    ClusterState state();

    FormerNames formerNames();

    /** A state with every change that was acknowledged before the call. */
    CompletableFuture<ClusterState> sync();

    boolean leadsMetadata();

    /** See {@link io.cutline.cluster.meta.KnownIndices#cutMeantBy}. */
    Optional<UUID> meantBy(String name, long readNanos);

    /** Gives the version of a state that shows it, which every responsive node then has. */
    CompletableFuture<Long> change(CutChange change);

    /** Completes when no query can go by an earlier version. */
    CompletableFuture<Void> spreadToLeased(long version);

    /** Logs a step for each shard. Every group is tried, whichever fail. */
    CompletableFuture<Void> log(IndexInfo index, IntFunction<Write.Pinning> byShard);

    /** The leader's, for each of the group's shards in turn. */
    CompletableFuture<List<ShardPins.Report>> reports(IndexInfo index, GroupInfo group);

    /** Fails unless every replica has {@linkplain ShardPins#secure secured} the hold. */
    CompletableFuture<Void> secure(IndexInfo index, UUID pin);
}
