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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One query with the cache on. It takes a whole answer from the owner, or else runs in the ordinary way and is noted. */
final class ViewRun implements Execution {
    /** A silent owner is waited for this long, or for half of what the query took without it. */
    private static final Duration LEAST_PATIENCE = Duration.ofMillis(50);

    /** That time may be from a cold start or an overload long ago. */
    private static final Duration MOST_PATIENCE = Duration.ofMillis(300);

    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

    private final ViewEngine engine;
    private final Engine.Query query;

    /** Completes if the query is cancelled before the owner has answered or been given up. */
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

    /** Empty if its answer cannot be kept. */
    private Optional<Integer> localHash = Optional.empty();

    /** The owner's answer on its way, or else the ordinary run. */
    private Execution source;

    /** A call may outlast the wait for it, and holds its message until it ends. Not the call itself, which would keep the answer. */
    private volatile CompletableFuture<Void> lastCallEnded = CompletableFuture.completedFuture(null);

    private CutlineException cancelled;
    private boolean reused;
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
        Optional<Batch> rows = source.next();
        if (reused) {
            return rows;
        } else if (rows.isEmpty()) {
            localHash.ifPresent(this::note);
        } else if (plainBytes <= ViewRequest.MOST_ANSWER_BYTES) {
            plainBytes += rows.get().sizeInBytes();
        }
        return rows;
    }

    @Override
    public void unread(Batch rows) {
        if (!reused && plainBytes <= ViewRequest.MOST_ANSWER_BYTES) {
            plainBytes -= rows.sizeInBytes();
        }
        source.unread(rows);
    }

    private void start() {
        Transit transit = new Transit(engine.settings);
        try {
            Optional<BoundQuery> bound = bind(transit);
            localHash = bound.map(BoundQuery::localHash);
            localHash.flatMap(this::lastRun).ifPresent(last -> tryToReuse(bound.orElseThrow(), last, transit));
        } finally {
            lastCallEnded.thenRun(transit::close);
        }
        if (!reused) {
            plainSinceNanos = engine.host.scheduler().nanoTime();
            readFrom(() -> engine.plain.start(query));
        }
    }

    private Optional<ViewRequest.Run> lastRun(int hash) {
        return engine.settings.eager()
                ? engine.sightings.last(hash)
                : engine.sightings.lastIfWorthAView(
                        hash, Numbers.writes(query), engine.host.scheduler().nanoTime());
    }

    private void tryToReuse(BoundQuery bound, ViewRequest.Run last, Transit transit) {
        if (!transit.tryCover(bound.bytesInTransit())) {
            noteNoReuse(engine.host.transport().self(), Transit.NO_ROOM);
            return;
        }
        String owner = engine.owners.of(bound).orElse(engine.host.transport().self());
        long askedNanos = engine.host.scheduler().nanoTime();
        switch (ask(owner, new ViewRequest(bound.query(), last))) {
            case ViewRequest.Answered answer -> {
                long nowNanos = engine.host.scheduler().nanoTime();
                if (!engine.settings.eager()) {
                    engine.sightings.noteAnswer(localHash.orElseThrow(), nowNanos - askedNanos, nowNanos);
                }
                deliver(owner, answer);
            }
            case ViewRequest.Declined(String why) -> noteNoReuse(owner, why);
        }
    }

    /** Where there is no room for the whole answer, there may be for the ordinary run, which can also wait for it. */
    private void deliver(String owner, ViewRequest.Answered answer) {
        try {
            readFrom(() -> engine.plain.deliver(answer.rows(), answer.stats()));
            reused = true;
            notes = Stream.concat(
                            Stream.of(
                                    "Reuse on " + owner + ": " + answer.stats().reuse()),
                            answer.analysis().stream())
                    .toList();
        } catch (CutlineException e) {
            noteNoReuse(owner, e.getMessage());
        }
    }

    private void noteNoReuse(String owner, String why) {
        notes = List.of("No reuse on " + owner + ": " + why);
    }

    private Optional<BoundQuery> bind(Transit transit) {
        try {
            return BoundQuery.of(query, transit::tryCover);
        } catch (CutlineException | StackOverflowError _) {
            // The ordinary run says what is wrong with the query.
            return Optional.empty();
        }
    }

    private synchronized void readFrom(Supplier<Execution> starting) {
        throwIfCancelled();
        source = starting.get();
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
            lastCallEnded = call.handle((_, _) -> null);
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

    private void note(int hash) {
        if (plainBytes <= ViewRequest.MOST_ANSWER_BYTES) {
            long nowNanos = engine.host.scheduler().nanoTime();
            long cost = ViewCosts.of(source.stats(), query.indices().size());
            engine.sightings.note(
                    hash, new ViewRequest.Run(cost, nowNanos - plainSinceNanos, Numbers.writes(query)), nowNanos);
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
        if (source != null) {
            source.cancel(reason);
        }
    }

    @Override
    public synchronized long heldBytes() {
        return source == null ? 0 : source.heldBytes();
    }

    @Override
    public synchronized Stats stats() {
        return source == null ? Stats.NONE : source.stats();
    }

    @Override
    public List<String> analysis() {
        return Stream.concat((reused ? engine.explain(query) : source.analysis()).stream(), notes.stream())
                .toList();
    }

    @Override
    public synchronized void close() {
        if (source != null) {
            source.close();
        }
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
    }
}
