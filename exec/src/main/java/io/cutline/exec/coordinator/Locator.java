package io.cutline.exec.coordinator;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.core.data.Vector;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.exec.exchange.RemoteWork;
import io.cutline.exec.task.Packed;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeHash;
import io.cutline.plan.algebra.Lists;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Finds the numbers that spell some keys, in a join index of this node or another. Thread-safe. */
final class Locator {
    record Question(Origin origin, Vector keys) {}

    /**
     * @param sets one for each of the origin's shards, or none if the node has no join index that knows them
     * @param soon whether such an index is worth waiting for
     */
    record Answer(List<NumberSet> sets, boolean soon) {}

    record News(Origin origin, List<Extent> extents) {}

    private static final Rpc<Packed, Answer> LOCATE = Rpc.of("join.locate", Rpc.Lane.QUERY, Packed.class, Answer.class);
    private static final Rpc<Packed, Answer> BULK_LOCATE =
            Rpc.of("join.bulk_locate", Rpc.Lane.BULK, Packed.class, Answer.class);
    private static final Rpc<News, Rpc.Empty> NOTICE =
            Rpc.of("join.notice", Rpc.Lane.QUERY, News.class, Rpc.Empty.class);

    /** The origins read every number that the index does not know, so it is told once those are this many. */
    private static final int MOST_UNKNOWN = 64;

    private final Transport transport;
    private final JoinIndices indices;
    private final Questions questions;

    /** The origins for which no node that was asked had a join index, a moment ago. */
    private final Cache<Origin, Boolean> unknown =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

    /** Those for which one was on its way. They stay until the nodes have been asked again. */
    private final Cache<Origin, Boolean> coming =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(3)).build();

    /** Those whose keys another node has lately located. */
    private final Cache<Origin, Boolean> known =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

    Locator(Transport transport, JoinIndices indices, Questions questions) {
        this.transport = transport;
        this.indices = indices;
        this.questions = questions;
    }

    void serve(Executor executor) {
        Transport.Handler<Packed, Answer> handler =
                (_, packed) -> CompletableFuture.supplyAsync(() -> answer(packed.unpack(Question.class)), executor);
        transport.serve(LOCATE, handler);
        transport.serve(BULK_LOCATE, handler);
        transport.serve(
                NOTICE,
                (_, news) -> CompletableFuture.runAsync(() -> indices.notice(news.origin, news.extents), executor)
                        .thenApply(_ -> Rpc.Empty.INSTANCE));
    }

    private Answer answer(Question question) {
        List<NumberSet> sets = indices.locate(question.origin, question.keys).orElse(List.of());
        Answer answer = new Answer(sets, sets.isEmpty() && indices.readiness().isWorthAwaiting(question.origin));
        note(question.origin, answer);
        return answer;
    }

    private void note(Origin origin, Answer answer) {
        if (answer.soon) {
            coming.put(origin, true);
        }
    }

    /** Whether this node has a join index for the origin, or lately found one on another. */
    boolean knows(Origin origin) {
        return known.getIfPresent(origin) != null
                || indices.locate(origin, Vector.of(origin.key().type(), List.of()))
                        .isPresent();
    }

    /** Whether it knows the keys of another index's column of that name, as it does those of an earlier edition. */
    boolean knowsAnotherEditionOf(Origin origin) {
        return Stream.concat(
                        known.asMap().keySet().stream(),
                        indices.states().stream()
                                .filter(state -> state.stage() == ProjectionState.Stage.READY)
                                .flatMap(state -> state.origin().stream()))
                .anyMatch(other -> !other.index().equals(origin.index())
                        && other.key().name().equals(origin.key().name()));
    }

    /** For an origin that was just not located. */
    boolean isWorthAwaiting(Origin origin) {
        return coming.getIfPresent(origin) != null;
    }

    /**
     * Empty if no join index that knows them is found.
     *
     * @param joined an index whose nodes are likely to have one
     */
    CompletableFuture<Optional<RemoteWork.Answer<Answer>>> locate(Question question, IndexInfo joined) {
        Answer own = answer(question);
        if (!own.sets.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(new RemoteWork.Answer<>(transport.self(), own)));
        }
        if (unknown.getIfPresent(question.origin) != null) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        List<String> nodes = joined.groupOf(
                        NodeHash.of(transport.self(), joined.settings().shards()))
                .readers();
        return ask(
                        question.origin,
                        without(transport.self(), nodes),
                        Packed.encoded(Codec.of(Question.class), question))
                .thenApply(answer -> {
                    if (answer.isEmpty()) {
                        unknown.put(question.origin, true);
                        known.invalidate(question.origin);
                    } else {
                        known.put(question.origin, true);
                    }
                    return answer;
                });
    }

    /** One node after another, since one that has just started has no join index where its twins do. */
    private CompletableFuture<Optional<RemoteWork.Answer<Answer>>> ask(
            Origin origin, List<String> nodes, Packed question) {
        if (nodes.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return questions
                .ask(nodes, question.isLarge() ? BULK_LOCATE : LOCATE, question)
                .thenCompose(answer -> answer.filter(given -> given.reply().sets.isEmpty())
                        .map(none -> {
                            note(origin, none.reply());
                            return ask(origin, without(none.node(), nodes), question);
                        })
                        .orElseGet(() -> CompletableFuture.completedFuture(answer)));
    }

    private static List<String> without(String node, List<String> nodes) {
        return Lists.filter(nodes, other -> !other.equals(node));
    }

    /** Tells the node that located some numbers what their origins have since given, if that is much. */
    void notice(Origin origin, RemoteWork.Answer<Answer> located, List<Extent> extents) {
        long unknown = extents.stream().mapToLong(Extent::count).sum()
                - located.reply().sets.stream()
                        .mapToLong(set -> set.extent().count())
                        .sum();
        if (unknown > MOST_UNKNOWN
                || extents.stream().anyMatch(extent -> extent.next().isPresent())) {
            var _ = questions.ask(List.of(located.node()), NOTICE, new News(origin, extents));
        }
    }
}
