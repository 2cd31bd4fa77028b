package io.cutline.server.reshape;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.cluster.ClusterNode;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.SavedViews;
import io.cutline.server.reshape.FollowerWarmer.Answer;
import io.cutline.server.reshape.FollowerWarmer.Question;
import io.cutline.sql.session.QueryReplay;
import io.cutline.sql.session.RecentQueries.Sample;
import io.cutline.sql.session.RecentQueries.Samples;
import io.cutline.sql.session.SqlService;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Runs the cluster's recent queries as if a name had already passed to another index, and drops their rows. So the nodes build whatever
 * those need, be the index the large side of a join or the small one, by the same rules as for clients' queries.
 */
record IndexWarmer(ClusterNode node, SqlService sql) {
    static final Duration PATIENCE = Duration.ofMinutes(30);

    /** Longer than a join index waits to hear of its columns, and than its twins wait to hear of it. */
    static final Duration QUIET_FOR = Duration.ofSeconds(5);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A node that builds may be too busy to say so in time. One that is listed as up and stays silent for longer is not waited for. */
    private static final Duration SILENCE_BORNE = Duration.ofSeconds(30);

    private static final Duration BETWEEN_REPLAYS = Duration.ofSeconds(1);
    private static final int NODES_ASKED_FOR_QUERIES = 7;

    /** The metadata as it would be after a change, and as if every cut were from after that. */
    private record After(MetadataView present, UnaryOperator<ClusterState> change) implements MetadataView {
        @Override
        public ClusterState state() {
            return change.apply(present.state());
        }

        @Override
        public CompletableFuture<ClusterState> leased() {
            return present.leased().thenApply(change);
        }

        @Override
        public CompletableFuture<ClusterState> sync() {
            return present.sync().thenApply(change);
        }
    }

    /** Blocks until no node has built anything for these indices for a while, or it is no longer wanted. False if its patience ends first. */
    boolean warm(
            List<UUID> indices,
            Samples queries,
            UnaryOperator<ClusterState> change,
            Duration quietFor,
            Duration patience,
            BooleanSupplier isWanted) {
        MetadataView view = new After(node.catalog(), change);
        Stopwatch all = Stopwatch.createStarted();
        Stopwatch quiet = Stopwatch.createUnstarted();
        Stopwatch unheard = Stopwatch.createUnstarted();
        while (!queries.all().isEmpty() && isWanted.getAsBoolean()) {
            if (all.elapsed().compareTo(patience) >= 0) {
                return false;
            }
            sql.replayOn(view, queries);
            List<Optional<Answer>> answers =
                    indices.stream().flatMap(index -> answersOf(index).stream()).toList();
            if (!answers.contains(Optional.empty())) {
                unheard.reset();
            } else if (!unheard.isRunning()) {
                unheard.start();
            }
            boolean awaitsSilent = !quietFor.isZero() && unheard.elapsed().compareTo(SILENCE_BORNE) < 0;
            if (answers.stream()
                    .anyMatch(answer -> answer.map(Answer::isBuilding).orElse(awaitsSilent))) {
                quiet.reset();
            } else if (quiet.elapsed().compareTo(quietFor) >= 0) {
                break;
            } else if (!quiet.isRunning()) {
                quiet.start();
            }
            Uninterruptibles.sleepUninterruptibly(BETWEEN_REPLAYS);
        }
        return true;
    }

    /** Those that may read an index by any of its names, once each. */
    Samples queriesOf(String index) {
        return queriesNaming((state, word) -> state.views().containsKey(word)
                || SavedViews.indicesNamed(state, word).stream()
                        .anyMatch(each -> each.name().equals(index)));
    }

    /** Those with a word that passes, once each. */
    Samples queriesNaming(BiPredicate<ClusterState, String> passes) {
        ClusterState state = node.catalog().state();
        Predicate<Sample> names = sample ->
                sample.tokens().stream().anyMatch(token -> token.isWord() && passes.test(state, token.text()));
        Stream<CompletableFuture<Samples>> asked = state.nodes().values().stream()
                .filter(each -> each.up() && each.traits().coordinates())
                .limit(NODES_ASKED_FOR_QUERIES)
                .map(each -> node.transport()
                        .call(each.name(), QueryReplay.RECENT, Rpc.Empty.INSTANCE, TIMEOUT)
                        .exceptionally(_ -> Samples.NONE));
        List<Sample> busiest = asked.toList().stream()
                .map(call -> call.join().all().stream().filter(names).toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return new Samples(busiest, busiest.size(), true, 0);
    }

    /** Empty for a node that gave none. */
    private List<Optional<Answer>> answersOf(UUID index) {
        return askAll(index).stream()
                .map(call ->
                        call.handle((answer, _) -> Optional.ofNullable(answer)).join())
                .toList();
    }

    List<CompletableFuture<Answer>> askAll(UUID index) {
        return node.catalog().state().nodes().values().stream()
                .filter(each -> each.up() && each.traits().holdsData())
                .map(each -> node.transport().call(each.name(), FollowerWarmer.BUILDING, new Question(index), TIMEOUT))
                .toList();
    }
}
