package io.cutline.harness.check.seen;

import io.cutline.harness.load.Schedule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Collects the events of a run. Thread-safe; each client's events stay in its order. */
public final class Notebook {
    private volatile Schedule clock = Schedule.endless();
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final Map<Shard, Long> newestSaved = new ConcurrentHashMap<>();
    private final ReadWriteLock creations = new ReentrantReadWriteLock(true);

    /** Sets the clock to 0. Call it once, before any client starts. */
    public void begin() {
        clock = Schedule.endless();
    }

    public Schedule clock() {
        return clock;
    }

    public long now() {
        return clock.now();
    }

    public boolean isOver() {
        return clock.now() >= clock.end();
    }

    public void sleep(Duration time) {
        clock.sleepUntil(now() + time.toNanos());
    }

    public void add(Event event) {
        events.add(event);
        if (event instanceof Event.Applied applied) {
            newestSaved.merge(applied.shard(), applied.sent(), Math::max);
        } else if (event instanceof Event.Write write && write.outcome() instanceof Event.Outcome.Saved saved) {
            newestSaved.merge(saved.version().shard(), write.span().sent(), Math::max);
        }
    }

    /** Whether every shard that is written to has acknowledged a write that was sent after this time. */
    public boolean allSavedSince(long time) {
        return newestSaved.values().stream().allMatch(sent -> sent > time);
    }

    /** Clients share this while they create an index. A story takes it for itself to have none created meanwhile. */
    public ReadWriteLock creations() {
        return creations;
    }

    public List<Event> events() {
        return List.copyOf(events);
    }
}
