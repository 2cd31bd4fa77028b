package io.cutline.server.reshape;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.cluster.ClusterNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.SavedViews;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.ProjectionState;
import io.cutline.sql.session.QueryReplay;
import io.cutline.sql.session.RecentQueries.Sample;
import io.cutline.sql.session.RecentQueries.Samples;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the cluster's recent queries as if a follower had its holder's name, and drops their rows. So the nodes build whatever those
 * need, be the index the large side of a join or the small one, by the same rules as for clients' queries.
 */
final class FollowerWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerWarmer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    /** Longer than a join index waits to hear of its columns, and than its twins wait to hear of it. */
    private static final Duration QUIET_FOR = Duration.ofSeconds(5);

    private static final Duration BETWEEN_REPLAYS = Duration.ofSeconds(1);

    /** Joins of fewer documents than this hardly need an index. */
    private static final long FEW_DOCUMENTS = 10_000;

    private static final int NODES_ASKED_FOR_QUERIES = 7;

    @Since(9)
    record Question(UUID index) {}

    @Since(9)
    record Answer(boolean isBuilding) {}

    private static final Rpc<Question, Answer> BUILDING =
            Rpc.of("reshape.building", Rpc.Lane.QUERY, Question.class, Answer.class);

    /** The metadata as it would be after the switch, and as if every cut were from after that. */
    private record AfterTheSwitch(MetadataView present, UUID follower) implements MetadataView {
        @Override
        public ClusterState state() {
            return switched(present.state());
        }

        @Override
        public CompletableFuture<ClusterState> leased() {
            return present.leased().thenApply(this::switched);
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return present.sync().thenApply(this::switched);
        }

        private ClusterState switched(ClusterState state) {
            return Followers.withNamesBack(
                    state, (_, each) -> each.uuid().equals(follower) ? OptionalLong.of(0) : OptionalLong.empty());
        }
    }

    private final ClusterNode node;
    private final SqlService sql;

    FollowerWarmer(ClusterNode node, SqlService sql) {
        this.node = node;
        this.sql = sql;
        node.transport()
                .serve(
                        BUILDING,
                        (_, asked) -> CompletableFuture.supplyAsync(
                                () -> new Answer(isBuildingHere(asked.index())), Thread::startVirtualThread));
    }

    /** @throws CutlineException while some node has no room for the follower's join indices, since the switch would stop those joins */
    CompletableFuture<Void> warm(IndexInfo follower, long documents) {
        for (CompletableFuture<Answer> call : askAll(follower.uuid())) {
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
        Samples queries = queriesOf(follower);
        MetadataView view = new AfterTheSwitch(node.catalog(), follower.uuid());
        Stopwatch all = Stopwatch.createStarted();
        Stopwatch quiet = Stopwatch.createStarted();
        while (!queries.all().isEmpty()
                && node.catalog()
                        .state()
                        .index(follower.name())
                        .filter(now -> now.uuid().equals(follower.uuid()))
                        .isPresent()) {
            sql.replayOn(view, queries);
            if (isBuildingAnywhere(follower.uuid())) {
                quiet.reset().start();
            } else if (documents < FEW_DOCUMENTS || quiet.elapsed().compareTo(QUIET_FOR) > 0) {
                return;
            }
            if (all.elapsed().compareTo(PATIENCE) > 0) {
                throw ErrorCode.UNAVAILABLE.error(
                        "its join indices are not ready after ", PATIENCE.toMinutes(), " minutes");
            }
            Uninterruptibles.sleepUninterruptibly(BETWEEN_REPLAYS);
        }
    }

    /** Those that may read it, once each. */
    private Samples queriesOf(IndexInfo follower) {
        ClusterState state = node.catalog().state();
        String name = Followers.otherName(follower.name());
        Predicate<String> mayRead = word -> state.views().containsKey(word)
                || SavedViews.indicesNamed(state, word).stream()
                        .anyMatch(index -> index.name().equals(name));
        Stream<CompletableFuture<Samples>> asked = state.nodes().values().stream()
                .filter(each -> each.up() && each.traits().coordinates())
                .limit(NODES_ASKED_FOR_QUERIES)
                .map(each -> node.transport()
                        .call(each.name(), QueryReplay.RECENT, Rpc.Empty.INSTANCE, TIMEOUT)
                        .exceptionally(_ -> Samples.NONE));
        List<Sample> busiest = asked.toList().stream()
                .map(call -> call.join().all().stream()
                        .filter(sample -> sample.tokens().stream()
                                .anyMatch(token -> token.isWord() && mayRead.test(token.text())))
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return new Samples(busiest, busiest.size(), true, 0);
    }

    /** A node that does not answer is not waited for. */
    private boolean isBuildingAnywhere(UUID index) {
        return askAll(index).stream()
                .anyMatch(call -> call.handle((answer, failure) -> failure == null && answer.isBuilding())
                        .join());
    }

    private List<CompletableFuture<Answer>> askAll(UUID index) {
        return node.catalog().state().nodes().values().stream()
                .filter(each -> each.up() && each.traits().holdsData())
                .map(each -> node.transport().call(each.name(), BUILDING, new Question(index), TIMEOUT))
                .toList();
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
