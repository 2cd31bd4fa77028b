package io.cutline.view;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.RemoteWork;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** One query with the cache on. It takes a whole answer from the owner, or else runs in the ordinary way and is noted. */
final class ViewRun implements Execution {
    /** Sending a longer answer costs about as much as computing it. */
    private static final long MOST_ANSWER_BYTES = 8 << 20;

    /** A silent owner is waited for this long, or for half of what the query took without it. */
    private static final Duration LEAST_PATIENCE = Duration.ofMillis(50);

    /** That time may be from a cold start or an overload long ago. */
    private static final Duration MOST_PATIENCE = Duration.ofMillis(300);

    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private final ViewEngine engine;
    private final Engine.Query query;

    /** Completes if the query is cancelled before the owner has answered or been given up. */
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

    private Optional<BoundQuery> bound = Optional.empty();
    private Execution plain;
    private CutlineException cancelled;
    private volatile ViewRequest.Answered answered;
    private Iterator<Batch> answer;
    private List<String> notes = List.of();
    private long plainSinceNanos;
    private long plainBytes;
    private boolean started;

    ViewRun(ViewEngine engine, Engine.Query query) {
        this.engine = engine;
        this.query = query;
    }

    @Override
    public Optional<Batch> next() {
        if (!started) {
            started = true;
            start();
        }
        throwIfCancelled();
        if (answer != null) {
            return answer.hasNext() ? Optional.of(answer.next()) : Optional.empty();
        }
        Optional<Batch> rows = plain.next();
        if (rows.isEmpty()) {
            bound.ifPresent(this::note);
        } else if (plainBytes <= MOST_ANSWER_BYTES) {
            plainBytes += rows.get().sizeInBytes();
        }
        return rows;
    }

    private void start() {
        bound = bind();
        Optional<ViewRequest.Run> last = bound.flatMap(known -> engine.sightings.last(known.localHash()));
        if (last.isPresent()) {
            String owner = engine.owners
                    .of(bound.orElseThrow())
                    .orElse(engine.host.transport().self());
            long askedNanos = engine.host.scheduler().nanoTime();
            switch (ask(owner, new ViewRequest(bound.orElseThrow().query(), last.get()))) {
                case ViewRequest.Answered rows -> {
                    long nowNanos = engine.host.scheduler().nanoTime();
                    if (!engine.settings.eager()) {
                        engine.sightings.noteAnswer(bound.orElseThrow().localHash(), nowNanos - askedNanos, nowNanos);
                    }
                    answered = rows;
                    answer = rows.rows().iterator();
                    notes = Stream.concat(
                                    Stream.of("Reuse on " + owner + ": "
                                            + rows.stats().reuse()),
                                    rows.analysis().stream())
                            .toList();
                    return;
                }
                case ViewRequest.Declined(String why) -> notes = List.of("No reuse on " + owner + ": " + why);
            }
        }
        plainSinceNanos = engine.host.scheduler().nanoTime();
        startPlain();
    }

    private Optional<BoundQuery> bind() {
        try {
            return BoundQuery.of(query);
        } catch (CutlineException | StackOverflowError _) {
            // The ordinary run says what is wrong with the query.
            return Optional.empty();
        }
    }

    private synchronized void startPlain() {
        throwIfCancelled();
        plain = engine.plain.start(query);
    }

    /**
     * An owner that is slow but alive is waited for: running the query as well would add load just when there is too much.
     * One that is given up on may finish, for the next to ask. Only cancelling the query stops it.
     */
    private ViewRequest.Reply ask(String owner, ViewRequest repeat) {
        Duration patience = Duration.ofNanos(
                Math.clamp(repeat.last().tookNanos() / 2, LEAST_PATIENCE.toNanos(), MOST_PATIENCE.toNanos()));
        RemoteWork<ViewRequest.Reply> work = (node, _) -> {
            var call = engine.host.transport().call(node, ViewRequest.ASK, repeat, CALL_TIMEOUT);
            cancellation.thenRun(() -> call.cancel(false));
            return call.copy();
        };
        var route = new RemoteWork.Route(List.of(owner), patience, patience);
        try (Memory memory = engine.plain.newAccount();
                var exchange = engine.plain.exchanges().open(work, route, RemoteWork.WHOLE, memory)) {
            cancellation.thenRun(exchange::close);
            return CpuScheduler.await(exchange.next())
                    .map(RemoteWork.Answer::reply)
                    .orElseGet(() -> new ViewRequest.Declined(
                            exchange.setbacks().stream().findFirst().orElse("it is not answering")));
        } catch (CompletionException | CutlineException e) {
            return new ViewRequest.Declined(CutlineException.of(e).getMessage());
        } finally {
            cancellation.cancel(false);
        }
    }

    private void note(BoundQuery known) {
        if (plainBytes <= MOST_ANSWER_BYTES) {
            long nowNanos = engine.host.scheduler().nanoTime();
            long cost = ViewCosts.of(plain.stats(), query.indices().size());
            engine.sightings.note(
                    known.localHash(),
                    new ViewRequest.Run(cost, nowNanos - plainSinceNanos, Numbers.writes(query)),
                    nowNanos);
        }
    }

    private synchronized void throwIfCancelled() {
        if (cancelled != null) {
            throw cancelled;
        }
    }

    @Override
    public synchronized void cancel(CutlineException reason) {
        cancelled = cancelled == null ? reason : cancelled;
        cancellation.complete(null);
        if (plain != null) {
            plain.cancel(reason);
        }
    }

    @Override
    public synchronized long heldBytes() {
        if (answered != null) {
            return answered.rows().stream().mapToLong(Batch::sizeInBytes).sum();
        }
        return plain == null ? 0 : plain.heldBytes();
    }

    @Override
    public synchronized Stats stats() {
        if (answered != null) {
            return answered.stats();
        }
        return plain == null ? Stats.NONE : plain.stats();
    }

    @Override
    public List<String> analysis() {
        return Stream.concat((answered == null ? plain.analysis() : engine.explain(query)).stream(), notes.stream())
                .toList();
    }

    @Override
    public synchronized void close() {
        if (plain != null) {
            plain.close();
        }
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
    }
}
