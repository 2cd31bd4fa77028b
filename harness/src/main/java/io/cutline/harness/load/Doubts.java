package io.cutline.harness.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.history.History;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.client.Router;
import io.cutline.tools.util.Threads;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Finds out what became of writes that got a 5xx or no answer. Thread-safe.
 *
 * <p>Nobody writes such an id again, so a {@code GET} shows either that write or the one before. If it shows what the
 * write meant to store, the id does hold that from the number shown, whichever write it was. If not, the write may
 * still be applied later, but then after every cut that has been read so far.
 */
public final class Doubts {
    private static final int READERS = 128;

    /** A partition leaves tens of thousands of writes that are never applied, and their look-ups must not be a load of their own. */
    private static final int READERS_BESIDE_LOAD = 16;

    private static final int NOT_FOUND = 404;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration BACK_OFF = Duration.ofMillis(500);
    private static final Duration LOOK_UP_EVERY = Duration.ofMinutes(3);

    private final Router router;
    private final History history;
    private final Set<Write> open = ConcurrentHashMap.newKeySet();
    private long dueNanos = System.nanoTime() + LOOK_UP_EVERY.toNanos();

    public Doubts(Router router, History history) {
        this.router = router;
        this.history = history;
    }

    public void add(Write write) {
        open.add(write);
    }

    /** Looks up the deletes, whose numbers are forgotten after ten minutes. Call it often, from one thread. A round that a fault cut short stays due, or faults that recur could stop every round. */
    void lookUpIfDue(long nowNanos) {
        if (nowNanos - dueNanos >= 0
                && lookUp(open.stream().filter(Write::isDelete).toList(), READERS_BESIDE_LOAD)) {
            dueNanos = nowNanos + LOOK_UP_EVERY.toNanos();
        }
    }

    /**
     * Looks each write up once, and notes those that were applied.
     *
     * @return whether every look-up was answered
     */
    public boolean lookUp() {
        return lookUp(open, READERS);
    }

    private boolean lookUp(Collection<Write> writes, int readers) {
        Queue<Write> pending = new ConcurrentLinkedQueue<>(writes);
        var answered = new AtomicBoolean(true);
        Threads.runAll(IntStream.range(0, readers)
                .<Runnable>mapToObj(reader -> () -> {
                    for (Write write = pending.poll(); write != null && answered.get(); write = pending.poll()) {
                        if (!lookUp(write, reader)) {
                            answered.set(false);
                        }
                    }
                })
                .toList());
        return answered.get();
    }

    /** Makes the history complete for all the answers that have been received by now. */
    public void resolve() {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!lookUp()) {
            if (System.nanoTime() > deadline) {
                throw new IllegalStateException("the cluster does not say what became of " + open.size() + " writes");
            }
            LockSupport.parkNanos(BACK_OFF.toNanos());
        }
    }

    private boolean lookUp(Write write, int reader) {
        RestClient.Response response;
        try {
            response = router.node(router.choose(reader))
                    .rest()
                    .withTimeout(TIMEOUT)
                    .get(write.path());
        } catch (UncheckedIOException noAnswer) {
            return false;
        }
        if (!response.ok() && response.status() != NOT_FOUND) {
            return false;
        }
        JsonNode document = response.json();
        boolean applied = write.isDelete()
                ? !response.ok() && document.has("_seq_no")
                : response.ok() && document.required("_source").equals(Json.parse(write.source()));
        if (applied) {
            history.applied(
                    write,
                    document.required("_shard").asInt(),
                    document.required("_seq_no").asLong());
            open.remove(write);
        }
        return true;
    }
}
