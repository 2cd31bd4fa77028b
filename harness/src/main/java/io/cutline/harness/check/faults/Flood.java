package io.cutline.harness.check.faults;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.tools.util.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Finds how many requests of one kind the cluster can serve, and then offers it several times as many. */
final class Flood {
    /** For how long a request's client waits. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final int TIMES_CAPACITY = 4;
    private static final int CLIENTS_PER_CORE = 4;

    /** By how much two measurements of one capacity may differ. */
    private static final double NOISE = 1.15;

    private static final Duration WARM_UP = Duration.ofSeconds(8);
    private static final Duration MEASURED = Duration.ofSeconds(6);

    private final Notebook notebook;
    private final IntFunction<Event.Reply> request;
    private final AtomicInteger numbers = new AtomicInteger();

    /** @param request sends the request of that number, and is called from many threads */
    Flood(Notebook notebook, IntFunction<Event.Reply> request) {
        this.notebook = notebook;
        this.request = request;
    }

    /**
     * Nodes get faster as they warm up, and a flood that follows a low measurement proves little. So it measures again afterwards, and
     * while that finds more, floods again. That ends, since each further round needs a capacity that is higher by a fixed factor.
     *
     * @param note is given every flood, and returns when the cluster should be well again
     */
    void untilMeasuredRight(Event.Excess of, Runnable spell, Consumer<Event.Flood> note) {
        double capacity = capacity();
        while (true) {
            Event.Flood flood = during(of, capacity, spell);
            note.accept(flood);
            capacity = Math.max(capacity(), flood.rate());
            if (capacity <= NOISE * flood.capacity()) {
                return;
            }
        }
    }

    /** The loop is open, and lasts as long as the spell. Returns once every request has ended. */
    Event.Flood during(Event.Excess of, Runnable spell) {
        return during(of, capacity(), spell);
    }

    private Event.Flood during(Event.Excess of, double capacity, Runnable spell) {
        double gap = TimeUnit.SECONDS.toNanos(1) / (capacity * TIMES_CAPACITY);
        List<CompletableFuture<Event.Reply>> replies = new ArrayList<>();
        long from = notebook.now();
        CompletableFuture<Void> lasting = Threads.start(spell);
        long to;
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            while (!lasting.isDone()) {
                replies.add(CompletableFuture.supplyAsync(this::next, clients));
                notebook.clock().sleepUntil(from + (long) (gap * replies.size()));
            }
            to = notebook.now();
        }
        lasting.join();
        return new Event.Flood(
                of,
                capacity,
                from,
                to,
                replies.stream().map(CompletableFuture::join).toList());
    }

    /** Requests served a second, to enough clients to keep every core busy, each of which waits for its answer. */
    private double capacity() {
        long from = notebook.now() + WARM_UP.toNanos();
        long to = from + MEASURED.toNanos();
        var served = new DoubleAdder();
        Threads.runAll(Collections.nCopies(
                CLIENTS_PER_CORE * Runtime.getRuntime().availableProcessors(), () -> {
                    while (notebook.now() < to) {
                        Event.Reply reply = next();
                        if (reply.span().done() >= from && reply.span().done() < to) {
                            served.add(reply.served());
                        }
                    }
                }));
        if (served.sum() == 0) {
            throw new IllegalStateException("no request was served in " + MEASURED + ", even before the flood");
        }
        return served.sum() / MEASURED.toSeconds();
    }

    private Event.Reply next() {
        return request.apply(numbers.getAndIncrement());
    }
}
