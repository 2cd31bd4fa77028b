package io.cutline.exec.admission;

import io.cutline.core.memory.Memory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Keeps queries that need much memory from all running out of it together. A few have a place among the big ones, and the rest
 * wait for one in order of arrival, holding nothing. A query that needs little never waits here. Thread-safe.
 */
public final class BigQueries {
    /** Two, so that one long query does not hold up all the others. When both are as large as they may be, one spills. */
    private static final int PLACES = 2;
    /** A query is big once it holds more than this share of the node's memory for queries. */
    private static final int LIGHT_SHARE = 32;

    private final Memory node;
    private final long nodeBytes;
    private final Set<Permit> running = new HashSet<>();
    private final List<Permit> placed = new ArrayList<>();
    private final SequencedSet<Permit> waiting = new LinkedHashSet<>();

    public BigQueries(Memory node, long nodeBytes) {
        this.node = node;
        this.nodeBytes = nodeBytes;
    }

    public Permit forQuery() {
        return new Permit(this, false);
    }

    /**
     * For a task of a partitioned join, which is big from the start. Its coordinator waits for it in a place, so tasks have
     * places of their own.
     */
    public Permit forTask() {
        return new Permit(this, true);
    }

    boolean isBig(Memory query) {
        return query.used() > nodeBytes / LIGHT_SHARE;
    }

    boolean isShortOfMemory() {
        return node.used() > nodeBytes / 2;
    }

    /** Says whether it may run now. If not, it is told when. */
    synchronized boolean enter(Permit permit, boolean big) {
        boolean runs = !big || tryPlace(permit);
        (runs ? running : waiting).add(permit);
        return runs;
    }

    synchronized boolean tryPlace(Permit permit) {
        assert !placed.contains(permit);
        return placed.stream().filter(other -> other.isTask == permit.isTask).count() < PLACES && placed.add(permit);
    }

    void leave(Permit permit) {
        Permit next = null;
        synchronized (this) {
            running.remove(permit);
            waiting.remove(permit);
            if (placed.remove(permit)) {
                next = waiting.stream()
                        .filter(other -> other.isTask == permit.isTask)
                        .findFirst()
                        .orElse(null);
            }
            if (next != null) {
                waiting.remove(next);
                placed.add(next);
                running.add(next);
            }
        }
        if (next != null) {
            next.granted.complete(null);
        }
    }

    /** All the node's queries and tasks that run, big or not, but for those that wait for their readers. */
    public synchronized int running() {
        return running.size();
    }

    public synchronized int waiting() {
        return waiting.size();
    }
}
