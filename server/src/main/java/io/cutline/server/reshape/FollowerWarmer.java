package io.cutline.server.reshape;

import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.ProjectionState;
import io.cutline.sql.session.RecentQueries.Samples;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the nodes build what the cluster's recent queries will need once a follower has its holder's name, and says how far this node is. */
final class FollowerWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerWarmer.class);
    /** Joins of fewer documents than this hardly need an index. */
    static final int FEW_DOCUMENTS = 10_000;

    @Since(9)
    record Question(UUID index) {}

    @Since(9)
    record Answer(boolean isBuilding) {}

    static final Rpc<Question, Answer> BUILDING =
            Rpc.of("reshape.building", Rpc.Lane.QUERY, Question.class, Answer.class);

    private final ClusterNode node;
    private final IndexWarmer warmer;

    FollowerWarmer(ClusterNode node, SqlService sql) {
        this.node = node;
        warmer = new IndexWarmer(node, sql);
        node.transport()
                .serve(
                        BUILDING,
                        (_, asked) -> CompletableFuture.supplyAsync(
                                () -> new Answer(isBuildingHere(asked.index())), Thread::startVirtualThread));
    }

    /** @throws CutlineException while some node has no room for the follower's join indices, since the switch would stop those joins */
    CompletableFuture<Void> warm(IndexInfo follower, long documents) {
        for (CompletableFuture<Answer> call : warmer.askAll(follower.uuid())) {
            call.handle((_, failure) -> Optional.ofNullable(failure).map(CutlineException::of))
                    .join()
                    .filter(failure -> failure.code() == ErrorCode.OUT_OF_MEMORY)
                    .ifPresent(noRoom -> {
                        throw noRoom;
                    });
        }
        return CompletableFuture.runAsync(
                        () -> replayUntilReady(follower, documents),
                        Thread.ofPlatform().name("reshape-warm").daemon()::start)
                .exceptionally(failure -> {
                    LOG.warn("The first queries after the switch of {} may be slow", follower.uuid(), failure);
                    return null;
                });
    }

    private void replayUntilReady(IndexInfo follower, long documents) {
        Samples queries = warmer.queriesOf(Followers.otherName(follower.name()));
        UnaryOperator<ClusterState> switched = state -> Followers.withNamesBack(
                state, (_, each) -> each.uuid().equals(follower.uuid()) ? OptionalLong.of(0) : OptionalLong.empty());
        BooleanSupplier isWanted = () -> node.catalog()
                .state()
                .index(follower.name())
                .filter(now -> now.uuid().equals(follower.uuid()))
                .isPresent();
        if (!warmer.warm(
                List.of(follower.uuid()),
                queries,
                switched,
                documents < FEW_DOCUMENTS ? Duration.ZERO : IndexWarmer.QUIET_FOR,
                IndexWarmer.PATIENCE,
                isWanted)) {
            throw ErrorCode.UNAVAILABLE.error(
                    "its join indices are not ready after ", IndexWarmer.PATIENCE.toMinutes(), " minutes");
        }
    }

    private void requireRoomHere(UUID follower) {
        ClusterState state = node.catalog().state();
        for (IndexInfo holder : Followers.holders(state)) {
            Followers.of(holder, state)
                    .filter(other -> other.uuid().equals(follower))
                    .flatMap(_ -> node.shardStore().joinIndices().readiness().lackOfRoom(holder.uuid(), follower))
                    .ifPresent(lack -> {
                        throw ErrorCode.OUT_OF_MEMORY.error(
                                "the switch would stop the joins of [",
                                holder.name(),
                                "]: on node [",
                                node.transport().self(),
                                "] a second join index ",
                                lack,
                                ". It goes on once there is room, or those joins have paused for a minute");
                    });
        }
    }

    private boolean isBuildingHere(UUID index) {
        requireRoomHere(index);
        JoinIndices own = node.shardStore().joinIndices();
        return own.readiness().isWarming(index)
                || node.shardStore().numberings().isNumbering(index)
                || own.states().stream()
                        .filter(each -> each.index().equals(index)
                                || each.origin()
                                        .filter(origin -> origin.index().equals(index))
                                        .isPresent())
                        .anyMatch(each -> each.stage() == ProjectionState.Stage.LEARNING
                                || each.stage() == ProjectionState.Stage.BUILDING
                                || (each.stage() == ProjectionState.Stage.WAITING
                                        && each.origin().isPresent()
                                        && each.problem().isEmpty()));
    }
}
