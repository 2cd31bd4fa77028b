package io.cutline.exec.exchange;

import io.cutline.core.memory.Memory;
import io.cutline.exec.exchange.RemoteWork.Answer;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Gives {@link RemoteWork} to the first of its nodes that is not known to be silent, and if possible has not straggled. */
record RemoteWorkStage<R>(PeerHealth health, RemoteWork<R> work, RemoteWork.Route route, List<ShardCursor> cursors)
        implements Stage<Answer<R>> {
    @Override
    public String name() {
        return "a task";
    }

    /** The next page is made while the last is read. */
    @Override
    public Limits limits() {
        return new Limits(1, route.hedgeAfter(), route.lostAfter());
    }

    @Override
    public List<Split> splits() {
        return List.of(new Split(Split.Kind.OPTIONAL, cursors, 0, route.nodes()));
    }

    /** A split that has no node left to ask is the sender's to do. */
    @Override
    public void revise(List<Split> unfinished) {
        for (Split split : unfinished) {
            if (split.isIdle() && route.nodes().stream().noneMatch(node -> isWorthAsking(node, split))) {
                split.giveUp();
            }
        }
    }

    @Override
    public boolean assign(List<Split> splits, BiConsumer<String, List<Split>> send) {
        Optional<String> chosen = splits.stream()
                .flatMap(split -> route.nodes().stream().filter(node -> isWorthAsking(node, split)))
                .min(Comparator.comparing(node -> health.peer(node).hasStraggled()));
        chosen.ifPresent(node -> send.accept(node, splits));
        return chosen.isPresent();
    }

    private boolean isWorthAsking(String node, Split split) {
        Peer peer = health.peer(node);
        if (peer.unansweredNanos() > route.hedgeAfter().toNanos()) {
            peer.probe();
            return false;
        }
        return split.isNewTo(node);
    }

    @Override
    public Task<Answer<R>> send(String node, List<Split> splits, List<ShardCursor> from, int splitsLeft) {
        return new Call<>(work, node, health.peer(node), work.send(node, from));
    }

    /** Rows may wait long for a slow reader. Those that there is no room for are made again when they are wanted. */
    @Override
    public boolean charge(Memory pages, long bytes) {
        return bytes == 0 || pages.trySet(pages.used() + bytes);
    }

    private static final class Call<R> implements Task<Answer<R>> {
        private final RemoteWork<R> work;
        private final String node;
        private final Peer peer;
        private final CompletableFuture<R> reply;
        private boolean mayStraggle;

        Call(RemoteWork<R> work, String node, Peer peer, CompletableFuture<R> reply) {
            this.work = work;
            this.node = node;
            this.peer = peer;
            this.reply = reply;
        }

        @Override
        public CompletableFuture<?> reply() {
            return reply;
        }

        @Override
        public OptionalLong patienceNanos() {
            Optional<Duration> patience = work.isStraggling() ? Optional.of(Duration.ZERO) : work.patience();
            mayStraggle = patience.isPresent();
            return patience.map(time -> OptionalLong.of(time.toNanos())).orElseGet(OptionalLong::empty);
        }

        @Override
        public void beaten() {
            if (mayStraggle) {
                peer.straggled();
            }
        }

        @Override
        public Outcome<Answer<R>> outcome() {
            R given = reply.resultNow();
            return work.remaining(given)
                    .<Outcome<Answer<R>>>map(
                            rest -> new Page<>(new Answer<>(node, given), work.bytes(given), rest, List.of(), false))
                    .orElseGet(Declined::new);
        }
    }
}
